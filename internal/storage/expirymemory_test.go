package storage_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// Each read collects the keys of the expired records, and keeps them while their deletes wait for the bucket.
func TestReadsOfExpiringRecordsHaveBoundedMemory(t *testing.T) {
	const recordCount, readCount, limitBytes = 1500, 100, 16 << 20
	account := bytes.Repeat([]byte("a"), record.MaxAccountBytes)
	collection := bytes.Repeat([]byte("c"), record.MaxCollectionBytes)
	list := record.Query{Kind: record.QueryRecords, Account: account, Collection: collection, Limit: 1}
	revision := record.Query{Kind: record.QueryAccount, Account: account}
	for name, query := range map[string]record.Query{"list": list, "revision": revision} {
		t.Run(name, func(t *testing.T) {
			config := storage.Config{MaxReadBytes: limitBytes, IdleDelay: time.Hour}
			l := &expiryLog{fixture: newFixture(t, 1, config), isSweepBlocked: true}
			l.shard.SetExpiryLog(l)
			var puts []record.Operation
			for index := range recordCount {
				puts = append(puts, record.Operation{
					Collection: collection, Key: fmt.Appendf(nil, "%0*d", record.MaxKeyBytes, index),
					ExpiresAtMs: l.getWallTimeMs() + time.Minute.Milliseconds(),
				})
			}
			l.writeResolved(account, puts)
			l.checkpoint()
			l.advance(time.Minute)
			startBytes, peakBytes, doneCount := measureLiveBytes(), int64(0), 0
			for range readCount {
				// A read may be refused, since all need the bucket.
				startRead(t, l.shard, query, func(record.Page, *record.Error) { doneCount++ })
			}
			for doneCount < readCount {
				l.advance(20 * time.Millisecond)
				peakBytes = max(peakBytes, measureLiveBytes()-startBytes)
			}
			if peakBytes > 2*limitBytes {
				t.Errorf("the reads held %d bytes, expected at most %d", peakBytes, 2*limitBytes)
			}
			if page, failure := l.read(list); failure != nil || len(page.Rows) > 0 || l.deleteCount != recordCount {
				t.Errorf("the list returned %d rows and %v after %d deletes, expected none after %d",
					len(page.Rows), failure, l.deleteCount, recordCount)
			}
		})
	}
}
