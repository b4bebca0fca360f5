package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestTakeoversDoNotPostponeCheckpoint(t *testing.T) {
	const checkpointAge = 100 * time.Second
	f := newFixture(t, 1, storage.Config{CheckpointAge: checkpointAge, IdleDelay: time.Hour})
	f.write("alice", newPut("1", nil))
	for range 7 {
		f.takeOver()
		f.markDurable()
		f.advance(checkpointAge * 15 / 100)
	}
	if f.checkpoints[len(f.checkpoints)-1].Position.IsZero() {
		t.Errorf("the write has no checkpoint after %v, expected one after %v", f.now, checkpointAge)
	}
}

func TestBusyShardHasOneCheckpointInEachAge(t *testing.T) {
	const checkpointAge, ageCount = 100 * time.Second, 20
	f := newFixture(t, 1, storage.Config{CheckpointAge: checkpointAge})
	for f.now < ageCount*checkpointAge {
		f.write("alice", newPut("1", nil))
		f.markDurable()
		f.advance(time.Second)
		// The log has one write a second, and a checkpoint takes less than that.
		count := uint64(len(f.log)) - f.checkpoints[len(f.checkpoints)-1].Position.Index
		if count > uint64(checkpointAge/time.Second)+1 {
			t.Fatalf("%d writes have no checkpoint after %v", count, f.now)
		}
	}
	if count := f.owner.engine.GetStats().CheckpointCount; count > ageCount {
		t.Errorf("CheckpointCount is %d, expected at most %d", count, ageCount)
	}
}

func TestInvalidManifestFailsOnlyItsJob(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	results := map[string]error{}
	// The first job occupies the swap, so that the others share the next.
	for _, name := range []string{"first", "before", "invalid", "after"} {
		f.shard.CommitEdit(func(next *manifest.Manifest) {
			if name == "invalid" {
				next.Runs = nil
			}
		}, func(err error) { results[name] = err })
	}
	f.expectedInvalidCount = 2
	f.waitUntil("all jobs have ended", func() bool { return len(results) == 4 })
	if !errors.Is(results["invalid"], manifest.ErrInvalid) ||
		errors.Join(results["first"], results["before"], results["after"]) != nil {
		t.Errorf("the results are %v, expected only the invalid job to fail", results)
	}
	f.advance(5 * time.Minute)
	_, failure := f.read(newGet("alice", "1"))
	expectCode(t, failure, record.CodeOK)
}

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
