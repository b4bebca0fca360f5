package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

// expiredAccount is "alice" after all her records but "permanent" have expired, with the sweep blocked.
type expiredAccount struct {
	*expiryLog
	// sinceUs follows the first write and the expiry of "early", and precedes the other writes and expiries.
	sinceUs int64
	// writeNames names the revisions of clients' writes, of which lastWrite is the last.
	writeNames map[record.Position]string
	lastWrite  record.Position
}

func (l *expiryLog) newExpiringPut(key string, expiresIn time.Duration) record.Operation {
	put := newPut(key, []byte("7"))
	put.ExpiresAtMs = l.getWallTimeMs() + expiresIn.Milliseconds()
	return put
}

// newExpiredAccount calls afterWrite after each write.
func newExpiredAccount(t *testing.T, seed uint64, afterWrite func(*expiryLog)) *expiredAccount {
	l := &expiryLog{fixture: newFixture(t, seed, storage.Config{HistoryRetention: time.Hour}), isSweepBlocked: true}
	l.shard.SetExpiryLog(l)
	a := &expiredAccount{expiryLog: l, writeNames: map[record.Position]string{}}
	write := func(name string, operations ...record.Operation) {
		a.lastWrite = l.write("alice", operations...)
		a.writeNames[a.lastWrite] = name
		afterWrite(l)
		l.advance(2 * time.Second)
	}
	session := l.newExpiringPut("1", time.Minute)
	session.Collection = []byte("sessions")
	write("first", newPut("permanent", nil), newPut("replaced", []byte("good")), newPut("removed", []byte("good")),
		l.newExpiringPut("early", time.Second), l.newExpiringPut("old", time.Minute), session)
	a.sinceUs = l.getWallTimeMs() * 1000
	l.advance(time.Second)
	write("second", newPut("replaced", nil), l.newExpiringPut("removed", time.Second))
	write("third", newPut("replaced", nil))
	write("fourth", l.newExpiringPut("replaced", time.Minute), l.newExpiringPut("new", time.Minute))
	// A client's delete is an edit even if its record is due.
	write("fifth", record.Operation{Collection: []byte("posts"), Key: []byte("removed"), Delete: true})
	l.advance(time.Minute)
	return a
}

func (a *expiredAccount) describeRevision(revision record.Position) string {
	if name, isKnown := a.writeNames[revision]; isKnown || revision.IsZero() {
		return name
	}
	return "expiry"
}

func (a *expiredAccount) describeRows(rows []record.Row) string {
	var names []string
	for _, row := range rows {
		names = append(names, fmt.Sprintf("%s/%s@%s", row.Collection, row.Key, a.describeRevision(row.Revision)))
	}
	return strings.Join(names, " ")
}

func (a *expiredAccount) describeQuery(query record.Query) string {
	query.Account, query.Limit, query.AcceptsExpiry = []byte("alice"), record.MaxPageLimit, true
	if query.AtUs != 0 {
		query.AtUs = a.sinceUs
		rows, failure := a.readPast(query)
		expectCode(a.tb, failure, record.CodeOK)
		return a.describeRows(rows)
	}
	page, failure := a.read(query)
	if failure != nil {
		return failure.Code.String()
	}
	if query.Kind == record.QueryAtomic {
		part, _ := record.ParsePage(page.Rows[0].Value, nil)
		page.Rows = part.Rows
	}
	return strings.TrimSpace(a.describeRevision(page.Revision) + " " + a.describeRows(page.Rows))
}

func (a *expiredAccount) describeWrite(header record.WriteHeader, operation record.Operation) string {
	header.ID, header.Account = newRequestID(a.getWallTimeMs(), a.random), []byte("alice")
	if header.HasIfAccountRevision {
		header.IfAccountRevision = a.lastWrite
	}
	operation.Collection, operation.Key = []byte("posts"), []byte("new")
	switch verdict := a.evaluate(encodeWrite(a.tb, header, operation)); verdict.Kind {
	case evaluation.VerdictAccept:
		return fmt.Sprintf("accepted%x", verdict.Results)
	case evaluation.VerdictConditionFailed:
		return fmt.Sprint("failed ", verdict.OperationIndex)
	default:
		return fmt.Sprintf("%+v", verdict)
	}
}

type expiryOperation struct {
	query    record.Query
	header   record.WriteHeader
	write    *record.Operation
	expected string
}

