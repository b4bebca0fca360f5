package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// cachedTableBytes also bounds a memtable.
const cachedTableBytes = 1 << 20

// newCachedFixture returns a shard whose table, with alice's record "stored", is in the memory cache.
func newCachedFixture(t *testing.T) *fixture {
	memory, err := cache.New(cache.Config{MemoryLimitBytes: 1 << 24})
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, 1, storage.Config{Cache: memory, TableBytes: cachedTableBytes})
	f.write("alice", newPut("stored", []byte("value")))
	f.checkpoint()
	_, failure := f.read(newGet("alice", "stored"))
	expectCode(t, failure, record.CodeOK)
	return f
}

func TestDetachedConditionSeesWritesDuringItsLookup(t *testing.T) {
	createNew := func(f *fixture) { f.write("alice", newPut("new", nil)) }
	deleteStored := func(f *fixture) {
		f.write("alice", record.Operation{Collection: []byte("posts"), Key: []byte("stored"), Delete: true})
	}
	for name, test := range map[string]struct {
		key      string
		change   func(*fixture)
		expected evaluation.VerdictKind
	}{
		"absent":          {"new", func(*fixture) {}, evaluation.VerdictAccept},
		"stored":          {"stored", func(*fixture) {}, evaluation.VerdictConditionFailed},
		"created":         {"new", createNew, evaluation.VerdictConditionFailed},
		"deleted":         {"stored", deleteStored, evaluation.VerdictAccept},
		"account deleted": {"stored", func(f *fixture) { f.write("alice") }, evaluation.VerdictAccept},
	} {
		for _, isCheckpointed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", checkpointed: ", isCheckpointed), func(t *testing.T) {
				f, create := newCachedFixture(t), newPut(test.key, nil)
				create.IfAbsent = true
				lookup := evaluation.DetachedLookup{Write: *f.newWrite("alice", create)}
				f.shard.DetachLookup(&lookup)
				lookup.Run(f.owner.engine.NewSource())
				if lookup.GetResult() == nil {
					t.Fatal("the cache did not suffice for the lookup")
				}
				test.change(f)
				if isCheckpointed {
					f.checkpoint()
				}
				verdict := f.shard.Evaluate(&lookup.Write, lookup.GetResult(), record.Revision{})
				if verdict.Kind == evaluation.VerdictPending && isCheckpointed {
					verdict = f.evaluate(&lookup.Write)
				}
				if verdict.Kind != test.expected {
					t.Errorf("the verdict is %+v, expected the kind %d", verdict, test.expected)
				}
			})
		}
	}
}

// The lookup searches the memtables that are frozen at its start, and Evaluate all later ones.
func TestDetachedConditionSeesEveryMemtable(t *testing.T) {
	steps := []string{"before the first freeze", "before the lookup", "during the lookup", "after the second freeze"}
	for writtenAt, step := range steps {
		f, create := newCachedFixture(t), newPut("new", nil)
		create.IfAbsent = true
		lookup := evaluation.DetachedLookup{Write: *f.newWrite("alice", create)}
		for index := range steps {
			key := "other"
			if index == writtenAt {
				key = "new"
			}
			f.write("alice", newPut(key, nil))
			if index == 1 {
				f.shard.DetachLookup(&lookup)
				lookup.Run(f.owner.engine.NewSource())
			} else if index < 3 {
				// This fills the active memtable.
				f.write("bob", newPut("large", make([]byte, cachedTableBytes)))
			}
		}
		verdict := f.shard.Evaluate(&lookup.Write, lookup.GetResult(), record.Revision{})
		if lookup.GetResult() == nil || verdict.Kind != evaluation.VerdictConditionFailed {
			t.Errorf("the verdict is %+v for a key that was written %s, expected a failed condition", verdict, step)
		}
	}
}

