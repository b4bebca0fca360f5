package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestNewOwnerListsNewestRecordsFromSmallDisk(t *testing.T) {
	const accountCount, runCount, recordCount, tableBytes = 20, 3, 100, 128 << 10
	f := newFixture(t, 1, storage.Config{TableBytes: tableBytes})
	for run := range runCount {
		for account := range accountCount {
			f.fill(fmt.Sprint("account-", account), recordCount*run, recordCount)
		}
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	m, err := manifest.Load(t.Context(), f.getAuditClient(), 0)
	if err != nil || len(m.Heads) == 0 || len(m.Heads) > 4 {
		t.Fatalf("loading the manifest returned %v and %+v, expected heads in 1 to 4 tables", err, m)
	}
	f.config.Cache = newCache(t, cache.Config{DiskLimitBytes: m.ComputeTotals().SizeBytes / 10, FileSystem: new(cachetest.FileSystem)})
	f.takeOver()
	f.advance(2 * time.Second)
	f.bucket.isDown = true
	for account := range accountCount {
		page, failure := f.read(record.Query{Kind: record.QueryRecords, Account: fmt.Append(nil, "account-", account), Collection: []byte("posts"), Limit: 10, Reverse: true})
		if expectCode(t, failure, record.CodeOK); len(page.Rows) != 10 || string(page.Rows[9].Key) != "0000290" || !page.HasMore {
			t.Fatalf("account %d lists %d rows, with HasMore %v", account, len(page.Rows), page.HasMore)
		}
	}
}
