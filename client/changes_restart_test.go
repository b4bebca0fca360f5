package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestRestartTimeAdvancesOnlyOnceAllShardsHaveCaughtUp(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		expectRestartTime := func(cursor string, expected time.Time) {
			t.Helper()
			if actual := change.PeekCursor(cursor).GetRestartTime(); actual.Sub(expected).Abs() > time.Second {
				t.Errorf("the restart time is %v, expected %v", actual, expected)
			}
		}
		since := time.Unix(1, 0)
		cluster.Nodes[1].SetPaused(true)
		c.drain([...]uint64{scriptedLogLength, 0}, 1)
		expectRestartTime(c.cursor, since)

		cluster.Nodes[2].SetHandler(serveChanges)
		cluster.Announce(cluster.AssignShards(0, 2))
		for c.counts[1] == 0 {
			_, err := c.readPage(1, time.Second)
			expectError(t, err)
		}
		expectRestartTime(c.cursor, since)

		page, err := c.readPage(2*scriptedLogLength, 0)
		expectError(t, err)
		expectRestartTime(page.Cursor, time.Now().Add(-time.Minute))
		partial, err := page.GetCursorAfter(len(page.Changes) - 1)
		expectError(t, err)
		expectRestartTime(partial, since)
	})
}
