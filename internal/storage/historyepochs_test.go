package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestHasReachedEpochMatchesLog(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	for count := range 40 {
		f.write("alice", newPut("key", nil))
		if count%4 == 0 {
			f.takeOver()
		}
		if count%11 == 0 {
			f.checkpoint()
		}
	}
	var writeEpoch record.Epoch
	for _, entry := range f.log {
		if entry.Kind() == record.EntryWrite {
			writeEpoch = entry.Position().Epoch
		}
		for epoch, expected := range map[record.Epoch]bool{writeEpoch: true, entry.Position().Epoch + 1: false} {
			limit := record.Position{Epoch: epoch, Index: entry.Position().Index}
			f.waitUntil("the intervals are loaded", func() bool {
				hasReached, isLoading, failure := f.shard.HasReachedEpoch(limit, nil)
				if failure != nil || !isLoading && hasReached != expected {
					t.Fatalf("HasReachedEpoch(%v) = %t, %v; expected %t", limit, hasReached, failure, expected)
				}
				return !isLoading
			})
		}
	}
}
