package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/task"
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

func (f *fixture) loadMap() clustermap.Stored {
	client := bucket.Client{Store: f.openStoreAt(f.Bucket.URL), Runtime: task.Goroutines{}}
	stored, err := clustermap.Load(clustertest.NewContext(f.t), client)
	requireSuccess(f.t, err)
	return stored
}

// restoreBackup restores a new backup of sourceURL to destinationURL.
func (f *fixture) restoreBackup(sourceURL, destinationURL string, restoreArguments ...string) {
	backupURL := destinationURL + "-backup"
	f.runCommand("", "backup", "--bucket", sourceURL, "--bucket-endpoint", f.Bucket.URL, "--to", backupURL).
		expectSuccess()
	f.runCommand("", append([]string{
		"restore", "--from", backupURL, "--from-endpoint", f.Bucket.URL, "--to", destinationURL,
	}, restoreArguments...)...).expectSuccess()
}

func TestNodeRefusesRestoredClusterThatItHasLeft(t *testing.T) {
	const firstURL, secondURL = "s3://qshard/first", "s3://qshard/second"
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	f.stopAllNodes()
	for _, url := range []string{firstURL, secondURL} {
		f.restoreBackup(f.Bucket.Location, url)
		f.restartAllNodesWith("--bucket", url)
		f.stopAllNodes()
	}
	f.runFirstNode("--bucket", firstURL).expectFailure("which this node has left")
}

func TestNodeThatRestoredClusterRejectsStartsOnItsOwn(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	f.stopAllNodes()
	f.restoreBackup(f.Bucket.Location, restoredURL)
	// The staging copy runs with the same node IDs, and disks of its own.
	original := slices.Clone(f.Nodes[0].Argv)
	f.restartAllNodesWith("--bucket", restoredURL, "--cache-dir", "none")
	original = append(original, "--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0")
	runToEnd(t, newCommand(t, slices.Concat(original, []string{"--bucket", restoredURL})...)).
		expectFailure("in use by a live process")
	f.stopAllNodes()
	for index := range f.Nodes {
		f.Nodes[index].Argv = f.Nodes[index].Argv[:len(f.Nodes[index].Argv)-4]
	}
	f.restartAllNodesWith()
}

func TestNodeRefusesRollbackThatNodeWithoutRecordHasContinued(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	store, ctx := f.openStoreAt(f.Bucket.URL), clustertest.NewContext(t)
	_, err := f.client.Put(ctx, "account", "posts", "earlier", nil)
	requireSuccess(t, err)
	f.stopAllNodes()
	// The bucket goes back to the version before the first node's record.
	newest, recordedVersion := f.loadMap(), f.readLastMap(0).Version
	previous := newest.Clone()
	var keys []string
	for previous.Version = recordedVersion; previous.Version <= newest.Version; previous.Version++ {
		keys = append(keys, clustermap.GetNumberedKey(previous))
	}
	previous.Version = recordedVersion - 1
	object, err := store.Get(ctx, clustermap.GetNumberedKey(previous), bucket.Range{})
	requireSuccess(t, err)
	requireSuccess(t, store.Delete(ctx, append(keys, clustermap.Key)))
	objectSet{clustermap.Key: object.Data}.uploadMissing(t, store)

	f.Nodes[1].Argv = append(f.Nodes[1].Argv, "--cache-dir", "none")
	requireSuccess(t, f.Restart(1))
	clustertest.WaitUntil(t, func() error {
		if version := f.loadMap().Version; version < recordedVersion {
			return fmt.Errorf("the map has version %d, expected %d", version, recordedVersion)
		}
		return nil
	})
	f.runFirstNode().expectFailure("another history")
}

func (f *fixture) readLastMap(index int) (last clustermap.LastMap) {
	data, err := os.ReadFile(filepath.Join(f.Nodes[index].CacheDirectory, clustermap.LastMapFileName))
	requireSuccess(f.t, err)
	requireSuccess(f.t, json.Unmarshal(data, &last))
	return last
}

func TestStartOnMissingRootNamesNewestMap(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	f.stopAllNodes()
	newest, store := f.loadMap(), f.openStoreAt(f.Bucket.URL)
	requireSuccess(t, store.Delete(clustertest.NewContext(t), []string{clustermap.Key}))
	f.runFirstNode().expectFailure("it is missing, but the bucket holds " + clustermap.GetNumberedKey(newest.Map))
	objectSet{clustermap.Key: newest.Encoded}.uploadMissing(t, store)
	f.restartAllNodesWith()
}

func TestCleanStopStoresNewestMapTwice(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	defer f.refusals.BeginFault()()
	for range 3 {
		f.stopAllNodes()
		newest := f.loadMap()
		root, err := f.openStoreAt(f.Bucket.URL).Get(clustertest.NewContext(t), clustermap.Key, bucket.Range{})
		if err != nil || !bytes.Equal(root.Data, newest.Encoded) {
			t.Fatalf("the root lacks the newest version, %d; the error is %v", newest.Version, err)
		}
		f.restartAllNodesWith()
	}
}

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
