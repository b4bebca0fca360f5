package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// The gateway makes these calls when a stalled export yields its slot to a waiting one.
func TestSnapshotOutlastsWriteAfterItsLastPageIsDropped(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c, ctx := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()}), clustertest.NewContext(t)
	putRecord := func(key string) {
		_, err := c.Put(ctx, "alice", "posts", key, nil)
		expectError(t, err)
	}
	putRecord("1")
	putRecord("2")
	snapshot, err := c.OpenSnapshot(ctx, "alice", time.Time{})
	expectError(t, err)
	defer snapshot.Close()
	snapshot.Records(ctx)(func(_ client.Record, err error) bool {
		expectError(t, err)
		return false
	})
	snapshot.DropPages()
	putRecord("3")
	for _, recordErr := range snapshot.Records(ctx) {
		err = errors.Join(err, recordErr)
	}
	knownbug.ExpectFailure(t, "stalled-export-loses-snapshot", "no longer holds the snapshot", err)
}
