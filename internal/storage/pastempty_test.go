package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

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
