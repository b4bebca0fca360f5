package e2e

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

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
