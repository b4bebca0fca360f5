package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// checkCheckpointStall requests a small checkpoint every second, except while the shard waits for a merge.
func checkCheckpointStall(t *testing.T, deletesAccount bool) error {
	const maxStallDuration = 15 * time.Second
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: 2 << 20, ErasureDelay: time.Minute, HistoryRetention: time.Hour,
	})
	for index := range 200 {
		f.fill("alice", index, 1)
		f.write("bob", newPut(fmt.Sprint(index), generateBytes(f.random, 400<<10)))
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	f.bucket.maxLatency = 500 * time.Millisecond
	if deletesAccount {
		f.write("alice")
	}
	var stallDuration time.Duration
	for index := range 300 {
		if stallDuration += time.Second; !f.shard.IsWaitingForMerge() {
			stallDuration = 0
			f.shard.RequestCheckpoint(f.write("carol", newPut(fmt.Sprint(index), nil)).Index)
			f.markDurable()
		}
		if stallDuration > maxStallDuration {
			return fmt.Errorf("checkpoints waited for a merge for over %v", maxStallDuration)
		}
		f.advance(time.Second)
	}
	return nil
}

func TestSlowErasureStallsNoCheckpoint(t *testing.T) {
	if err := checkCheckpointStall(t, false); err != nil {
		t.Fatal("without a deletion:", err)
	}
	knownbug.ExpectFailure(t, "long-erasure-refuses-writes", "waited for a merge", checkCheckpointStall(t, true))
}
