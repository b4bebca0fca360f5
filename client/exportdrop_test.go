package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// The gateway makes these calls when a stalled export yields its slot to a waiting one.
func TestSnapshotOutlastsWriteAfterItsLastPageIsDropped(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c, ctx := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()}), clustertest.NewContext(t)
	// The owner keeps no snapshot of the small page, and must keep that of the large one.
	for account, valueBytes := range map[string]int{"small": 0, "large": 100_000} {
		putRecord := func(key string) {
			_, err := c.Put(ctx, account, "posts", key, make([]byte, valueBytes))
			expectError(t, err)
		}
		putRecord("1")
		putRecord("2")
		snapshot, err := c.OpenSnapshot(ctx, account, time.Time{})
		expectError(t, err)
		keys := ""
		for index := range 5 {
			snapshot.Records(ctx)(func(stored client.Record, err error) bool {
				expectError(t, err)
				keys += stored.Key
				return false
			})
			if index%2 == 0 && index < 4 {
				snapshot.UnreadRecord()
			}
			snapshot.DropPages()
			putRecord("3")
		}
		snapshot.Close()
		if keys != "1122" {
			t.Errorf("the export of %s has the keys %q, expected 1 and 2 twice", account, keys)
		}
	}
}
