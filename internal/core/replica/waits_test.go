package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// An expired record makes the account's revision need a task.
func TestWritesDoNotRestartPendingReadOfWait(t *testing.T) {
	f := newTimedFixture(t)
	f.requestCount++
	write := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(testTimeMs, f.requestCount), Account: []byte("a"), OperationCount: 1,
		HasComputedOperations: true,
	})
	f.sendWrite(record.AppendOperation(write, &record.Operation{
		Collection: []byte("c"), Key: []byte("session"), ExpiresAtMs: testTimeMs + 1000,
	}))
	f.acknowledge(2)
	f.acknowledge(3)
	f.expectReplies(record.CodeOK)
	f.advance(2 * time.Second)

	previousCount := f.executor.CountTasks()
	query := record.Query{Kind: record.QueryWait, Account: []byte("a"), IfNotRevision: at(1, 1)}
	f.host.HandleRequest(Call{Client: &f.client, ID: 1}, record.AppendQuery(nil, &query))
	f.host.Advance(time.Hour)
	f.expectTaskCount(previousCount + 1)
	for range 5 {
		f.commitPut(1)
	}
	f.expectTaskCount(previousCount + 1)
	for range 3 {
		f.runTasksAfter(0)
	}
	// The reply follows the commit of the record's delete.
	f.expectLogEnd(at(1, 8))
	f.confirm(2)
	f.acknowledge(3)
	f.expectReplies(record.CodeOK)
}
