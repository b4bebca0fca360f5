package e2e

import (
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// An old root is harmless while the numbered objects lead from it to the newest version.
func TestVerifyFailsOnAnOldMapExactlyIfNodesRefuseIt(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	store, ctx := f.openStoreAt(f.Bucket.URL), clustertest.NewContext(t)
	f.stopAllNodes()
	old := f.loadMap()
	f.restartAllNodesWith()
	_, err := f.client.Put(ctx, "account", "posts", "later", nil)
	requireSuccess(t, err)
	f.stopAllNodes()
	objects, removedKeys := downloadObjects(t, store), []string{clustermap.Key}
	for key := range objects {
		if _, version, isNumbered := clustermap.ParseNumberedKey(key); isNumbered && version > old.Version {
			removedKeys = append(removedKeys, key)
		}
	}
	requireSuccess(t, store.Delete(ctx, removedKeys))
	objectSet{clustermap.Key: old.Encoded}.uploadMissing(t, store)
	verify := []string{"verify", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL}
	f.runCommand("", verify...).expectFailure("missing or damaged")
	f.runFirstNode("--ignore-last-map").expectFailure("data_corrupt")

	objects.uploadMissing(t, store)
	f.runCommand("", verify...).expectSuccess()
	f.restartAllNodesWith()
	_, err = f.client.Get(ctx, "account", "posts", "later")
	requireSuccess(t, err)
}
