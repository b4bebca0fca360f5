package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

const damagedKeyCount = 900

func (f *fixture) putFirstKeys(keyCount int, value string) {
	var operations []record.Operation
	for index := range keyCount {
		operations = append(operations, newPut(fmt.Sprintf("%04d", index), []byte(value)))
	}
	f.write("alice", operations...)
}

// newDifferenceFixture returns a difference of damagedKeyCount keys, whose past values are only in the bucket.
func newDifferenceFixture(t *testing.T) (*fixture, record.Query) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	f.putFirstKeys(damagedKeyCount, "good")
	f.checkpoint()
	f.putFirstKeys(damagedKeyCount, "bad")
	return f, record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), Limit: record.MaxPageLimit, AtUs: f.log[0].TimeUs(),
	}
}

func TestDifferenceFromBucketIsOnePageForOlderClient(t *testing.T) {
	f, query := newDifferenceFixture(t)
	if page, failure := f.readPastPage(&query); len(page.Rows) != damagedKeyCount {
		t.Errorf("the page has %d rows and the failure %v, expected %d", len(page.Rows), failure, damagedKeyCount)
	}
}

func TestDifferenceReportsProgressThroughRestoredKeys(t *testing.T) {
	const restoredCount = 800
	f, query := newDifferenceFixture(t)
	f.putFirstKeys(restoredCount, "good")
	query.KeysOnly = true
	page, failure := f.readPastPage(&query)
	if !page.HasMore || len(page.Rows) != 1 || len(page.Rows[0].Value) > 0 {
		t.Fatalf("the first page has %d rows and the failure %v, expected only a cursor", len(page.Rows), failure)
	}
	f.checkpoint()
	rows, failure := f.readPast(query)
	expectCode(t, failure, record.CodeOK)
	nextIndex := restoredCount
	for _, row := range rows {
		if len(row.Value) == 0 {
			continue
		}
		if string(row.Key) != fmt.Sprintf("%04d", nextIndex) {
			t.Fatalf("the next difference is at key %s, expected %04d", row.Key, nextIndex)
		}
		nextIndex++
	}
	if nextIndex != damagedKeyCount {
		t.Errorf("the differences end before key %d, expected %d", nextIndex, damagedKeyCount)
	}
}
