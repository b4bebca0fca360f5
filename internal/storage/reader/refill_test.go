package reader_test

import (
	"context"
	"fmt"
	"math"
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
}

func (s *samplingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.peakBytes = max(s.peakBytes, s.pool.GetUsedBytes())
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
