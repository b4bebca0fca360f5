package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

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
