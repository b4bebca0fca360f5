package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestUpgradedHistoryOutlivesOwnerWithoutManifest(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	untimed := f.newWrite("alice", newPut("1", nil)).Encoded
	f.log = []record.Entry{record.NewEntry(record.Position{Epoch: 1, Index: 1}, record.EntryWrite, untimed)}
	f.takeOver()
	f.appendEntry(record.EntryWrite, f.newWrite("alice", newPut("2", nil)).Encoded)
	f.owner.isDead = true
	f.advance(time.Second)
	f.takeOver()
	f.advance(time.Second)
	var err error
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: f.log[2].TimeUs()}
	if _, failure := f.readPast(query); failure != nil {
		err = failure
	}
	knownbug.ExpectFailure(t, "restart-drops-upgraded-history", "cursor_expired", err)
}
