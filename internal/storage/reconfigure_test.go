package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

func TestRetentionRaisedDuringCheckpointLeavesNoGapInHistory(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", []byte("replaced")))
	last := f.write("alice", newPut("1", []byte("current")))
	f.markDurable()
	f.shard.RequestCheckpoint(last.Index)
	f.waitUntil("the checkpoint stores a table", func() bool { return len(f.listTables()) > 0 })
	f.owner.engine.Reconfigure(settings.GetDefaults(), 0)
	f.checkpoint()
	expected := f.write("alice", newPut("2", nil))
	f.checkpoint()
	f.config.HistoryRetention = time.Hour
	f.takeOver()
	f.advance(20 * time.Second)
	_, failure := f.shard.ReadChanges(changelog.Query{MaxCount: 10})
	expectCode(t, failure, record.CodeCursorExpired)
	f.waitUntil("the write after the change arrives", func() bool {
		page, failure := f.shard.ReadChanges(changelog.Query{AfterIndex: last.Index, MaxCount: 1})
		expectCode(t, failure, record.CodeOK)
		return len(page.Entries) == 1 && page.Entries[0].Position() == expected
	})
}

// A segment of the log is deleted, with the deleted accounts in it, only once each of its shards has a checkpoint.
func TestLoweredErasureDelayAdvancesPendingCheckpoint(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour, InheritedLogDelay: time.Hour})
	f.write("alice", newPut("1", nil))
	f.markDurable()
	f.owner.engine.Reconfigure(settings.Values{ErasureDelay: time.Minute}, 20*time.Second)
	f.advance(25 * time.Second)
	if len(f.listTables()) == 0 {
		t.Error("there is no checkpoint after 25 s, although the checkpoint age is now 20 s")
	}
}
