package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

func TestCheckpointCostsLiveConsumerNoGet(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	query := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}
	for round := range 5 {
		page, failure := f.shard.ReadChanges(query)
		if failure != nil || page.IsLoading || len(page.Entries) != min(round, 1)*10 {
			t.Fatalf("round %d gave %d entries, IsLoading %v and the failure %v",
				round, len(page.Entries), page.IsLoading, failure)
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
		rows, failure := f.readPast(query)
		if failure != nil || len(rows) != 1 || !bytes.Equal(rows[0].Value, expected) {
			t.Fatalf("the export as of write %d gave %d rows and the failure %v, expected that write's value",
				index, len(rows), failure)
		}
	}
	f.advance(retention / 8)
	query.AtUs = f.log[0].TimeUs()
	_, failure := f.readPast(query)
	expectCode(t, failure, record.CodeCursorExpired)
	_, failure = f.shard.ReadChanges(changelog.Query{MaxCount: 1})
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
			shard.SetDurable(shard.AppendWrite(record.Position{Epoch: 1, Index: index + 1},
				f.newWrite("alice", newPut("1", make([]byte, 1<<20)))).Position())
		}
		shards = append(shards, shard)
		f.advance(time.Minute)
	}
	// A quarter of the limit holds one interval, which stays while its consumer is within it.
	loadedCount := 0
	for range 5 {
		loadedCount = 0
		for _, shard := range shards {
			page, _ := shard.ReadChanges(changelog.Query{MaxCount: 1})
			loadedCount += len(page.Entries)
		}
		f.advance(time.Second)
	}
	if loadedCount != 1 {
		t.Errorf("%d intervals of 3 MiB are loaded, expected 1", loadedCount)
	}
}

func TestPastReadFailsIfAccountIsRecreatedBetweenPages(t *testing.T) {
	for _, kind := range []record.QueryKind{record.QueryExport, record.QueryDifference} {
		f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
		f.write("alice", newPut("1", nil), newPut("2", nil))
		f.advance(time.Second)
		f.write("alice", newPut("1", []byte("bad")), newPut("2", []byte("bad")))
		query := record.Query{Kind: kind, Account: []byte("alice"), Limit: 1, AtUs: f.log[0].TimeUs()}
		_, firstFailure := f.readPastPage(&query)
		// A rollback writes between its pages.
		f.write("alice", newPut("1", nil))
		if rows, failure := f.readPast(query); firstFailure != nil ||
			failure != nil || len(rows) != 1 || string(rows[0].Key) != "2" {
			t.Fatalf(
				"the second page of query kind %d has the rows %v after the failures %v and %v, "+
					"expected the key 2", kind, rows, firstFailure, failure)
		}
		f.write("alice")
		f.checkpoint()
		f.write("alice", newPut("1", nil))
		_, failure := f.readPast(query)
		expectCode(t, failure, record.CodeNotFound)
		// The erasure also removes the deletion from the runs.
		f.markDurable()
		f.waitUntil("the account is erased", func() bool { return f.owner.engine.GetStats().ErasureCount > 0 })
		f.takeOver()
		_, failure = f.readPast(query)
		expectCode(t, failure, record.CodeNotFound)
	}
}

func TestPastExportOmitsLaterWriteAtReusedIndex(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
		f.write("alice", newPut("1", nil), newPut("2", nil))
		f.checkpoint()
		f.fill("bob", 0, 5)
		query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1, AtUs: f.log[5].TimeUs()}
		_, failure := f.readPastPage(&query)
		expectCode(t, failure, record.CodeOK)
		// The unflushed writes are lost.
		f.log = f.log[:1]
		f.takeOver()
		f.advance(time.Second)
		f.write("alice", newPut("3", nil))
		if isCheckpointed {
			f.checkpoint()
		}
		if rows, failure := f.readPast(query); failure != nil || len(rows) != 1 || string(rows[0].Key) != "2" {
			t.Errorf("the later pages have the rows %v and the failure %v, expected only the key 2", rows, failure)
		}
	}
}

