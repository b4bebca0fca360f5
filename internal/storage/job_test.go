package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
)

func TestFormerOwnerStoresNoTableOfErasedAccount(t *testing.T) {
	for _, fault := range []string{"pause", "partition"} {
		t.Run(fault, func(t *testing.T) {
			f := newFixture(t, 1, storage.Config{ErasureDelay: time.Minute})
			f.write("alice", newPut("1", nil))
			f.markDurable()
			former, end := f.owner, f.now+5*time.Minute
			if fault == "pause" {
				former.pausedUntil = end
			} else {
				former.partitionedUntil = end
			}
			f.open(f.startNode(), f.checkpoints[0])
			deletion := f.write("alice")
			f.markDurable()
			f.advance(end - f.now - time.Second)
			if index := f.shard.GetErasedIndex(); index < deletion.Index {
				t.Fatalf("the erased index is %d, expected %d", index, deletion.Index)
			}
			f.bucket.checkWrite = func(key string, _ []byte, _ string) {
				t.Errorf("got a PUT of %s after the erasure, expected none", key)
			}
			f.advance(time.Minute)
			if former.engine.FindShard(0) != nil {
				t.Error("the former owner still has the shard open, expected that the manifest fences it")
			}
		})
	}
}

func TestRunningCheckpointRetriesNoTableOfErasedAccount(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: time.Minute})
	f.write("alice", newPut("1", nil))
	f.markDurable()
	former, end := f.owner, f.now+5*time.Minute
	former.partitionedUntil = end
	f.shard.RequestCheckpoint(1)
	f.waitUntil("the checkpoint sends its table", func() bool { return f.bucket.putCount > 0 })
	// The first attempt fails just before the partition ends, as behind a circuit breaker.
	former.pausedUntil = end - time.Millisecond
	f.open(f.startNode(), f.checkpoints[0])
	deletion := f.write("alice")
	f.markDurable()
	f.advance(end - f.now - time.Second)
	if index := f.shard.GetErasedIndex(); index < deletion.Index {
		t.Fatalf("the erased index is %d, expected %d", index, deletion.Index)
	}
	f.bucket.checkWrite = func(key string, _ []byte, _ string) {
		t.Errorf("got a PUT of %s after the erasure, expected none", key)
	}
	// The map that renews the expiry of its PUTs also ends the ownership.
	former.engine.FindShard(0).Close()
	f.advance(time.Minute)
}
