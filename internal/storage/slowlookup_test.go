package storage_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

const coldLatency, draftBytes = 200 * time.Millisecond, 200_000

func formatCounterKey(index int) string { return fmt.Sprintf("%05d", index) }

// newColdFixture stores counters with the value 1, each in blocks of its own and in the collection that getCollection
// names. The node has no cache.
func newColdFixture(t *testing.T, seed uint64, counterCount int, getCollection func(int) string) *fixture {
	f := newFixture(t, seed, storage.Config{MemtableLimitBytes: 16 << 20, BlockBytes: 256, IdleDelay: time.Hour})
	for index := range counterCount {
		operations := []record.Operation{newPut(formatCounterKey(index), []byte("1"))}
		for range 4 {
			operations = append(operations,
				newPut(fmt.Sprintf("%s.%x", formatCounterKey(index), generateBytes(f.random, 100)), nil))
		}
		for number := range operations {
			operations[number].Collection = []byte(getCollection(index))
		}
		f.write("alice", operations...)
	}
	f.checkpoint()
	f.bucket.maxLatency = coldLatency
	return f
}

func getPostsCollection(int) string { return "posts" }

func listCounterAdds(counterCount int) (adds []record.Operation) {
	for index := range counterCount {
		adds = append(adds, newAdd(formatCounterKey(index), record.NewAddition(1)))
	}
	return adds
}

func newAtomicLists(listCount int) record.Query {
	query := record.Query{Kind: record.QueryAtomic, Account: []byte("alice"), Timeout: time.Minute}
	for index := range listCount {
		list := newListOfTen(false)
		list.Start, list.Limit = []byte(formatCounterKey(index)), 1
		query.Key = record.AppendAtomicRead(query.Key, list)
	}
	return query
}

// writeBesideAlice adds about 6 MB of memtables, each of which has a small record of alice. It returns the large
// entries, to which only the engine refers.
func (f *fixture) writeBesideAlice() (drafts []weak.Pointer[byte]) {
	for range 30 {
		f.write("alice", newPut("status", []byte("online")))
		f.write("bob", newPut("draft", make([]byte, draftBytes)))
		last := &f.log[len(f.log)-1]
		drafts, *last = append(drafts, weak.Make(&(*last)[0])), bytes.Clone(*last)
	}
	return drafts
}

func (f *fixture) countUncountedBytes(drafts []weak.Pointer[byte]) (sizeBytes int64) {
	// The scheduler refers to tasks that have ended.
	f.events = slices.Clone(f.events)
	for _, idle := range f.idle {
		idle.body = nil
	}
	runtime.GC()
	for _, draft := range drafts {
		if draft.Value() != nil {
			sizeBytes += draftBytes
		}
	}
	return sizeBytes - f.owner.engine.GetStats().MemtableBytes
}

