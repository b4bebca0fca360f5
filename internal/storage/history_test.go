package storage_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestCheckpointCostsLiveConsumerNoGet(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	query := storage.ChangeQuery{MaxCount: 1000, MaxBytes: 1 << 20}
	for round := range 5 {
		page, failure := f.shard.ReadChanges(query)
		if failure != nil || page.IsLoading || len(page.Entries) != min(round, 1)*10 {
			t.Fatalf("round %d gave %d entries, IsLoading %v and the failure %v", round, len(page.Entries), page.IsLoading, failure)
		}
		query.AfterIndex = page.EndIndex
		f.fill("alice", 0, 10)
		f.checkpoint()
		f.advance(2 * time.Second)
	}
}

func TestHistoryCostsNoPut(t *testing.T) {
	var putCounts []int
	for _, retention := range []time.Duration{0, time.Hour} {
		f := newFixture(t, 1, storage.Config{HistoryRetention: retention})
		for round := range 20 {
			f.fill("alice", 95*round, 100)
			f.checkpoint()
			f.advance(2 * time.Second)
		}
		putCounts = append(putCounts, f.bucket.putCount)
	}
	if putCounts[1] > putCounts[0] {
		t.Errorf("the shard made %d PUTs with history, and %d without", putCounts[1], putCounts[0])
	}
}

func TestReplacedValueIsKeptForRetentionOnly(t *testing.T) {
	const retention = time.Hour
	f := newFixture(t, 1, storage.Config{HistoryRetention: retention})
	// Six values of 1 MiB overflow a step's buffer of versions.
	var values [][]byte
	for range 7 {
		values = append(values, generateBytes(f.random, record.MaxValueBytes))
		f.write("alice", newPut("1", values[len(values)-1]))
		f.advance(time.Second)
	}
	f.checkpoint()
	f.advance(retention - time.Minute)
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 10}
	for index, expected := range values {
		query.AtUs = f.log[index].TimeUs()
		if rows, failure := f.readPast(query); failure != nil || len(rows) != 1 || !bytes.Equal(rows[0].Value, expected) {
			t.Fatalf("the export as of write %d gave %d rows and the failure %v, expected that write's value", index, len(rows), failure)
		}
	}
	f.advance(retention / 8)
	query.AtUs = f.log[0].TimeUs()
	_, failure := f.readPast(query)
	expectCode(t, failure, record.CodeCursorExpired)
	_, failure = f.shard.ReadChanges(storage.ChangeQuery{MaxCount: 1})
	expectCode(t, failure, record.CodeCursorExpired)
	if f.hasStoredBytes(values[0][:100]) || f.hasStoredBytes(values[5][:100]) || !f.hasStoredBytes(values[6][:100]) {
		t.Errorf("expected only the last value in the bucket, which has %+v", f.verify())
	}
}

func TestCompressibleIntervalsAreLoadedWithinMemory(t *testing.T) {
	const shardCount, limitBytes = 8, 16 << 20
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes, HistoryRetention: time.Hour})
	var shards []*storage.Shard
	for id := range record.ShardID(shardCount) {
		shard := f.owner.engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
		for index := range uint64(3) {
			shard.SetDurable(shard.AppendWrite(record.Position{Epoch: 1, Index: index + 1}, f.newWrite("alice", newPut("1", make([]byte, 1<<20)))).Position())
		}
		shards = append(shards, shard)
		f.advance(time.Minute)
	}
	// A quarter of the limit holds one interval, which stays while its consumer is within it.
	loadedCount := 0
	for range 5 {
		loadedCount = 0
		for _, shard := range shards {
			page, _ := shard.ReadChanges(storage.ChangeQuery{MaxCount: 1})
			loadedCount += len(page.Entries)
		}
		f.advance(time.Second)
	}
	if loadedCount != 1 {
		t.Errorf("%d intervals of 3 MiB are loaded, expected 1", loadedCount)
	}
}

func TestPastExportFailsIfAccountIsRecreatedBetweenPages(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	position := f.write("alice", newPut("1", nil), newPut("2", nil))
	secondPage := newGet("alice", "1")
	secondPage.Kind, secondPage.Limit, secondPage.AtUs, secondPage.Snapshot = record.QueryExport, 1, f.log[0].TimeUs(), position.Index+1
	if rows, failure := f.readPast(secondPage); failure != nil || len(rows) != 1 || string(rows[0].Key) != "2" {
		t.Fatalf("the second page has the rows %v and the failure %v, expected the key 2", rows, failure)
	}
	f.write("alice")
	f.checkpoint()
	f.write("alice", newPut("1", nil))
	_, failure := f.readPast(secondPage)
	expectCode(t, failure, record.CodeNotFound)
	// The erasure also removes the deletion from the runs.
	f.markDurable()
	f.waitUntil("the account is erased", func() bool { return f.owner.engine.GetStats().ErasureCount > 0 })
	_, failure = f.readPast(secondPage)
	expectCode(t, failure, record.CodeNotFound)
}
