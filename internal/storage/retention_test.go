package storage_test

import (
	"math"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

func TestLongestRetentionRewritesNoManifest(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: math.MaxInt64})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	f.advance(5 * time.Minute)
	putCount := f.bucket.putCount
	f.advance(10 * time.Second)
	if f.bucket.putCount != putCount {
		t.Errorf("the idle shard made %d PUTs in 10 s", f.bucket.putCount-putCount)
	}
}

func TestUnconfirmedTimeExpiresNoHistory(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Minute})
	f.owner.engine.IsTimeUnconfirmed = true
	for range 2 {
		f.write("alice", newPut("1", nil))
		f.checkpoint()
		f.advance(2 * time.Minute)
	}
	putCount := f.bucket.putCount
	f.advance(10 * time.Second)
	if f.bucket.putCount != putCount {
		t.Errorf("the idle shard made %d PUTs in 10 s", f.bucket.putCount-putCount)
	}
	_, failure := f.shard.ReadChanges(changelog.Query{MaxCount: 1})
	expectCode(t, failure, record.CodeOK)
}

func TestTakeoverKeepsHistoryAfterUntimedWrites(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
		f.log = []record.Entry{record.NewEntry(record.Position{Epoch: 1, Index: 1}, record.EntryWrite,
			f.newWrite("alice", newPut("1", nil)).Encoded)}
		f.takeOver()
		f.advance(time.Second)
		f.write("alice", newPut("2", nil))
		query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: f.log[2].TimeUs()}
		if isCheckpointed {
			f.checkpoint()
		}
		f.advance(time.Second)
		// The next owner has not learned of any checkpoint, so it applies the untimed write too.
		f.owner.isDead = true
		f.open(f.startNode(), record.Checkpoint{})
		f.advance(time.Second)
		if rows, failure := f.readPast(query); failure != nil || len(rows) != 2 {
			t.Errorf("with isCheckpointed=%t the export gave %d rows and the failure %v, expected 2 rows",
				isCheckpointed, len(rows), failure)
		}
	}
}

func TestZeroRetentionKeepsStateAtLastWrite(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	query := record.Query{
		Kind: record.QueryChangedKeys, Account: []byte("alice"), Limit: 10,
		AtUs: f.log[len(f.log)-1].TimeUs(), Snapshot: uint64(len(f.log)) + 1,
	}
	f.takeOver()
	f.checkpoint()
	_, failure := f.readPastPage(&query)
	expectCode(t, failure, record.CodeOK)

	query.Snapshot--
	_, failure = f.readPastPage(&query)
	expectCode(t, failure, record.CodeCursorExpired)
}

func TestCursorAfterLastWriteOutlivesItsInterval(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Minute})
	written := f.write("alice", newPut("1", nil))
	f.appendEntry(record.EntryRejection, record.EncodeRejection(f.newWrite("alice", newPut("1", nil)), 0))
	f.checkpoint()
	f.advance(2 * time.Minute)
	_, failure := f.shard.ReadChanges(changelog.Query{MaxCount: 1})
	expectCode(t, failure, record.CodeCursorExpired)
	expected := f.write("alice", newPut("2", nil))
	f.checkpoint()
	f.advance(20 * time.Second)
	f.waitUntil("the next write arrives", func() bool {
		page, failure := f.shard.ReadChanges(changelog.Query{AfterIndex: written.Index, MaxCount: 1})
		expectCode(t, failure, record.CodeOK)
		return len(page.Entries) == 1 && page.Entries[0].Position() == expected
	})
}

func TestIdleShardDropsExpiredVersionsOfNewestRun(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	f.write("bob", newPut("key", generateBytes(f.random, 1000)))
	f.checkpoint()
	f.advance(2 * time.Hour)
	for range 1000 {
		f.write("alice", newPut("key", generateBytes(f.random, 1000)))
	}
	f.checkpoint()
	f.advance(3 * time.Hour)
	if sizeBytes := f.loadManifest().ComputeTotals().SizeBytes; sizeBytes > 10_000 {
		t.Errorf("the tables have %d bytes for two records of 1,000", sizeBytes)
	}
	putCount := f.bucket.putCount
	f.advance(time.Hour)
	if f.bucket.putCount != putCount {
		t.Errorf("the idle shard has made %d more PUTs, expected none", f.bucket.putCount-putCount)
	}
}

// newUpgradedFixture returns the first owner after a write without a commit time.
func newUpgradedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	untimed := f.newWrite("alice", newPut("1", nil)).Encoded
	f.log = []record.Entry{record.NewEntry(record.Position{Epoch: 1, Index: 1}, record.EntryWrite, untimed)}
	f.takeOver()
	return f
}

func TestUpgradedHistoryOutlivesOwnerWithoutManifest(t *testing.T) {
	f := newUpgradedFixture(t)
	f.appendEntry(record.EntryWrite, f.newWrite("alice", newPut("2", nil)).Encoded)
	f.owner.isDead = true
	f.advance(time.Second)
	f.takeOver()
	f.advance(time.Second)
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: f.log[2].TimeUs()}
	if rows, failure := f.readPast(query); failure != nil || len(rows) != 2 {
		t.Errorf("the export gave %d rows and the failure %v, expected 2 rows", len(rows), failure)
	}
}

// A successor would choose a later start, and so expire a time that this owner has accepted.
func TestUpgradedShardAcceptsNoTimeUntilItsStartIsStored(t *testing.T) {
	f := newUpgradedFixture(t)
	query := record.Query{
		Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: (f.getWallTimeMs() + 1) * 1000,
	}
	if page, _ := f.shard.ReadChanges(changelog.Query{SinceUs: query.AtUs, MaxCount: 1}); !page.IsLoading {
		t.Errorf("the changes since %d gave %+v, expected IsLoading", query.AtUs, page)
	}
	_, failure := f.readPast(query)
	expectCode(t, failure, record.CodeUnavailable)
	f.advance(time.Second)
	_, failure = f.readPast(query)
	expectCode(t, failure, record.CodeOK)
}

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
