package erasure_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func requireIndex(t *testing.T, subject string, actual, expected uint64) {
	t.Helper()
	if actual != expected {
		t.Fatalf("the index of %s is %d, expected %d", subject, actual, expected)
	}
}

func TestLaterDeletionsDoNotPostponeTheFirst(t *testing.T) {
	var schedule erasure.Schedule
	schedule.AddDeletion(1, 1, time.Second)
	schedule.AddDeletion(2, 2, time.Hour)
	requireIndex(t, "an early checkpoint", schedule.Advance(time.Second-1), 0)
	requireIndex(t, "the shared checkpoint", schedule.Advance(time.Second), 2)
	schedule.AddDeletion(3, 3, 0)
	requireIndex(t, "the next checkpoint", schedule.Advance(time.Second), 3)
	schedule.ObserveCheckpoint(2)
	requireIndex(t, "the last ready deletion", schedule.GetReadyIndex(), 2)
}

func TestProgressAwaitsOnlyEarlierGarbage(t *testing.T) {
	var progress erasure.Progress
	m := &manifest.Manifest{Checkpoint: record.Checkpoint{Position: record.Position{Index: 9}}, ErasedIndex: 5}
	totals := manifest.Totals{HasUnerasedDeletion: true}
	progress.Advance(erasure.GetRewrittenIndex(m, totals), garbage.Counts{Queued: 2, Deleted: 1})
	requireIndex(t, "the erasure before the DELETE", progress.GetErasedIndex(), 0)
	progress.Advance(erasure.GetRewrittenIndex(m, totals), garbage.Counts{Queued: 7, Deleted: 2})
	requireIndex(t, "the erasure after the DELETE", progress.GetErasedIndex(), 5)
}
