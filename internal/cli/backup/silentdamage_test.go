package backup

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

// damagedStore inverts one bit of the object damagedKey until it is written again. Its size and ETag stay.
type damagedStore struct {
	bucket.Store
	damagedKey string
	isRepaired atomic.Bool
}

func (s *damagedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	object, err := s.Store.Get(ctx, key, byteRange)
	if err == nil && key == s.damagedKey && byteRange.Offset == 0 && !s.isRepaired.Load() {
		object.Data = bytes.Clone(object.Data)
		object.Data[0] ^= 1
	}
	return object, err
}

func (s *damagedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	etag, err := s.Store.Put(ctx, key, data, expectedETag)
	if err == nil && key == s.damagedKey {
		s.isRepaired.Store(true)
	}
	return etag, err
}

func TestBackupRepairsDamageThatKeepsSizeAndETag(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	// The damage comes at each distance from the table's turn.
	for earlierCount := 1; earlierCount <= defaultKeepCount; earlierCount++ {
		copied := &damagedStore{Store: memstore.New()}
		for runIndex := range earlierCount + defaultKeepCount {
			if runIndex == earlierCount {
				copied.damagedKey = "shards/0/tables/1-1"
			}
			runCountingReads(t, cluster, copied, defaultKeepCount, "")
		}
		if !copied.isRepaired.Load() {
			t.Errorf("%d runs have not repaired the damage after run %d", defaultKeepCount, earlierCount)
		}
		requireSuccess(t, restoreNewest(t.Context(), copied, memstore.New()))
	}
}
