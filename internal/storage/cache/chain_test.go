package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// The entries are so small that a chain has several, and they leave by eviction and with their tables.
func TestGetFindsExactlyTheChargedEntries(t *testing.T) {
	c, err := New(Config{MemoryLimitBytes: 64 << 10})
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() Key { return Key{table.ID{Number: 1 + random.Uint64N(8)}, random.Int64N(60)} }
	for range 20_000 {
		key := drawKey()
		if random.IntN(200) == 0 {
			c.memory.removeTables([]table.ID{key.Table})
		} else {
			c.Put(key, ClassData, key, 0)
		}
		key = drawKey()
		var expected any
		if c.memory.elements[key.Table][key.Offset] != nil {
			expected = key
		}
		c.Prefetch(key)
		c.PrefetchEntry(key)
		if actual := c.Get(key); actual != expected {
			t.Fatalf("Get(%v) returned %v, expected %v", key, actual, expected)
		}
	}
}
