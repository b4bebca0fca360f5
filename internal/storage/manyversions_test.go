package storage_test

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestPastExportReportsProgressThroughManyVersions(t *testing.T) {
	const keyCount, versionCount = 1000, 300
	f, query := newDifferenceFixture(t, keyCount, []byte("good"))
	operations := make([]record.Operation, keyCount)
	for index := range operations {
		operations[index] = newPut(fmt.Sprintf("%05d", index), nil)
	}
	for range versionCount {
		f.write("alice", operations...)
	}
	f.checkpoint()
	query.Kind = record.QueryExport
	if page, failure := f.readPastPage(new(query)); !page.HasMore {
		t.Errorf("the first page has %d rows and the failure %v, expected it to end early", len(page.Rows), failure)
	}
	rows, failure := f.readPast(query)
	if len(rows) != keyCount {
		t.Fatalf("got %d rows and the failure %v, expected %d", len(rows), failure, keyCount)
	}
	for index, row := range rows {
		if string(row.Key) != fmt.Sprintf("%05d", index) || string(row.Value) != "good" {
			t.Fatalf("row %d is %s=%s", index, row.Key, row.Value)
		}
	}
}

func TestPastReadSkipsLaterVersionsOfOneKey(t *testing.T) {
	var allocatedBytes [2]uint64
	for index, versionCount := range []int{10_000, 100_000} {
		f, query := newDifferenceFixture(t, 1, []byte("good"))
		for range versionCount {
			f.putFirstKeys(1, nil)
		}
		f.checkpoint()
		allocatedBytes[index] = measureAllocation(func() {
			_, failure := f.readPast(query)
			expectCode(t, failure, record.CodeOK)
		})
	}
	var err error
	if allocatedBytes[1] > 2*allocatedBytes[0] {
		err = fmt.Errorf("the work grows with the versions: %v bytes", allocatedBytes)
	}
	knownbug.ExpectFailure(t, "many-versions-time-out-past-read", "grows with the versions", err)
}
