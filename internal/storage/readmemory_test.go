package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestExportsCountSharedMemtableOnce(t *testing.T) {
	const accountCount = 20
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 16 << 20, IdleDelay: time.Hour})
	for index := range accountCount {
		f.write(fmt.Sprint("user", index), newPut("1", make([]byte, 50_000)), newPut("2", nil))
	}
	var queries []record.Query
	for index := range accountCount {
		query := record.Query{Kind: record.QueryExport, Account: fmt.Append(nil, "user", index), Limit: 1}
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		query.Collection, query.Key, query.Snapshot = page.Rows[0].Collection, page.Rows[0].Key, page.Snapshot
		queries = append(queries, query)
		f.write(string(query.Account), newPut("3", nil))
	}
	f.checkpoint()
	f.advance(time.Second)
	if usedBytes := f.owner.engine.GetStats().MemtableBytes; usedBytes < 1_000_000 || usedBytes > 2_000_000 {
		t.Errorf("MemtableBytes is %d, expected one memtable of 1 to 2 MB", usedBytes)
	}
	for _, query := range queries {
		_, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
	}
	f.advance(10 * time.Second)
	if usedBytes := f.owner.engine.GetStats().MemtableBytes; usedBytes >= 1_000_000 {
		t.Errorf("MemtableBytes is %d after the last export has ended", usedBytes)
	}
}
