package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func (f *fixture) waitUntilStreamsAreTrimmed(store bucket.Store) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		objects, err := store.List(f.t.Context(), logstream.KeyPrefix)
		for _, object := range objects {
			if _, _, isSlot := logstream.ParseSlotKey(object.Key); isSlot {
				return fmt.Errorf("the bucket still has %s", object.Key)
			}
		}
		return err
	})
}

func TestLostManifestStopsOnlyItsShardUntilRestored(t *testing.T) {
	const shardCount = 8
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: shardCount, NodeArguments: []string{"--checkpoint-age=1s"},
	})
	ctx := clustertest.NewContext(t)
	store := servertest.OpenStore(t, s3store.Config{URL: devcluster.DefaultBucketURL, Endpoint: f.Bucket.URL})
	getShard := func(account string) record.ShardID {
		return record.SelectShard(record.HashAccount([]byte(account)), shardCount)
	}
	runVerify := func(arguments ...string) commandResult {
		return f.runCommand("", append([]string{
			"verify", "--bucket", devcluster.DefaultBucketURL, "--bucket-endpoint", f.Bucket.URL,
		}, arguments...)...)
	}
	_, err := f.client.Put(ctx, "alice", "posts", "1", []byte("saved"))
	requireSuccess(t, err)
	f.waitUntilFlushed(1)
	f.waitUntilStreamsAreTrimmed(store)
	for index, node := range f.Nodes {
		f.signalNode(node.ID, syscall.SIGTERM)
		requireSuccess(t, f.WaitForExit(ctx, index))
	}
	key := manifest.GetObjectKey(getShard("alice"))
	original, getErr := store.Get(ctx, key, bucket.Range{})
	tables, listErr := store.List(ctx, table.GetKeyPrefix(getShard("alice")))
	requireSuccess(t, errors.Join(getErr, listErr,
		store.Delete(ctx, []string{key}), f.Restart(0), f.Restart(1), f.Restart(2)))

	clustertest.WaitUntil(t, func() error {
		report, err := f.client.GetStatus(ctx)
		if !slices.ContainsFunc(report.Failures,
			func(failure status.NodeFailure) bool { return failure.Object == key }) {
			return errors.Join(err, fmt.Errorf("the failures %+v do not name %s", report.Failures, key))
		}
		return nil
	})
	_, getErr = f.client.Get(ctx, "alice", "posts", "1")
	_, putErr := f.client.Put(ctx, "alice", "posts", "2", nil)
	if !errors.Is(getErr, client.ErrDataCorrupt) || !errors.Is(putErr, client.ErrDataCorrupt) {
		t.Errorf("Get returned %v and Put %v, expected data_corrupt", getErr, putErr)
	}
	_, err = f.client.Put(ctx, "bob", "posts", "1", nil)
	requireSuccess(t, err)
	runVerify().expectFailure("missing or damaged objects: 1")
	runVerify("--shard", fmt.Sprint(getShard("alice"))).expectFailure("missing or damaged objects: 1")
	runVerify("--shard", fmt.Sprint(getShard("bob"))).expectSuccess()
	runVerify("--shard", fmt.Sprint(shardCount)).expectFailure("expected 0 to 7")
	if kept, err := store.List(ctx, table.GetKeyPrefix(getShard("alice"))); err != nil || !slices.Equal(kept, tables) {
		t.Errorf("the shard has the tables %v (%v), expected %v", kept, err, tables)
	}

	_, err = store.Put(ctx, key, original.Data, "")
	requireSuccess(t, err)
	f.waitUntilReady()
	f.runCommand("", "get", "alice", "posts", "1").expectOutput("saved")
	runVerify().expectSuccess()
	f.checkNoLossReport()
}

