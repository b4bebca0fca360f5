package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got %v, expected an error with %q", err, expected)
	}
}

func newClient(store bucket.Store) bucket.Client {
	return bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 1}
}

func getObject(t *testing.T, store bucket.Store, key string) []byte {
	t.Helper()
	object, err := store.Get(t.Context(), key, bucket.Range{})
	requireSuccess(t, err)
	return object.Data
}

func replaceObject(t *testing.T, store bucket.Store, key string, data []byte) {
	t.Helper()
	object, _ := store.Get(t.Context(), key, bucket.Range{})
	_, err := store.Put(t.Context(), key, data, object.ETag)
	requireSuccess(t, err)
}

// shardContent describes a shard with one table, unless tableNumber is 0, and then one log entry.
type shardContent struct {
	tableNumber          uint64
	tableValue, logValue string
}

// findAccount returns an account of shard.
func findAccount(shard record.ShardID, shardCount int) []byte {
	for index := 0; ; index++ {
		account := fmt.Append(nil, "account-", index)
		if record.SelectShard(record.HashAccount(account), shardCount) == shard {
			return account
		}
	}
}

// newStoppedCluster returns the bucket of a cluster with the ID "a" after a clean stop.
func newStoppedCluster(t *testing.T, shards ...shardContent) bucket.Store {
	store, stream := memstore.New(), logstream.Plan{ID: 3}
	m := &clustermap.Map{
		ClusterID: "a", Version: 1, ClusterVersion: clusterversion.Newest,
		Members: []clustermap.Member{{Identity: clustermap.Identity{Incarnation: stream.ID, ID: "n1"}}},
	}
	m.IndexMembers()
	for index, content := range shards {
		shard, fragment := record.ShardID(index), record.Fragment{}
		m.Shards = append(m.Shards, clustermap.Shard{
			Configs: []clustermap.Config{{Epoch: 1, Replicas: [3]clustermap.Incarnation{stream.ID}, IsActive: true}},
		})
		if content.tableNumber > 0 {
			fragment.Previous = record.Position{Epoch: 1, Index: 2 * content.tableNumber}
			builder := table.NewBuilder(table.ID{Shard: shard, Epoch: 1, Number: content.tableNumber}, 4096, 0)
			next := row.Row{Key: row.Key{Account: findAccount(shard, len(shards))}, Revision: fragment.Previous}
			builder.Add(&next)
			next.Collection, next.Name, next.Value = []byte("posts"), []byte("1"), []byte(content.tableValue)
			builder.Add(&next)
			info, data := builder.Finish()
			replaceObject(t, store, info.ID.ObjectKey(), data)
			replaceObject(t, store, manifest.GetObjectKey(shard), (&manifest.Manifest{
				ClusterID: m.ClusterID, Shard: shard, Epoch: 1, Sequence: content.tableNumber,
				Checkpoint: record.Checkpoint{Position: fragment.Previous}, Runs: []manifest.Run{{info}},
			}).Encode())
		}
		end := record.Position{Epoch: 1, Index: fragment.Previous.Index + 1}
		body := fmt.Appendf(nil, "%-28s\x00\x00\x00\x00", content.logValue) // The layout of a rejection.
		fragment.Entries = []record.Entry{record.NewEntry(end, record.EntryRejection, body)}
		stream.AddFragment(shard, end)
		key, _ := stream.DescribeFragment(index)
		replaceObject(t, store, key, stream.EncodeFragment(index, fragment))
	}
	requireSuccess(t, stream.Finish(t.Context(), newClient(store)))
	replaceObject(t, store, clustermap.Key, clustermap.Encode(m))
	return store
}

// addGeneration backs cluster up to destination, and returns that.
func addGeneration(t *testing.T, cluster, destination bucket.Store) bucket.Store {
	t.Helper()
	_, err := NewTransfer(cluster, destination).Backup(t.Context(), 9)
	requireSuccess(t, err)
	return destination
}

func restoreNewest(ctx context.Context, source, destination bucket.Store) error {
	_, err := NewTransfer(source, destination).Restore(ctx, time.Time{})
	return err
}

// describeContent reads and verifies the tables and logs of cluster. The result is independent of its ID.
func describeContent(t *testing.T, cluster bucket.Store) (description string) {
	t.Helper()
	copied := newClient(addGeneration(t, cluster, memstore.New()))
	c, err := loadCatalog(t.Context(), copied)
	requireSuccess(t, err)
	for shard := range record.ShardID(len(c.generations[0].snapshotRuns)) {
		s, err := loadSnapshot(t.Context(), copied, c.clusterID, shard, 1)
		requireSuccess(t, err)
		for info := range s.manifest.AllTables() {
			description += fmt.Sprintln(info.ID.ObjectKey(), info.MetadataChecksum)
		}
		for _, stored := range s.log {
			fragment, err := loadLog(t.Context(), copied, c.clusterID, shard, stored)
			requireSuccess(t, err)
			description += fmt.Sprintf("%s %x\n", stored.getKey(shard), fragment.Entries)
		}
	}
	return description
}

// runWithFakeClock first uses the shared compressors, whose channels must not be created in a bubble.
func runWithFakeClock(t *testing.T, run func(*testing.T)) {
	describeContent(t, newStoppedCluster(t, shardContent{1, "table", "log"}))
	synctest.Test(t, run)
}

// hookedStore calls beforeRequest for each request, and fails it if its context has then ended.
type hookedStore struct {
	bucket.Store
	beforeRequest func(method, key string)
}

func (s hookedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if s.beforeRequest("GET", key); ctx.Err() != nil {
		return bucket.Object{}, ctx.Err()
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (s hookedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if s.beforeRequest("PUT", key); ctx.Err() != nil {
		return "", ctx.Err()
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func (s hookedStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	if s.beforeRequest("LIST", prefix); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s.Store.List(ctx, prefix)
}

func (s hookedStore) Delete(ctx context.Context, keys []string) error {
	if s.beforeRequest("DELETE", keys[0]); ctx.Err() != nil {
		return ctx.Err()
	}
	return s.Store.Delete(ctx, keys)
}