func TestSlowTaskKeepsNoUncountedMemtable(t *testing.T) {
	// The change stream keeps tailBytes of retired entries, in a budget of its own.
	const counterCount, tailBytes = 900, 2 << 20
	for name, start := range map[string]func(f *fixture, done func(*record.Error)){
		"lookup": func(f *fixture, done func(*record.Error)) {
			f.shard.Prefetch(f.newWrite("alice", listCounterAdds(counterCount)...), f.getNextRevision(),
				func(_ *evaluation.Lookup, failure *record.Error) { done(failure) })
		},
		"read": func(f *fixture, done func(*record.Error)) {
			query := newAtomicLists(counterCount)
			query.Key = record.AppendAtomicRead(query.Key, newGet("alice", "status"))
			startRead(f.tb, f.shard, query, func(page record.Page, failure *record.Error) {
				if failure != nil || !bytes.Contains(page.Rows[counterCount].Value, []byte("online")) {
					f.tb.Errorf("the read lacks the record of the memtables; the failure is %v", failure)
				}
				done(failure)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newColdFixture(t, 1, counterCount, getPostsCollection)
			drafts, isDone := f.writeBesideAlice(), false
			start(f, func(*record.Error) { isDone = true })
			for round := range 3 {
				f.checkpoint()
				if addedBytes := f.countUncountedBytes(drafts); addedBytes > tailBytes || isDone {
					t.Fatalf("checkpoint %d leaves %d uncounted bytes, and isDone is %t", round, addedBytes, isDone)
				}
				f.advance(3 * coldLatency)
				if pinnedBytes := f.owner.engine.GetPinnedBytes(); pinnedBytes > 100_000 {
					t.Fatalf("the task still takes %d bytes from writes after checkpoint %d", pinnedBytes, round)
				}
				drafts = append(drafts, f.writeBesideAlice()...)
			}
			f.waitUntil("the task ends", func() bool { return isDone })
			if pinnedBytes := f.owner.engine.GetPinnedBytes(); pinnedBytes != 0 {
				t.Errorf("%d bytes are pinned after the task", pinnedBytes)
			}
		})
	}
}

// Each repeat has a new request ID, and overlaps the previous one. The counters change during and between them.
func TestRepeatedLookupResumesAndSeesAllChanges(t *testing.T) {
	const counterCount, maxAttemptCount = 1000, 20
	for seed := range uint64(3) {
		f := newColdFixture(t, seed, counterCount, getPostsCollection)
		sums := make([]int64, counterCount)
		for index := range sums {
			sums[index] = 2
		}
		var verdict *evaluation.Verdict
		var expected []byte
		attemptCount := 0
		for ; verdict == nil && attemptCount < maxAttemptCount; attemptCount++ {
			write := f.newWrite("alice", listCounterAdds(counterCount)...)
			f.shard.Prefetch(write, f.getNextRevision(), func(lookup *evaluation.Lookup, failure *record.Error) {
				if failure == nil && verdict == nil {
					verdict, expected = new(f.shard.Evaluate(write, lookup, f.getNextRevision())), encodeSums(sums...)
				}
			})
			if seed == 0 && attemptCount == 1 {
				f.write("alice")
				for index := range sums {
					sums[index] = 1
				}
			}
			for range 1 + f.random.IntN(4) {
				for range 20 {
					index, value := f.random.IntN(counterCount), f.random.Int64N(5)
					put := newPut(formatCounterKey(index), fmt.Append(nil, value))
					if put.Delete, sums[index] = value == 0, value+1; put.Delete {
						put.Value = nil
					}
					f.write("alice", put)
				}
				f.checkpoint()
				f.advance(4 * time.Second)
			}
		}
		if verdict == nil || attemptCount < 2 {
			t.Fatalf("seed %d: %d attempts gave %v, expected a verdict after several", seed, attemptCount, verdict)
		} else if verdict.Kind != evaluation.VerdictAccept || !bytes.Equal(verdict.Results, expected) {
			t.Fatalf("seed %d: the verdict has kind %d, or wrong sums", seed, verdict.Kind)
		}
		f.advance(3 * time.Minute)
		if usedBytes := f.owner.engine.GetStats().MemtableBytes; usedBytes > 100_000 {
			t.Errorf("seed %d: MemtableBytes is %d long after the last lookup", seed, usedBytes)
		}
	}
}

// No GET reaches two of these collections, so their GETs in sequence take longer than the default timeout.
const collectionCount, collectionCounterCount = 48, 300

func newColdCollections(t *testing.T) *fixture {
	return newColdFixture(t, 1, collectionCount*collectionCounterCount,
		func(index int) string { return formatCounterKey(index / collectionCounterCount) })
}

func TestAtomicListsReadBucketInParallel(t *testing.T) {
	f, query := newColdCollections(t), record.Query{Kind: record.QueryAtomic, Account: []byte("alice")}
	for index := range collectionCount {
		list := newListOfTen(false)
		list.Collection = []byte(formatCounterKey(index))
		query.Key = record.AppendAtomicRead(query.Key, list)
	}
	page, failure := f.read(query)
	expectCode(t, failure, record.CodeOK)
	for index := range collectionCount {
		part, err := record.ParsePage(page.Rows[index].Value, nil)
		if err != nil || len(part.Rows) != 10 || !part.HasMore ||
			string(part.Rows[0].Key) != formatCounterKey(index*collectionCounterCount) {
			t.Fatalf("list %d gave %+v and %v", index, part, err)
		}
	}
}

// Between the attempts, records that earlier ones have read are overwritten, expire, and are deleted with the account.
func TestRepeatedAtomicReadResumesAndSeesAllChanges(t *testing.T) {
	const readCount = 400
	for _, change := range []string{"write", "checkpoint", "expiry", "deletion"} {
		l := &expiryLog{fixture: newColdFixture(t, 1, readCount, func(int) string { return "posts" })}
		l.shard.SetExpiryLog(l)
		query := record.Query{Kind: record.QueryAtomic, Account: []byte("alice"), Timeout: 3 * time.Second}
		expected := slices.Repeat([]string{"1"}, readCount)
		for index := range readCount {
			query.Key = record.AppendAtomicRead(query.Key, newGet("alice", formatCounterKey(index)))
		}
		if change == "expiry" {
			l.write("alice", l.newExpiringPut(formatCounterKey(0), query.Timeout))
			expected[0] = ""
		}
		page, failure := l.read(query)
		expectCode(t, failure, record.CodeUnavailable)
		switch change {
		case "deletion":
			l.appendEntry(record.EntryWrite, encodeWrite(t, record.WriteHeader{
				ID: newRequestID(l.getWallTimeMs(), l.random), Account: []byte("alice"), DeleteAccount: true,
			}).Encoded)
			clear(expected)
			fallthrough
		case "write", "checkpoint":
			l.write("alice", newPut(formatCounterKey(0), []byte("2")))
			expected[0] = "2"
		}
		for attemptCount := 0; failure != nil && attemptCount < 20; attemptCount++ {
			if l.write("alice", newPut("unread", nil)); change == "checkpoint" {
				l.checkpoint()
			}
			page, failure = l.read(query)
		}
		expectCode(t, failure, record.CodeOK)
		for index, row := range page.Rows {
			part, _ := record.ParsePage(row.Value, nil)
			if value := append(part.Rows, record.Row{})[0].Value; string(value) != expected[index] {
				t.Fatalf("after a %s, read %d gave %q, expected %q", change, index, value, expected[index])
			}
		}
	}
}

func TestPageOfColdCollectionsEndsBeforeItsTimeout(t *testing.T) {
	f := newColdCollections(t)
	query := record.Query{
		Kind: record.QueryCollections, Account: []byte("alice"), Limit: record.MaxPageLimit, AcceptsCursorRow: true,
	}
	listedCount := 0
	for hasMore := true; hasMore; {
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		for _, row := range page.Rows {
			if query.Collection = row.Collection; string(row.Collection) != formatCounterKey(listedCount) {
				t.Fatalf("collection %d is %q", listedCount, row.Collection)
			}
			listedCount++
		}
		hasMore = page.HasMore
	}
	if listedCount != collectionCount {
		t.Errorf("the pages have %d collections, expected %d", listedCount, collectionCount)
	}
}

// A copy of an account's rows lacks the replaced ones, so memory pressure must not restart a past read on it.
func TestSlowPastReadKeepsReplacedRows(t *testing.T) {
	const storedCount = 900
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: 16 << 20, BlockBytes: 256, IdleDelay: time.Hour, HistoryRetention: time.Hour,
	})
	f.putFirstKeys(storedCount, generateValue(4000))
	f.checkpoint()
	f.writeBesideAlice()
	checkpointIndex := uint64(len(f.log))
	f.shard.RequestCheckpoint(checkpointIndex)
	f.advance(time.Second)
	f.write("alice", newPut("status", []byte("past")))
	query := record.Query{
		Kind: record.QueryExport, Account: []byte("alice"), Limit: record.MaxPageLimit, Timeout: time.Minute,
		AtUs: f.log[len(f.log)-1].TimeUs(),
	}
	f.advance(time.Millisecond)
	f.write("alice", newPut("status", []byte("away")))
	var page record.Page
	isDone := false
	f.bucket.maxLatency = 5 * time.Second
	f.shard.ReadPast(&query, reads.Caller{}, func(encoded []byte, failure *record.Error) {
		expectCode(t, failure, record.CodeOK)
		page, _ = record.ParsePage(encoded, nil)
		isDone = true
	})
	f.advance(time.Millisecond)
	f.bucket.maxLatency = time.Millisecond
	f.markDurable()
	f.waitUntil("the earlier memtables are retired", func() bool {
		return f.checkpoints[len(f.checkpoints)-1].Position.Index == checkpointIndex
	})
	if isDone {
		t.Fatal("the read has ended before the checkpoint")
	}
	f.waitUntil("the read ends", func() bool { return isDone })
	if len(page.Rows) != storedCount+1 || string(page.Rows[storedCount].Value) != "past" {
		t.Errorf("the page of %d rows does not end with the past status at index %d", len(page.Rows), storedCount)
	}
}
