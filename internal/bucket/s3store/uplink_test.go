package s3store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

func TestTablesYieldOnlyWhileFlushIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partBytes = 4 * yieldBytes
		var shared uplink
		open := func(priority bucket.Priority) *payloadReader {
			return (&payload{
				data: make([]byte, 10*partBytes), progress: new(progress),
				upload: upload{uplink: &shared, priority: priority},
			}).newReader()
		}
		expectRead := func(reader *payloadReader, expectedBytes int, expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			count, err := reader.Read(make([]byte, partBytes))
			if err != nil || count != expectedBytes || time.Since(start) != expectedDelay {
				t.Errorf("read %d bytes in %v with error %v, expected %d in %v",
					count, time.Since(start), err, expectedBytes, expectedDelay)
			}
		}
		flush, table := open(bucket.PriorityFlush), open(bucket.PriorityCheckpoint)
		expectRead(flush, partBytes, 0)
		expectRead(table, partBytes, 0)
		// A stalled flush does not use the link.
		time.Sleep(2 * lateFlushDelay)
		expectRead(table, partBytes, 0)
		expectRead(flush, partBytes, 0)
		expectRead(table, yieldBytes, yieldInterval)
		expectRead(open(bucket.PriorityFlush), partBytes, 0)
		time.Sleep(yieldDuration)
		expectRead(table, partBytes, 0)
	})
}
