package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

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
