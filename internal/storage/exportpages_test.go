package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestLastPageOfExportCanBeReadAgainUntilRelease(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.fill("alice", 0, 2)
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1}
	first, _ := f.read(query)
	query.Collection, query.Key, query.Snapshot = first.Rows[0].Collection, first.Rows[0].Key, first.Snapshot
	for index := range 2 {
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		if page.HasMore || page.Revision != first.Revision {
			t.Errorf("the last page is %+v, expected revision %v and no more", page, first.Revision)
		}
		f.fill("alice", 2+index, 1)
		f.advance(40 * time.Second)
	}
	_, _ = f.read(record.Query{Kind: record.QueryRelease, Account: query.Account, Snapshot: query.Snapshot})
	_, failure := f.read(query)
	expectCode(t, failure, record.CodeRequestExpired)
}

// Clients of earlier releases do not release a finished export.
func TestFinishedExportsEvictNoRunningOne(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.fill("alice", 0, 2)
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1}
	first, _ := f.read(query)
	query.Collection, query.Key, query.Snapshot = first.Rows[0].Collection, first.Rows[0].Key, first.Snapshot
	for index := range 300 {
		account := fmt.Sprint("user", index)
		f.write(account, newPut("1", make([]byte, 40_000)))
		_, _ = f.read(record.Query{Kind: record.QueryExport, Account: []byte(account), Limit: 1})
	}
	_, failure := f.read(query)
	expectCode(t, failure, record.CodeOK)
}

func TestPastExportOfEmptyAccountIsUnchangedByLaterWrite(t *testing.T) {
	const retention = time.Minute
	// After the longer delay, merges have dropped the record and its tombstone.
	for _, delay := range []time.Duration{time.Second, time.Hour} {
		f := newFixture(t, 1, storage.Config{HistoryRetention: retention})
		f.write("alice", newPut("1", make([]byte, 10_000)))
		deletion := newPut("1", nil)
		deletion.Delete = true
		f.write("alice", deletion)
		f.checkpoint()
		f.advance(delay)
		query := record.Query{
			Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: f.getWallTimeMs() * 1000,
		}
		_, before := f.readPast(query)
		f.advance(time.Second)
		f.write("alice", newPut("2", nil))
		_, after := f.readPast(query)
		if before == nil || after == nil || before.Code != record.CodeNotFound || after.Code != record.CodeNotFound {
			t.Errorf("after %v the exports gave the failures %v and %v, expected not_found twice", delay, before, after)
		}
	}
}
