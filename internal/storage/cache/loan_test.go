package cache_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/storage/cache"
)

func TestLoanEnlargesMemoryUntilItEnds(t *testing.T) {
	const entryBytes, limitCount = 1<<20 - 1<<10, 16
	c := newCache(t, cache.Config{MemoryLimitBytes: limitCount << 20, MaxLoanBytes: 2 * limitCount << 20})
	countEntries := func() (count int) {
		for number := range 100 {
			if c.Peek(getKey(number)) != nil {
				count++
			}
		}
		return count
	}
	for _, step := range []struct {
		offeredBytes  int64
		expectedCount int
	}{{1 << 30, 3 * limitCount}, {9 << 20, limitCount + 8}, {-1, limitCount}} {
		c.SetLoan(c.RoundLoan(step.offeredBytes))
		leftCount := countEntries()
		for number := range 100 {
			c.Put(getKey(number), cache.ClassData, number, entryBytes)
		}
		if count := countEntries(); leftCount > step.expectedCount || count != step.expectedCount {
			t.Errorf("an offer of %d bytes left %d entries and has space for %d, expected %d",
				step.offeredBytes, leftCount, count, step.expectedCount)
		}
	}
}
