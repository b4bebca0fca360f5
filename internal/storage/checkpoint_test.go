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
