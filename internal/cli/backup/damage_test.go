package backup

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

func deletePrefix(t *testing.T, store bucket.Store, prefix string) {
	t.Helper()
	objects, err := store.List(t.Context(), prefix)
	requireSuccess(t, err)
	for _, object := range objects {
		requireSuccess(t, store.Delete(t.Context(), []string{object.Key}))
	}
}

// storeStream stores the given epochs of a log of shard 0 in which each epoch has only its start entry.
func storeStream(t *testing.T, store bucket.Store, id clustermap.Incarnation, epochs ...record.Epoch) {
	t.Helper()
	stream := logstream.Plan{ID: id}
	for index, epoch := range epochs {
		end := record.Position{Epoch: epoch, Index: uint64(epoch)}
		stream.AddFragment(0, end)
		key, _ := stream.DescribeFragment(index)
		replaceObject(t, store, key, stream.EncodeFragment(index, record.Fragment{
			Previous: record.Position{Epoch: epoch - 1, Index: end.Index - 1},
			Entries:  []record.Entry{record.NewEntry(end, record.EntryStart, nil)},
		}))
	}
	requireSuccess(t, stream.Finish(t.Context(), newClient(store)))
}

func TestLostShardOfRestoredClusterIsNotTakenForEmpty(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		original := newStoppedCluster(t, shardContent{1, "table", ""})
		deletePrefix(t, original, logstream.KeyPrefix)
		storeStream(t, original, 3)
		restored, _ := restoreCluster(t, addGeneration(t, original, memstore.New()))
		deletePrefix(t, restored, getShardPrefix(0))
		_, err := NewTransfer(restored, memstore.New()).Backup(t.Context(), 1)
		expectErrorText(t, err, "a manifest covered it")
	})
}

// The map has only epoch 1. Epoch 2 is in a stream that it omits, and epoch 3 again in the one that it names.
func TestBackupKeepsLogThatLeadsThroughStreamMissingFromMap(t *testing.T) {
	for _, isStreamLost := range []bool{false, true} {
		runWithFakeClock(t, func(t *testing.T) {
			cluster, copied := newStoppedCluster(t, shardContent{}), memstore.New()
			deletePrefix(t, cluster, logstream.KeyPrefix)
			storeStream(t, cluster, 3, 1, 3)
			expectedEnd := record.Position{Epoch: 1, Index: 1}
			if !isStreamLost {
				storeStream(t, cluster, 4, 2)
				expectedEnd = record.Position{Epoch: 3, Index: 3}
			}
			for _, id := range []clustermap.Incarnation{3, 4} {
				replaceObject(t, cluster, "processes/"+id.String(), []byte{0})
			}
			_, err := NewTransfer(cluster, copied).Backup(t.Context(), 1)
			expectErrorText(t, err, "epochs that the source's map lacks")
			s, err := loadSnapshot(t.Context(), newClient(copied), "a", 0, 1)
			requireSuccess(t, err)
			if s.getEnd() != expectedEnd || isStreamLost && !s.mayLackWrites {
				t.Errorf("the snapshot ends at %v with mayLackWrites %t, expected %v",
					s.getEnd(), s.mayLackWrites, expectedEnd)
			}
		})
	}
}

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
	const keepCount = 7
	for earlierCount := 1; earlierCount <= keepCount; earlierCount++ {
		copied := &damagedStore{Store: memstore.New()}
		for range earlierCount {
			runCountingReads(t, cluster, copied, keepCount)
		}
		copied.damagedKey = "shards/0/tables/1-1"
		if runCountingReads(t, cluster, copied, keepCount); !copied.isRepaired.Load() {
			t.Errorf("the next run has not repaired the damage after run %d", earlierCount)
		}
		requireSuccess(t, restoreNewest(t.Context(), copied, memstore.New()))
	}
}
