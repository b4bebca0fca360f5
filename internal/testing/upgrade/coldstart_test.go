package upgrade

import (
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

// A cold start by the current release adds its skipped epochs to a map of version 2.
func TestLongRollingUpgradeIsReversibleAfterColdStart(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	f := startFixture(t, clusterversion.V2)
	for index := range f.Nodes {
		requireSuccess(t, f.Signal(index, syscall.SIGTERM))
	}
	for index := range f.Nodes {
		requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), index))
	}
	for index := range f.Nodes {
		f.Nodes[index].Argv[0] = f.current.binary
		requireSuccess(t, f.Restart(index))
	}
	f.waitUntilReady()
	store := servertest.OpenStore(t, s3store.Config{URL: f.Bucket.Location, Endpoint: f.Bucket.URL})
	object, err := store.Get(t.Context(), clustermap.Key, bucket.Range{})
	requireSuccess(t, err)
	if m, err := clustermap.Decode(object.Data); err != nil || len(m.EpochSkips) == 0 {
		t.Fatalf("got the map %+v and the error %v, expected skipped epochs", m, err)
	}
	defer f.startLoad(f.previous)()
	// The first of these starts on that map, and then applies the controller's deltas.
	controller := f.findController()
	f.replaceNode((controller+1)%len(f.Nodes), syscall.SIGTERM, f.previous)
	f.replaceNode(controller, syscall.SIGTERM, f.previous)
	f.runStep(clusterversion.V2, len(f.Nodes)-2)
}
