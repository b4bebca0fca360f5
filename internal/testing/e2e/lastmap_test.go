package e2e

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// stopAllNodes stops the nodes cleanly. The caller restarts them.
func (f *fixture) stopAllNodes() {
	for _, node := range f.Nodes {
		f.signalNode(node.ID, syscall.SIGTERM)
	}
	for index := range f.Nodes {
		requireSuccess(f.t, f.WaitForExit(clustertest.NewContext(f.t), index))
	}
}

// restartAllNodesWith adds arguments to this start and all later ones.
func (f *fixture) restartAllNodesWith(arguments ...string) {
	for index := range f.Nodes {
		f.Nodes[index].Argv = append(f.Nodes[index].Argv, arguments...)
		requireSuccess(f.t, f.Restart(index))
	}
	f.waitUntilReady()
}

func (f *fixture) runFirstNode(arguments ...string) commandResult {
	return runToEnd(f.t, newCommand(f.t, slices.Concat(f.Nodes[0].Argv, arguments)...))
}

// rollBackObjects stops the cluster, runs it once more with a write, and then undoes that run under prefix.
func (f *fixture) rollBackObjects(prefix string) {
	store, ctx := f.openStoreAt(f.Bucket.URL), clustertest.NewContext(f.t)
	_, err := f.client.Put(ctx, "account", "posts", "earlier", nil)
	requireSuccess(f.t, err)
	f.stopAllNodes()
	earlier := downloadObjects(f.t, store)
	f.restartAllNodesWith()
	_, err = f.client.Put(ctx, "account", "posts", "later", nil)
	requireSuccess(f.t, err)
	f.stopAllNodes()
	later := downloadObjects(f.t, store)
	for _, objects := range []objectSet{earlier, later} {
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
	}
	requireSuccess(f.t, store.Delete(ctx, slices.Collect(maps.Keys(later))))
	earlier.uploadMissing(f.t, store)
}

func TestNodeRefusesMistypedPrefixAndEarlierCopyUnlessOverridden(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	f.rollBackObjects("")
	f.runFirstNode("--bucket", f.Bucket.Location+"-mistyped").expectFailure("now holds no cluster")
	f.runCommand("", "verify", "--bucket", f.Bucket.Location+"-mistyped", "--bucket-endpoint", f.Bucket.URL).
		expectFailure("no cluster exists")
	refused := f.runFirstNode()
	refused.expectFailure("now holds only version")
	refused.expectFailure("--ignore-last-map")
	f.restartAllNodesWith("--ignore-last-map")
	_, err := newClient(t, []string{f.Nodes[0].Address}).Get(clustertest.NewContext(t), "account", "posts", "earlier")
	requireSuccess(t, err)
}

func TestBackupAndRestoreRepairMapThatLacksFlushedEpochs(t *testing.T) {
	const backupURL = "s3://qshard/backup"
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	f.rollBackObjects(clustermap.Key)
	f.runFirstNode("--cache-dir", "none").expectFailure("or else run 'qshard backup'")
	source := []string{"--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL}
	if result := f.runCommand("", append([]string{"verify"}, source...)...); result.exitCode != 1 {
		t.Errorf("verify gives %+v, expected the exit code 1", result)
	}
	f.runCommand("", append([]string{"backup", "--to", backupURL}, source...)...).expectFailure("it lacks epoch")
	f.runCommand("", "restore", "--from", backupURL, "--from-endpoint", f.Bucket.URL, "--to", restoredURL).
		expectSuccess()

	// The nodes keep their records of the original.
	f.restartAllNodesWith("--bucket", restoredURL)
	f.client = newClient(t, []string{f.Nodes[0].Address})
	_, err := f.client.Get(clustertest.NewContext(t), "account", "posts", "earlier")
	requireSuccess(t, err)
	if reports := f.getStatus().LossReports; len(reports) != 4 {
		t.Errorf("the loss reports are %+v, expected one for each shard", reports)
	}
}
