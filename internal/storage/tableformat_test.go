package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

// checkpointDocuments writes records that lzpack compresses well, and returns their values.
func (f *fixture) checkpointDocuments(count int) (values [][]byte) {
	for index := range count {
		values = append(values, fmt.Appendf(nil, `{"type":"reference","target":"%x"}`, generateBytes(f.random, 30)))
		f.write("alice", newPut(fmt.Sprintf("%07d", index), values[index]))
	}
	f.checkpoint()
	return values
}

func TestPackedBlocksNeedClusterVersion5(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		f := newFixture(t, 1, storage.Config{})
		f.setClusterVersion(version)
		f.checkpointDocuments(300)
		hasPackedBlock := slices.ContainsFunc(f.listTables(), func(key string) bool {
			return bytes.Contains(f.getObject(key).Data, []byte(lzpack.Magic))
		})
		if problems := f.verify().Problems; hasPackedBlock != (version >= clusterversion.V5) || len(problems) > 0 {
			t.Errorf("with cluster version %d, hasPackedBlock is %v and the problems are %v",
				version, hasPackedBlock, problems)
		}
	}
}

// A read decodes a packed block only through its own value, so it must not leave that block to later reads.
func TestPartlyDecodedBlockIsNotCached(t *testing.T) {
	const recordCount = 300
	for _, needsTask := range []bool{false, true} {
		for _, memoryLimitBytes := range []int64{0, 64 << 20} {
			files := &cachetest.FileSystem{WouldBlock: func() bool { return needsTask }}
			f := newFixture(t, 1, storage.Config{
				Cache: newCache(t, cache.Config{MemoryLimitBytes: memoryLimitBytes, FileSystem: files}),
			})
			values := f.checkpointDocuments(recordCount)
			f.takeOver()
			f.advance(5 * time.Second)
			for index := range recordCount {
				query := newGet("alice", fmt.Sprintf("%07d", index))
				if index%10 >= 8 {
					query.Kind, query.Limit, query.Reverse = record.QueryRecords, 20, index%10 == 8
				}
				page, failure := f.read(query)
				expectCode(t, failure, record.CodeOK)
				for _, next := range page.Rows {
					number, err := strconv.Atoi(string(next.Key))
					if err != nil || !bytes.Equal(next.Value, values[number]) {
						t.Fatalf("the value of %s is %q, expected %q", next.Key, next.Value, values[number])
					}
				}
			}
		}
	}
}

// storeWrongHeads acts as an earlier release: alice's head is out of order, with a deleted and a stale record.
func (f *fixture) storeWrongHeads(isFinished bool) {
	builder := table.NewBuilder(table.ID{Epoch: f.epoch, Number: 1000}, 4096, 0)
	builder.Add(&row.Row{Key: row.Key{Account: []byte("aaron")}, Revision: f.log[0].Position()})
	builder.Add(&row.Row{Key: row.Key{Account: []byte("alice")}, Revision: f.log[len(f.log)-1].Position()})
	for _, name := range []string{"0000098", "0000099", "0000098"} {
		key := row.Key{Account: []byte("alice"), Collection: []byte("posts"), Name: []byte(name)}
		builder.Add(&row.Row{Key: key, Revision: f.log[1].Position(), Value: []byte("stale")})
	}
	info, object := builder.Finish()
	f.replaceObject(info.ID.ObjectKey(), object)
	m := f.loadManifest()
	if run, index := (manifest.Run{info}), m.Checkpoint.Position.Index; isFinished {
		m.Heads, m.HeadsIndex = run, index
	} else {
		m.NextHeads = manifest.NextHeads{Index: index, NextKey: row.Key{Account: []byte("bob")}, Run: run}
	}
	m.Sequence++
	f.replaceObject(manifest.GetObjectKey(0), m.Encode())
}

func newFixtureBeforeHeads(t *testing.T) *fixture {
	f := newFixture(t, 1, storage.Config{TableBytes: 1 << 20})
	f.fill("aaron", 0, 1)
	f.fill("alice", 0, 100)
	f.fill("bob", 0, 1000)
	f.write("alice", record.Operation{Collection: []byte("posts"), Key: []byte("0000099"), Delete: true})
	f.checkpoint()
	return f
}

func (f *fixture) expectAliceMatchesLog() {
	f.tb.Helper()
	state := model{}
	for _, entry := range f.log {
		if entry.Kind() == record.EntryWrite && string(entry.Write().Account) == "alice" {
			state = state.apply(entry)
		}
	}
	for _, query := range []record.Query{
		newGet("alice", "0000099"), newGet("alice", "0000098"), newGet("alice", "0000097"), newReverseList(10),
		{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1000},
	} {
		query.Limit = max(query.Limit, 1)
		if actual := describeResult(f.read(query)); actual != state.answer(query) {
			f.tb.Fatalf("query kind %d of key %q returned %.80s, expected %.80s",
				query.Kind, query.Key, actual, state.answer(query))
		}
	}
}

func TestWrongHeadsOfEarlierReleaseAreIgnoredAndRemoved(t *testing.T) {
	for _, variant := range []struct{ isFinished, erasesFirst bool }{
		{true, false}, {true, true}, {false, false}, {false, true},
	} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			f := newFixtureBeforeHeads(t)
			var deletion record.Position
			if variant.erasesFirst {
				deletion = f.write("aaron")
				f.fill("alice", 0, 1)
				f.checkpoint()
			}
			f.owner.isDead = true
			f.storeWrongHeads(variant.isFinished)
			f.takeOver()
			f.markDurable()
			for deadline := f.now + 5*time.Second; f.now < deadline; f.advance(tickInterval) {
				f.expectAliceMatchesLog()
			}
			f.advance(2 * time.Minute)
			m, report := f.loadManifest(), f.verify()
			if m.HasHeads() || len(report.Problems)+report.OrphanCount > 0 || f.hasStoredBytes([]byte("stale")) {
				t.Errorf("HasHeads is %t and the report is %+v, expected no trace of the heads", m.HasHeads(), report)
			}
			if m.ErasedIndex < deletion.Index {
				t.Errorf("ErasedIndex is %d, expected at least %d", m.ErasedIndex, deletion.Index)
			}
		})
	}
}
