package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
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