func TestDetachedLookupHidesNoInheritedRequest(t *testing.T) {
	f, create := newCachedFixture(t), newPut("new", nil)
	create.IfAbsent = true
	lookup := evaluation.DetachedLookup{Write: *f.newWrite("alice", create)}
	f.appendEntry(record.EntryWrite, lookup.Write.Encoded)
	f.checkpoint()
	f.takeOver()
	_, failure := f.read(newGet("alice", "new"))
	expectCode(t, failure, record.CodeOK)
	f.shard.DetachLookup(&lookup)
	lookup.Run(f.owner.engine.NewSource())
	verdict := f.shard.Evaluate(&lookup.Write, lookup.GetResult(), record.Revision{})
	isSearched := verdict.Kind == evaluation.VerdictDuplicate || verdict.Kind == evaluation.VerdictPending
	if lookup.GetResult() == nil || !isSearched {
		t.Errorf("the retry has the lookup %+v and the verdict %+v, expected a duplicate", lookup.GetResult(), verdict)
	}
}

func newPostList(limit int) *record.Query {
	return &record.Query{Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: limit}
}

func (f *fixture) detachRead(read *reads.DetachedRead, query *record.Query) {
	f.shard.DetachRead(read, memtable.NewAccountKey(query.Account).GetID(), record.AppendQuery(nil, query))
}

func runDetached(read *reads.DetachedRead, source *reader.Source, query *record.Query, buffer []byte) ([]byte, error) {
	var detached reads.DetachedQuery
	defer detached.Close()
	if err := detached.Open(read, record.AppendQuery(nil, query)); err != nil {
		return nil, err
	}
	return detached.Run(source, buffer)
}

// listDetached returns the keys of the first 3 posts in the view of read.
func (f *fixture) listDetached(t *testing.T, read *reads.DetachedRead) (keys []string) {
	encoded, err := runDetached(read, f.owner.engine.NewSource(), newPostList(3), make([]byte, 0, 1000))
	page, parseErr := record.ParsePage(encoded, nil)
	if err != nil || parseErr != nil {
		t.Fatal(err, parseErr)
	}
	for _, row := range page.Rows {
		keys = append(keys, string(row.Key))
	}
	return keys
}

// writeManyRows gives alice a row order that a read narrows.
func (f *fixture) writeManyRows() {
	var puts []record.Operation
	for index := range 400 {
		puts = append(puts, newPut(fmt.Sprint("x", index), nil))
	}
	f.write("alice", puts...)
}

func TestDetachedReadKeepsItsInstant(t *testing.T) {
	for _, hasManyRows := range []bool{false, true} {
		f := newCachedFixture(t)
		f.write("alice", newPut("b", nil), newPut("d", nil), newPut("f", nil))
		if hasManyRows {
			f.writeManyRows()
		}
		var before, after reads.DetachedRead
		f.detachRead(&before, newPostList(3))
		// This shifts the account's rows in place, once a read has indexed it.
		f.write("alice", newPut("a", nil))
		f.detachRead(&after, newPostList(3))
		if keys := fmt.Sprint(f.listDetached(t, &before), f.listDetached(t, &after)); keys != "[b d f] [a b d]" {
			t.Errorf("with hasManyRows=%t, the reads before and after a write have the keys %s", hasManyRows, keys)
		}
	}
}