func TestRepeatedDeletionsOfOneAccountDoNotStallChanges(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	query := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}
	var expected, actual []record.Position
	for range 4 {
		expected = append(expected, f.write("bob", newPut("1", nil)))
		f.write("alice", newPut("1", nil))
		f.markDurable()
		// The last deletion is never durable when the consumer asks.
		f.write("alice")
		page, failure := f.shard.ReadChanges(query)
		expectCode(t, failure, record.CodeOK)
		for _, entry := range page.Entries {
			actual = append(actual, entry.Position())
		}
		query.AfterIndex = page.EndIndex
	}
	// The consumer waits at the third deletion, which the fourth hides.
	if !slices.Equal(actual, expected[:3]) {
		t.Fatalf("the changes are %v, expected %v", actual, expected[:3])
	}
}

func TestConcurrentPastReadsResolveTheirTimeOnce(t *testing.T) {
	countRequests := func(readCount int) int {
		f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
		f.write("alice", newPut("1", nil))
		f.advance(time.Second)
		f.write("alice", newPut("2", nil))
		f.checkpoint()
		f.advance(10 * time.Second)
		// No table covers the account, so only the time takes GETs.
		query := record.Query{Kind: record.QueryDifference, Account: []byte("bob"), Limit: 1, AtUs: f.log[0].TimeUs()}
		startCount, doneCount := f.bucket.getRequestCount(), 0
		for range readCount {
			f.shard.ReadPast(&query, reads.Caller{}, func(_ []byte, failure *record.Error) {
				expectCode(t, failure, record.CodeNotFound)
				doneCount++
			})
		}
		f.waitUntil("the reads end", func() bool { return doneCount == readCount })
		return f.bucket.getRequestCount() - startCount
	}
	if single, concurrent := countRequests(1), countRequests(50); single == 0 || concurrent != single {
		t.Errorf("50 reads made %d requests, expected the %d of one read", concurrent, single)
	}
}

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

// Each of 96 checkpoints has every account, and twelve share a slot of the retention.
func TestErasureRewritesLittleOfOldHistory(t *testing.T) {
	const accountCount, checkpointInterval = 50, 5 * time.Second
	f := newFixture(t, 1, storage.Config{TableBytes: 400 << 10, HistoryRetention: 32 * 12 * checkpointInterval})
	marker := generateBytes(f.random, 100)
	var expected []record.Entry
	for index := range 96 {
		for account := range accountCount {
			value := generateBytes(f.random, 1000)
			if account == 7 {
				copy(value, marker)
			}
			// The merged intervals need replaced versions too.
			f.write(fmt.Sprint(account), newPut(fmt.Sprint(index%5), value))
			if account != 7 {
				expected = append(expected, f.log[len(f.log)-1])
			}
		}
		f.checkpoint()
		f.advance(checkpointInterval - f.now%checkpointInterval)
	}
	before := f.loadManifest().History
	f.write("7")
	expected = append(expected, f.log[len(f.log)-1])
	f.checkpoint()
	f.waitUntil("the account is erased", func() bool { return f.shard.GetErasedIndex() == uint64(len(f.log)) })
	var rewrittenBytes int64
	isKept := f.loadManifest().CollectTableIDs()
	for _, info := range before.ListTables() {
		if !isKept[info.ID] {
			rewrittenBytes += info.SizeBytes()
		}
	}
	totalBytes := manifest.Run(before.ListTables()).SizeBytes()
	if rewrittenBytes > totalBytes/4 || f.hasStoredBytes(marker) {
		t.Errorf("the erasure rewrote %d of the history's %d bytes, expected at most a quarter and no marker left",
			rewrittenBytes, totalBytes)
	}
	f.takeOver()
	f.markDurable()
	query := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}
	f.waitUntil("all changes are read", func() bool {
		page, _ := f.shard.ReadChanges(query)
		query.AfterIndex = max(query.AfterIndex, page.EndIndex)
		for _, entry := range page.Entries {
			if describeChange(entry) != describeChange(expected[0]) {
				t.Fatalf("the change is %.100s, expected %.100s", describeChange(entry), describeChange(expected[0]))
			}
			expected = expected[1:]
		}
		return len(expected) == 0
	})
}
