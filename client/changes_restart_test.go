package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestRestartTimeAdvancesOnlyOnceAllShardsHaveCaughtUp(t *testing.T) {
	checkRestartTimes(t, wire.MinorVersion, true)
}

// Such a node reports that a consumer has caught up however old its unflushed writes are.
func TestRestartTimeDoesNotAdvanceWithNodeOfPreviousRelease(t *testing.T) {
	checkRestartTimes(t, wire.OverdueWritesMinorVersion-1, false)
}

func checkRestartTimes(t *testing.T, lastNodeVersion int, expectsAdvance bool) {
	versions := []int{wire.MinorVersion, wire.MinorVersion, lastNodeVersion}
	runScriptedWith(t, versions, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, api *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		cluster.Nodes[0].SetHandler(serveChanges)
		c := &consumer{t: t, client: api}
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
		if expectsAdvance {
			expectRestartTime(page.Cursor, time.Now().Add(-time.Minute))
		} else {
			expectRestartTime(page.Cursor, since)
		}
		partial, err := page.GetCursorAfter(len(page.Changes) - 1)
		expectError(t, err)
		expectRestartTime(partial, since)
	})
}