func listExpiryOperations() map[string]expiryOperation {
	const permanent = "posts/permanent@first"
	posts, getPermanent := []byte("posts"), newGet("alice", "permanent")
	return map[string]expiryOperation{
		"get":  {query: newGet("alice", "new"), expected: "not_found"},
		"list": {query: record.Query{Kind: record.QueryRecords, Collection: posts}, expected: permanent},
		"reverse list": {
			query: record.Query{Kind: record.QueryRecords, Collection: posts, Reverse: true}, expected: permanent,
		},
		"collections": {query: record.Query{Kind: record.QueryCollections}, expected: "posts/@"},
		"revision":    {query: record.Query{Kind: record.QueryAccount}, expected: "expiry"},
		"wait":        {query: record.Query{Kind: record.QueryWait}, expected: "expiry"},
		"atomic read": {
			query:    record.Query{Kind: record.QueryAtomic, Key: record.AppendAtomicRead(nil, getPermanent)},
			expected: "expiry " + permanent,
		},
		"export": {query: record.Query{Kind: record.QueryExport}, expected: "expiry " + permanent},
		// The client compares the revision with that of its first page, so the omission cannot pass unnoticed.
		"resumed export": {
			query:    record.Query{Kind: record.QueryExport, Collection: []byte("sessions"), Key: []byte("2")},
			expected: "expiry",
		},
		"past export": {
			query:    record.Query{Kind: record.QueryExport, AtUs: 1},
			expected: "posts/old@first " + permanent + " posts/removed@first posts/replaced@first sessions/1@first",
		},
		"rollback": {
			query:    record.Query{Kind: record.QueryDifference, AtUs: 1},
			expected: "posts/removed@fifth posts/replaced@fourth",
		},
		"backfill": {
			query:    record.Query{Kind: record.QueryChangedKeys, AtUs: 1},
			expected: "posts/new@fourth posts/old@expiry posts/removed@fifth posts/replaced@fourth sessions/1@expiry",
		},
		"backfill of one key": {
			query: record.Query{
				Kind: record.QueryChangedKeys, AtUs: 1, Collection: posts, Key: []byte("old"),
				End: []byte("posts\x00old"),
			},
			expected: "posts/old@expiry",
		},
		"if_absent": {write: &record.Operation{IfAbsent: true}, expected: "accepted"},
		"if_exists": {write: &record.Operation{IfExists: true}, expected: "failed 0"},
		"add": {
			write:    &record.Operation{Kind: record.OperationAdd, Value: record.NewAddition(1).Encode()},
			expected: fmt.Sprintf("accepted%x", record.AppendSum(nil, 1)),
		},
		"if_account_revision": {
			header: record.WriteHeader{HasIfAccountRevision: true}, write: &record.Operation{},
			expected: fmt.Sprint("failed ", record.NoOperation),
		},
	}
}

func (l *expiryLog) finishSweep() {
	l.isSweepBlocked = false
	l.advance(5 * time.Minute)
}

func (l *expiryLog) takeOverExpiry() {
	l.takeOver()
	l.shard.SetExpiryLog(l)
}

func TestResultDoesNotDependOnWhenExpiryIsLogged(t *testing.T) {
	layouts := map[string]func(*expiryLog){
		"memtable": func(*expiryLog) {},
		"tables":   (*expiryLog).checkpoint,
		"mixed": func(l *expiryLog) {
			if l.random.IntN(2) == 0 {
				l.checkpoint()
			}
		},
	}
	timings := map[string]func(*expiryLog){
		"not yet": func(*expiryLog) {},
		"during": func(l *expiryLog) {
			for _, key := range []string{"early", "new", "old", "replaced"} {
				startRead(l.tb, l.shard, newGet("alice", key), func(record.Page, *record.Error) {})
			}
		},
		"before": (*expiryLog).finishSweep,
		"before a checkpoint and a takeover": func(l *expiryLog) {
			l.finishSweep()
			l.checkpoint()
			l.takeOverExpiry()
		},
		"before merges": func(l *expiryLog) {
			l.finishSweep()
			for l.checkpoint(); l.owner.engine.GetStats().CompactionCount < 2; l.checkpoint() {
				l.write("bob", newPut("1", generateBytes(l.random, 1000)))
				l.advance(10 * time.Second)
			}
		},
	}
	for layoutName, afterWrite := range layouts {
		for timingName, logDeletes := range timings {
			for name, operation := range listExpiryOperations() {
				t.Run(layoutName+"/"+timingName+"/"+name, func(t *testing.T) {
					t.Parallel()
					a := newExpiredAccount(t, uint64(len(t.Name())), afterWrite)
					logDeletes(a.expiryLog)
					var actual string
					if operation.write != nil {
						actual = a.describeWrite(operation.header, *operation.write)
					} else {
						actual = a.describeQuery(operation.query)
					}
					if actual != operation.expected {
						t.Errorf("the result is %q, expected %q", actual, operation.expected)
					}
					if a.deleteCount == 0 && name != "past export" {
						t.Error("the result has preceded the deletes on which it depends")
					}
				})
			}
		}
	}
}

