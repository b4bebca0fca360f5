package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestCorruptShardDelaysNoOtherCheckpoint(t *testing.T) {
	const checkpointAge = 10 * time.Second
	f := newFixture(t, 1, storage.Config{CheckpointAge: checkpointAge})
	f.fill("alice", 0, 1)
	f.checkpoint()
	for range 17 {
		f.write("alice", newPut("photo", make([]byte, 1<<20)))
	}
	f.deleteObject(manifest.GetObjectKey(0))
	f.markDurable()
	f.shard.RequestCheckpoint(uint64(len(f.log)))
	f.advance(checkpointAge)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)

	isCheckpointed, position := false, record.Position{Epoch: 1, Index: 1}
	other := f.owner.engine.Open(1, 1, record.Checkpoint{}, func(record.Checkpoint) { isCheckpointed = true })
	other.AppendWrite(position, f.newWrite("bob", newPut("1", nil)))
	other.SetDurable(position)
	f.advance(checkpointAge + time.Second)
	if !isCheckpointed {
		t.Errorf("the other shard has no checkpoint after %v", checkpointAge)
	}
}

func TestOwnerSavesManifestAgainAfterItsCopyWasMoved(t *testing.T) {
	f, key := newFixture(t, 1, storage.Config{IdleDelay: time.Hour, CheckpointAge: time.Hour}), manifest.GetObjectKey(0)
	f.fill("alice", 0, 1)
	f.checkpoint()
	for round := range 2 {
		f.deleteObject(key)
		f.fill("alice", 0, 1)
		f.advance(time.Minute)
		saved := f.getObject(key + ".1-1").Data
		if saved == nil {
			t.Fatalf("the bucket has no copy of the manifest in round %d", round)
		}
		f.replaceObject(key, saved)
		f.deleteObject(key + ".1-1")
		f.advance(5 * time.Second)
		f.expectNoFailure()
	}
}
