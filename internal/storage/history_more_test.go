package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

func TestChangesHaveMoreUntilLastInterval(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	for range 3 {
		f.fill("alice", 0, 10)
		f.checkpoint()
		f.advance(2 * time.Second)
	}
	query, entryCount := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}, 0
	f.waitUntil("a page has no more", func() bool {
		page, failure := f.shard.ReadChanges(query)
		if failure != nil {
			t.Fatal(failure)
		}
		if !page.IsLoading {
			query.AfterIndex, entryCount = page.EndIndex, entryCount+len(page.Entries)
		}
		return !page.IsLoading && !page.HasMore
	})
	if entryCount != 30 {
		t.Errorf("HasMore is false after %d entries, expected 30", entryCount)
	}
}