func TestTablesOfClusterVersion5HaveNoExpiryMark(t *testing.T) {
	a := newExpiredAccount(t, 1, func(l *expiryLog) { l.setClusterVersion(clusterversion.V5) })
	a.finishSweep()
	a.checkpoint()
	const expected = "posts/removed@fifth posts/replaced@expiry"
	if actual := a.describeQuery(record.Query{Kind: record.QueryDifference, AtUs: 1}); actual != expected {
		t.Errorf("the difference is %q, expected %q", actual, expected)
	}
}

// A standby that is behind gets these entries.
func TestEntriesFromTablesKeepExpiryMark(t *testing.T) {
	a := newExpiredAccount(t, 1, (*expiryLog).checkpoint)
	a.finishSweep()
	// This turns the marked tombstone into a version.
	a.write("alice", newPut("old", nil))
	a.checkpoint()
	a.takeOverExpiry()
	query, expiryCount := changelog.Query{MaxCount: 100, MaxBytes: 1 << 20, IsForStandby: true}, 0
	for end := a.checkpoints[len(a.checkpoints)-1].Position.Index; query.AfterIndex < end; {
		var page changelog.Page
		a.waitUntil("the interval is loaded", func() bool {
			page, _ = a.shard.ReadChanges(query)
			return !page.IsLoading
		})
		for _, entry := range page.Entries {
			logged := a.log[entry.Position().Index-1]
			expected := logged.IsExpiry(logged.Write().ID)
			if entry.IsExpiry(entry.Write().ID) != expected {
				t.Errorf("IsExpiry is %t for the entry at %v, expected %t", !expected, entry.Position(), expected)
			} else if expected {
				expiryCount++
			}
		}
		query.AfterIndex = page.EndIndex
	}
	if expiryCount == 0 {
		t.Error("the entries have no expiry")
	}
}

// One scan tells until when the revision of a large account needs no other.
func TestRevisionReadScansAgainOnlyAfterNextExpiry(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 5000, time.Hour, func(index int) bool { return index == 4000 })
	l.putExpiring("bob", 1, time.Second, nil)
	l.checkpoint()
	revision := l.write("alice", newPut("recent", nil))
	l.advance(time.Minute)
	query := record.Query{Kind: record.QueryAccount, Account: []byte("alice")}
	if page, failure := l.read(query); page.Revision != revision {
		t.Fatalf("the read gave the revision %v and %v, expected %v", page.Revision, failure, revision)
	}
	if _, _, pending := l.shard.Read(&query, nil); pending != nil {
		t.Error("the second read needs a task, expected a result at once")
	}
	l.advance(time.Hour)
	if page, failure := l.read(query); !page.Revision.IsAfter(revision) {
		t.Errorf("the read gave the revision %v and %v, expected one after %v", page.Revision, failure, revision)
	}
}

func TestExpiryInLargeAccountCostsNoFurtherScan(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked, l.bucket.hasInstantGets = true, true
	l.newCache = func() *cache.Cache { return newCache(t, cache.Config{MemoryLimitBytes: 64 << 20}) }
	l.takeOverExpiry()
	for index := range 20 {
		l.write("alice", l.newExpiringPut(fmt.Sprint("session", index), time.Duration(index+1)*time.Minute))
	}
	for range 10 {
		puts := make([]record.Operation, 5000)
		for index := range puts {
			puts[index] = newPut(fmt.Sprintf("%x", generateBytes(l.random, 24)), nil)
		}
		l.write("alice", puts...)
	}
	l.checkpoint()
	countCacheLookups := func() int64 {
		stats := l.owner.engine.GetStats()
		return stats.CacheHits + stats.CacheMisses
	}
	var scanCount int64
	for index := range 20 {
		l.advance(time.Minute)
		startCount := countCacheLookups()
		_, failure := l.read(record.Query{Kind: record.QueryAccount, Account: []byte("alice")})
		count := countCacheLookups() - startCount
		if failure != nil || l.deleteCount != index+1 {
			t.Fatalf("read %d gave %v after %d deletes, expected %d", index, failure, l.deleteCount, index+1)
		}
		if index == 0 {
			scanCount = count
		} else if count >= scanCount/4 {
			t.Errorf("read %d made %d lookups in the cache, expected far fewer than the first read's %d",
				index, count, scanCount)
		}
	}
}

