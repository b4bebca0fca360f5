package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func restoreRebuilt(t *testing.T, copied bucket.Store) (bucket.Store, Result, error) {
	restored := memstore.New()
	transfer := NewTransfer(copied, restored)
	transfer.AllowsSkippedShards = true
	result, err := transfer.Restore(t.Context(), time.Time{})
	return restored, result, err
}

// loseCatalog leaves a copy without a generation.
func loseCatalog(t *testing.T, copied bucket.Store) bucket.Store {
	replaceObject(t, copied, catalogCopyKey, (&catalog{clusterID: "a"}).encode())
	replaceObject(t, copied, catalogKey, []byte("damaged"))
	return copied
}

func hasShardCountWarning(result Result) bool {
	return strings.Contains(fmt.Sprint(result.Warnings), "too few accounts")
}

func TestInterruptedRunIsNotRestoredAsASmallerCluster(t *testing.T) {
	const shardCount = 2 * conclusiveAccountCount
	cluster := newStoppedCluster(t, slices.Repeat([]shardContent{{1, "table", "log"}}, shardCount)...)
	copied := loseCatalog(t, addGeneration(t, cluster, memstore.New()))
	restored, result, err := restoreRebuilt(t, copied)
	if err != nil || hasShardCountWarning(result) {
		t.Fatalf("got %+v, %v; expected a proven shard count", result, err)
	}
	expectRestored(t, cluster, restored)
	// With half of the shards, every account also hashes to its shard of the smaller cluster.
	for shard := record.ShardID(shardCount - 1); shard >= shardCount/2; shard-- {
		requireSuccess(t, copied.Delete(t.Context(), []string{getSnapshotKey(shard, 1)}))
		_, _, err := restoreRebuilt(t, copied)
		expectErrorText(t, err, errUnfinished.Error())
	}
}

func TestAccountsInLogProveShardCount(t *testing.T) {
	for shardCount := 1; shardCount <= 2; shardCount++ {
		var fragment record.Fragment
		for index := range 4 * conclusiveAccountCount {
			header := record.WriteHeader{Account: fmt.Append(nil, "account-", index), DeleteAccount: true}
			if record.SelectShard(record.HashAccount(header.Account), shardCount) == 0 {
				position := record.Position{Epoch: 1, Index: fragment.End().Index + 1}
				fragment.Entries = append(fragment.Entries,
					record.NewEntry(position, record.EntryWrite, record.AppendWriteHeader(nil, &header)))
			}
		}
		copied := loseCatalog(t, memstore.New())
		s := snapshot{manifest: &manifest.Manifest{ClusterID: "a"}, log: []logRange{describeFragment(fragment)}}
		replaceObject(t, copied, s.log[0].getKey(0), encodeLog("a", 0, fragment))
		replaceObject(t, copied, getSnapshotKey(0, 1), s.encode())
		_, result, err := restoreRebuilt(t, copied)
		if shardCount > 1 {
			expectErrorText(t, err, errUnfinished.Error())
		} else if err != nil || hasShardCountWarning(result) {
			t.Errorf("got %+v, %v; expected a proven shard count", result, err)
		}
	}
}

func TestRestoreWarnsOfAnUnprovenShardCount(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{}, shardContent{})
	_, result, err := restoreRebuilt(t, loseCatalog(t, addGeneration(t, cluster, memstore.New())))
	if err != nil || !hasShardCountWarning(result) {
		t.Errorf("got %+v, %v; expected a warning about the shard count", result, err)
	}
}