func TestDetachedReadsOfManyRowsEqualThoseOfTheLoop(t *testing.T) {
	f, random := newCachedFixture(t), rand.New(rand.NewPCG(1, 0))
	f.writeManyRows()
	drawKey := func() []byte { return fmt.Append(nil, "x", random.IntN(500)) }
	drawBound := func() []byte { return [...][]byte{drawKey(), nil, nil}[random.IntN(3)] }
	source, buffer := f.owner.engine.NewSource(), make([]byte, 0, 1<<16)
	for step := range 2000 {
		if step%100 == 99 {
			// These tombstones precede all records of one direction.
			key := [...]string{fmt.Sprint("a", step), fmt.Sprint("z", step), string(drawKey())}[step/100%3]
			f.write("alice", record.Operation{Collection: []byte("posts"), Key: []byte(key), Delete: true})
		}
		query := newPostList(1 + random.IntN(300))
		query.Key, query.Start, query.End, query.Reverse = drawBound(), drawBound(), drawBound(), step%2 == 0
		if random.IntN(4) == 0 {
			query = &record.Query{Kind: record.QueryRecord, Account: query.Account, Collection: query.Collection}
			query.Key = drawKey()
		}
		var read reads.DetachedRead
		f.detachRead(&read, query)
		actual, err := runDetached(&read, source, query, buffer)
		f.shard.ReleaseRead(&read)
		expected, failure, pending := f.shard.Read(query, nil)
		if pending != nil || (err == nil) != (failure == nil) || !bytes.Equal(actual, expected) {
			t.Fatalf("%+v has %d bytes and the error %v, expected %d bytes and %v",
				query, len(actual), err, len(expected), failure)
		}
	}
}

// Nothing would bound the memory of such pages, of which each processor could hold megabytes.
func TestDetachedReadAllocatesNoPageBeyondItsBuffer(t *testing.T) {
	const valueBytes = 512 << 10
	f := newCachedFixture(t)
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		f.write("alice", newPut(key, make([]byte, valueBytes)))
	}
	for _, query := range []record.Query{
		{Kind: record.QueryRecord, Key: []byte("a")}, {Kind: record.QueryRecords, Limit: 10},
	} {
		query.Account, query.Collection = []byte("alice"), []byte("posts")
		read, buffer, source := new(reads.DetachedRead), make([]byte, 0, 1000), f.owner.engine.NewSource()
		f.detachRead(read, &query)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := runDetached(read, source, &query, buffer)
		runtime.ReadMemStats(&after)
		allocatedBytes := after.TotalAlloc - before.TotalAlloc
		if !errors.Is(err, reader.ErrBufferTooSmall) || allocatedBytes >= valueBytes {
			t.Errorf("a query of kind %d allocated %d bytes and gave %v, expected no page",
				query.Kind, allocatedBytes, err)
		}
	}
}

func TestLargeRowOrderIsChargedUntilItsRelease(t *testing.T) {
	f := newCachedFixture(t)
	f.writeManyRows()
	var short, long reads.DetachedRead
	f.detachRead(&short, newPostList(3))
	shortBytes := f.owner.engine.GetDetachedBytes()
	f.detachRead(&long, newPostList(1000))
	longBytes := f.owner.engine.GetDetachedBytes()
	f.shard.ReleaseRead(&short)
	f.shard.ReleaseRead(&long)
	if leftBytes := f.owner.engine.GetDetachedBytes(); shortBytes != 0 || longBytes < 4*400 || leftBytes != 0 {
		t.Errorf("the reads held %d and %d bytes, and left %d, expected 0, at least 1,600, and 0",
			shortBytes, longBytes, leftBytes)
	}
}

// A worker searches the frozen memtables long after the loop has listed them.
func TestDetachedReadKeepsMemtablesThatACheckpointRetires(t *testing.T) {
	f := newCachedFixture(t)
	var first, second reads.DetachedRead
	fillMemtable := func() { f.write("bob", newPut("large", make([]byte, cachedTableBytes))) }
	f.write("alice", newPut("a", nil))
	fillMemtable()
	f.detachRead(&first, newPostList(3))
	f.write("alice", newPut("b", nil))
	fillMemtable()
	// With a third, the list has capacity for the memtable that the checkpoint freezes, and so keeps its array.
	fillMemtable()
	f.write("alice", newPut("c", nil))
	f.detachRead(&second, newPostList(3))
	f.checkpoint()
	f.write("alice", newPut("0", nil))
	fillMemtable()
	if keys := fmt.Sprint(f.listDetached(t, &first), f.listDetached(t, &second)); keys != "[a stored] [a b c]" {
		t.Errorf("the reads have the keys %s, expected [a stored] [a b c]", keys)
	}
}
