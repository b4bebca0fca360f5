package reader_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// samplingStore records the peak of a pool at its GETs.
type samplingStore struct {
	bucket.Store
	pool      *reader.Pool
	peakBytes int64
	readBytes int64
}

func (s *samplingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.peakBytes = max(s.peakBytes, s.pool.GetUsedBytes())
	s.readBytes += byteRange.Length
	return s.Store.Get(ctx, key, byteRange)
}

// measureRefillBytes returns the peak memory of the parallel Sources.
func measureRefillBytes(t *testing.T, accountCount int) int64 {
	s := newShard(t, 1, 400, 1000)
	writeKeys := func(firstKey int, isDelete bool) {
		for account := range accountCount {
			for key := firstKey; key < 200; key++ {
				s.write(fmt.Sprint(account),
					record.Operation{Collection: []byte("c"), Key: fmt.Appendf(nil, "%03d", key), Delete: isDelete})
			}
		}
	}
	writeKeys(0, false)
	s.refreshHeads()
	writeKeys(190, true)
	s.checkpoint()
	store := &samplingStore{
		Store: &s.store, pool: reader.NewPool(reader.Limits{MemoryBytes: math.MaxInt64, ColdCount: math.MaxInt64}),
	}
	source := reader.NewSource(t.Context(), bucket.Client{Store: store, Runtime: &s.store}, nil, store.pool)
	if refills := reader.CollectRefills(source, &s.manifest, &row.Everything); len(refills) < accountCount*9/10 {
		t.Fatalf("got %d refills, expected nearly %d", len(refills), accountCount)
	}
	return store.peakBytes - store.pool.GetUsedBytes()
}

func TestRefillsRetainNoEarlierBlocks(t *testing.T) {
	if few, many := measureRefillBytes(t, 16), measureRefillBytes(t, 256); many > 2*few {
		t.Errorf("256 refills retain %d bytes, expected about the %d of 16", many, few)
	}
}

func TestRefillEndsAtValueThatExceedsHead(t *testing.T) {
	expectRefillBelow(t, 1, 1, false)
	expectRefillBelow(t, 1, 2, true)
	// Before version 3, a key is in the block of its value.
	expectRefillBelow(t, 0, 2, false)
}

func expectRefillBelow(t *testing.T, version3Ratio float64, valueCount int64, isOverwritten bool) {
	const largeValueBytes = 300_000
	s := newShard(t, 1, 400, 1000)
	s.version3Ratio = version3Ratio
	largeValue := make([]byte, largeValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largeValue)
	for key := range 200 {
		operation := record.Operation{Collection: []byte("c"), Key: fmt.Appendf(nil, "%03d", key), Value: []byte("v")}
		if key >= 175 && key < 190 {
			operation.Value = largeValue
		}
		s.write("alice", operation)
	}
	s.refreshHeads()
	for key := 190; key < 200; key++ {
		s.write("alice", record.Operation{Collection: []byte("c"), Key: fmt.Appendf(nil, "%03d", key), Delete: true})
	}
	for key := 175; key < 190 && isOverwritten; key++ {
		s.write("alice",
			record.Operation{Collection: []byte("c"), Key: fmt.Appendf(nil, "%03d", key), Value: []byte("v")})
	}
	s.checkpoint()
	store := &samplingStore{
		Store: &s.store, pool: reader.NewPool(reader.Limits{MemoryBytes: math.MaxInt64, ColdCount: math.MaxInt64}),
	}
	source := reader.NewSource(t.Context(), bucket.Client{Store: store, Runtime: &s.store}, nil, store.pool)
	reader.CollectRefills(source, &s.manifest, &row.Everything)
	if store.readBytes >= valueCount*largeValueBytes {
		t.Errorf("the refill has read %d bytes, expected under %d", store.readBytes, valueCount*largeValueBytes)
	}
}
