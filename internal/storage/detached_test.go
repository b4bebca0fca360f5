package storage_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// newCachedFixture returns a shard whose table, with alice's record "stored", is in the memory cache.
func newCachedFixture(t *testing.T) *fixture {
	memory, err := cache.New(cache.Config{MemoryLimitBytes: 1 << 24})
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, 1, storage.Config{Cache: memory})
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
				f.owner.engine.RunWithSource(lookup.Run)
				if lookup.GetResult() == nil {
					t.Fatal("the cache did not suffice for the lookup")
				}
				test.change(f)
				if isCheckpointed {
					f.checkpoint()
				}
				verdict := f.shard.Evaluate(&lookup.Write, lookup.GetResult())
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
	f.owner.engine.RunWithSource(lookup.Run)
	verdict := f.shard.Evaluate(&lookup.Write, lookup.GetResult())
	isSearched := verdict.Kind == evaluation.VerdictDuplicate || verdict.Kind == evaluation.VerdictPending
	if lookup.GetResult() == nil || !isSearched {
		t.Errorf("the retry has the lookup %+v and the verdict %+v, expected a duplicate", lookup.GetResult(), verdict)
	}
}

func TestDetachedReadKeepsItsInstant(t *testing.T) {
	f := newCachedFixture(t)
	for _, key := range []string{"b", "d", "f"} {
		f.write("alice", newPut(key, nil))
	}
	read := reads.DetachedRead{Query: record.Query{
		Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: 10,
	}}
	f.shard.DetachRead(&read, new(reads.Arena))
	// This shifts the account's rows in place, once a read has indexed it.
	f.write("alice", newPut("a", nil))
	_, failure := f.read(newGet("alice", "a"))
	expectCode(t, failure, record.CodeOK)
	f.owner.engine.RunWithSource(func(source *reader.Source) { read.Run(source, make([]byte, 0, 1000)) })
	encoded, failure, _ := f.shard.FinishRead(&read)
	expectCode(t, failure, record.CodeOK)
	page, err := record.ParsePage(encoded, nil)
	var keys []string
	for _, row := range page.Rows {
		keys = append(keys, string(row.Key))
	}
	if err != nil || fmt.Sprint(keys) != "[b d f stored]" {
		t.Errorf("the page has the keys %v and the error %v, expected those before the last write", keys, err)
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
		read, buffer := reads.DetachedRead{Query: query}, make([]byte, 0, 1000)
		f.shard.DetachRead(&read, new(reads.Arena))
		f.owner.engine.RunWithSource(func(source *reader.Source) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, hasResult := read.Run(source, buffer)
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; hasResult || allocatedBytes >= valueBytes {
				t.Errorf("a query of kind %d allocated %d bytes and hasResult is %v, expected no page",
					query.Kind, allocatedBytes, hasResult)
			}
		})
	}
}

func TestDetachedReadsShareTheRowOrderUntilAWrite(t *testing.T) {
	f, arena := newCachedFixture(t), new(reads.Arena)
	f.write("alice", newPut("b", nil), newPut("c", nil))
	var detached []*reads.DetachedRead
	detachRead := func(key string) (sizeBytes int) {
		detached = append(detached, &reads.DetachedRead{Query: newGet("alice", key)})
		f.shard.DetachRead(detached[len(detached)-1], arena)
		return arena.SizeBytes()
	}
	if firstBytes, secondBytes := detachRead("b"), detachRead("a"); secondBytes != firstBytes {
		t.Errorf("the second read grew the arena from %d to %d bytes", firstBytes, secondBytes)
	}
	f.write("alice", newPut("a", nil))
	detachRead("a")
	for index, expected := range []record.Code{record.CodeOK, record.CodeNotFound, record.CodeOK} {
		f.owner.engine.RunWithSource(func(source *reader.Source) { detached[index].Run(source, make([]byte, 0, 1000)) })
		_, failure, _ := f.shard.FinishRead(detached[index])
		expectCode(t, failure, expected)
	}
}