// Some records are replaced between the expiries.
func TestRevisionFollowsEachExpiry(t *testing.T) {
	const recordCount = 1300
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	expiryByKey := map[string]int64{}
	var puts []record.Operation
	addPut := func(key string, expiresIn time.Duration) {
		puts = append(puts, l.newExpiringPut(key, expiresIn))
		expiryByKey[key] = puts[len(puts)-1].ExpiresAtMs
	}
	for index, seconds := range l.random.Perm(recordCount) {
		addPut(fmt.Sprint(index), time.Duration(seconds+10)*time.Second)
	}
	for len(expiryByKey) > 0 {
		if len(puts) > 0 {
			l.write("alice", puts...)
			puts = nil
		}
		if l.deleteCount == 0 || l.random.IntN(8) == 0 {
			l.checkpoint()
		}
		l.advance(time.Duration(l.random.IntN(40)) * time.Second)
		expectedCount, nowMs := l.deleteCount, l.getWallTimeMs()
		for key, expiresAtMs := range expiryByKey {
			if expiresAtMs <= nowMs {
				expectedCount++
				delete(expiryByKey, key)
			}
		}
		_, failure := l.read(record.Query{Kind: record.QueryAccount, Account: []byte("alice")})
		if failure != nil || l.deleteCount != expectedCount {
			t.Fatalf("the read gave %v after %d deletes, expected %d", failure, l.deleteCount, expectedCount)
		}
		if l.random.IntN(2) == 0 {
			addPut(fmt.Sprint(l.random.IntN(recordCount)), time.Duration(l.random.IntN(100)+10)*time.Second)
		}
	}
}

// A third of the records have expired when the export begins, and the last one expires after its first page.
func TestExportOutlastsCheckpointsWhileRecordsExpire(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 9000, time.Minute, func(index int) bool { return index%3 == 0 })
	l.write("alice", l.newExpiringPut("last", time.Minute+20*time.Second))
	l.advance(time.Minute)
	count := l.countExportedRows(func() {
		l.advance(20 * time.Second)
		_, failure := l.read(newGet("alice", "last"))
		expectCode(t, failure, record.CodeNotFound)
		l.checkpoint()
	})
	if count != 6001 || l.deleteCount != 3001 {
		t.Errorf("the export has %d records after %d deletes, expected 6001 and 3001", count, l.deleteCount)
	}
}

// A snapshot that pins too much memory is evicted.
func TestExportPinsNoMemtableForRecordsThatItOmits(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 9000, time.Minute, func(index int) bool { return index%3 == 0 })
	l.advance(time.Minute)
	pageCount := 0
	count := l.countExportedRows(func() {
		// By the third page, the export has logged deletes that its snapshot lacks.
		if pageCount++; pageCount >= 3 {
			l.checkpoint()
		}
		if l.owner.engine.GetPinnedBytes() > 0 {
			t.Fatal("the snapshot pins memtables")
		}
	})
	if count != 6000 || l.deleteCount != 3000 {
		t.Errorf("the export has %d records after %d deletes, expected 6000 and 3000", count, l.deleteCount)
	}
}

func TestCorruptShardExportsItsUnexpiredRecords(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 9000, time.Minute, func(index int) bool { return index%3 == 0 })
	l.checkpoint()
	l.markCorrupt()
	l.refusal = l.shard.CheckWritable()
	l.advance(time.Minute)
	if count := l.countExportedRows(func() {}); count != 6000 {
		t.Errorf("the export has %d records, expected 6000", count)
	}
	_, failure := l.read(record.Query{Kind: record.QueryAccount, Account: []byte("alice")})
	expectCode(t, failure, record.CodeOK)
	resumed := newGet("alice", "00001")
	resumed.Kind, resumed.Limit = record.QueryExport, 1
	for _, query := range []record.Query{newGet("alice", "00000"), resumed} {
		_, failure = l.read(query)
		expectCode(t, failure, record.CodeDataCorrupt)
	}
}

// The expired records are adjacent, so a read that omits them passes what looks like an empty range.
func TestShardThatRefusesDeletesOmitsExpiredRecordsOnlyOnRequest(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 3001, time.Minute, func(index int) bool { return index < 3000 })
	l.checkpoint()
	l.advance(time.Minute)
	l.refusal = record.Errorf(record.CodeUnavailable, "the shard refuses writes")
	for range 2 {
		for _, kind := range []record.QueryKind{record.QueryAccount, record.QueryExport, record.QueryRecords} {
			query := record.Query{Kind: kind, Account: []byte("alice"), Limit: 10}
			if kind == record.QueryRecords {
				query.Collection = []byte("posts")
			}
			_, failure := l.read(query)
			expectCode(t, failure, record.CodeUnavailable)
			query.AllowUnloggedExpiry()
			page, failure := l.read(query)
			if failure != nil || kind != record.QueryAccount && len(page.Rows) != 1 {
				t.Errorf("kind %d gave %d rows and %v, expected the permanent record", kind, len(page.Rows), failure)
			}
		}
	}
}

func (l *expiryLog) markCorrupt() {
	if err := l.bucket.objects.Delete(l.tb.Context(), []string{"shards/0/manifest"}); err != nil {
		l.tb.Fatal(err)
	}
	l.write("bob", newPut("1", nil))
	l.markDurable()
	l.shard.RequestCheckpoint(uint64(len(l.log)))
	l.waitUntil("the shard is marked corrupt", func() bool { return l.shard.CheckWritable() != nil })
}