func TestRebuildKeepsAllThatDamagedClusterCanRead(t *testing.T) {
	const backupURL, damagedAccount = "s3://qshard/backup", "\ufeffalice"
	config := backupSourceConfig
	config.NodeArguments = []string{"--checkpoint-age=1s"}
	old := startFixture(t, config)
	ctx, store := clustertest.NewContext(t), old.openStore(devcluster.DefaultBucketURL)
	input := formatImportLine(damagedAccount, "1", "a") +
		formatImportLine("bob", "1", "b") + formatImportLine("bob", "2", "c")
	old.runCommand(input+formatImportLine("carol", "1", "d"), "import", "-").expectSuccess()
	// These accounts exist without records. Only the backup has the first, and only the old cluster the second.
	shard := record.SelectShard(record.HashAccount([]byte(damagedAccount)), config.ShardCount)
	findName := func(name string, isDamaged bool) string {
		for (record.SelectShard(record.HashAccount([]byte(name)), config.ShardCount) == shard) != isDamaged {
			name += "x"
		}
		return name
	}
	emptyAccounts := []string{findName("empty", true), findName(`empty "\&`, false)}
	recreated, unchanged, lost := findName("recreated", false), findName("unchanged", false), findName("lost", true)
	old.runCommand(formatImportLine(recreated, "old", "h")+formatImportLine(unchanged, "1", "i"), "import", "-").
		expectSuccess()
	old.runCommand("", "delete", emptyAccounts[0], "c", "1").expectSuccess()
	old.waitForFlush()
	old.waitUntilStreamsAreTrimmed(store)
	old.runCommand("", "backup", "--bucket", devcluster.DefaultBucketURL, "--bucket-endpoint", old.Bucket.URL,
		"--to", backupURL).expectSuccess()
	old.runCommand("", "restore", "--from", backupURL, "--from-endpoint", old.Bucket.URL,
		"--to", restoredURL).expectSuccess()
	old.runCommand("", "delete-account", recreated).expectSuccess()
	old.runCommand(formatImportLine(recreated, "new", "f")+formatImportLine(lost, "1", "g"), "import", "-").
		expectSuccess()
	old.runCommand("", "delete-account", "carol").expectSuccess()
	old.runCommand("", "delete", emptyAccounts[1], "c", "1").expectSuccess()
	old.runCommand(formatImportLine("dave", "1", "e"), "import", "-").expectSuccess()
	old.runCommand("", "delete", "bob", "c", "1").expectSuccess()
	for index, node := range old.Nodes {
		old.signalNode(node.ID, syscall.SIGTERM)
		requireSuccess(t, old.WaitForExit(ctx, index))
	}
	old.refusals.BeginFault() // The shard's reads fail until the end of the test.
	requireSuccess(t, store.Delete(ctx, []string{manifest.GetObjectKey(shard)}))
	for index := range old.Nodes {
		requireSuccess(t, old.Restart(index))
	}
	clustertest.WaitUntil(t, func() error {
		report, err := old.client.GetStatus(ctx)
		if len(report.Failures) == 0 {
			return errors.Join(err, errors.New("status names no damage"))
		}
		return nil
	})

	rebuilt, backupTime := old.startRestored(restoredURL), time.Now()
	runRebuild := func(source, destination *fixture) commandResult {
		return destination.runCommand("", "rebuild", "--from", source.GetEndpoints()[0])
	}
	empty := newFixture(t, clustertest.Start(t, devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 1}))
	empty.waitUntilHealthy()
	runRebuild(old, empty).expectFailure("would reuse revisions")
	empty.expectValues("bob", nil)
	runRebuild(old, old).expectFailure("would reuse revisions")
	runRebuild(rebuilt, old).expectFailure("would reuse revisions")
	foreign := findName("foreign", false)
	rebuilt.runCommand("", "put", foreign, "c", "1", "x").expectSuccess()
	runRebuild(old, rebuilt).expectFailure("no other writers")
	rebuilt.expectValues("carol", map[string]string{"1": "d"})
	rebuilt.runCommand("", "delete-account", foreign).expectSuccess()

	runRebuild(old, rebuilt).expectSuccess()
	result := runRebuild(old, rebuilt)
	result.expectSuccess()
	if !strings.Contains(result.errorOutput, `alice" keeps its state in the backup`) {
		t.Errorf("the standard error is %q, which does not name the damaged account", result.errorOutput)
	}
	if expected := "created since the backup may be lost"; !strings.Contains(result.errorOutput, expected) {
		t.Errorf("the standard error is %q, expected %q", result.errorOutput, expected)
	}
	rebuilt.expectValues(damagedAccount, map[string]string{"1": "a"})
	rebuilt.expectValues("bob", map[string]string{"2": "c"})
	rebuilt.expectValues("carol", map[string]string{})
	rebuilt.expectValues("dave", map[string]string{"1": "e"})
	names := strings.Split(strings.Trim(rebuilt.runCommand("", "accounts").expectSuccess(), "\n"), "\n")
	expectedNames := slices.Concat(emptyAccounts, []string{damagedAccount, "bob", "dave", recreated, unchanged})
	slices.Sort(names)
	slices.Sort(expectedNames)
	if !slices.Equal(names, expectedNames) {
		t.Errorf("the accounts are %q, expected %q", names, expectedNames)
	}
	rebuilt.expectValues(recreated, map[string]string{"new": "f"})
	// The gap would hide whether the copy still has the account's earlier records.
	rebuilt.runCommand("", "settings", "history-gap=").expectSuccess()
	clustertest.WaitUntil(t, func() error {
		result = rebuilt.runCommand("", "export", "--at", backupTime.Format(time.RFC3339Nano), recreated)
		if strings.Contains(result.errorOutput, "a rebuild has not copied") {
			return errors.New(result.errorOutput)
		}
		return nil
	})
	result.expectFailure("not_found")
	for _, account := range []string{"bob", "dave", recreated, unchanged} {
		oldRevision, oldErr := old.client.GetAccountRevision(ctx, account)
		revision, err := rebuilt.client.GetAccountRevision(ctx, account)
		isKept := revision == oldRevision
		if errors.Join(oldErr, err) != nil || revision < oldRevision || isKept != (account == unchanged) {
			t.Errorf("%s had revision %s (%v), and has %s (%v)", account, oldRevision, oldErr, revision, err)
		}
	}
}
