package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/task"
)

// sequentialRuntime gives the requests of a transfer a fixed order.
type sequentialRuntime struct{ task.Goroutines }

func (r sequentialRuntime) RunParallel(ctx context.Context, count, _ int, run func(context.Context, int) error) error {
	return r.Goroutines.RunParallel(ctx, count, 1, run)
}

// restoreWithPause calls whilePaused before the request to destination that has the index pauseIndex.
func restoreWithPause(
	ctx context.Context, source, destination bucket.Store, pauseIndex int, whilePaused func(),
) (hasPaused bool, err error) {
	transfer := NewTransfer(source, hookedStore{destination, func(string, string) {
		if pauseIndex--; pauseIndex == -1 {
			whilePaused()
		}
	}})
	transfer.runtime = sequentialRuntime{}
	_, err = transfer.Restore(ctx, time.Time{})
	return pauseIndex < 0, err
}

// interruptRestore ends a restore before its PUT of key.
func interruptRestore(t *testing.T, source, destination bucket.Store, key string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := restoreNewest(ctx, source, hookedStore{destination, func(method, requestedKey string) {
		if method == "PUT" && requestedKey == key {
			cancel()
		}
	}}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the interrupted restore returned %v", err)
	}
}

// backupPair has two backups of one cluster, with equal run numbers and start times.
type backupPair struct{ clusters, backups [2]bucket.Store }

func newBackupPair(t *testing.T) (pair backupPair) {
	runWithFakeClock(t, func(t *testing.T) {
		// The shards have a shared table, different tables, and only one manifest.
		for index, shards := range [][]shardContent{
			{{1, "same", "old"}, {1, "old", "old"}, {0, "", "old"}},
			{{1, "same", "new"}, {2, "new", "new"}, {1, "new", "new"}},
		} {
			pair.clusters[index] = newStoppedCluster(t, shards...)
			pair.backups[index] = addGeneration(t, pair.clusters[index], memstore.New())
		}
	})
	return pair
}

func expectRestored(t *testing.T, original, restored bucket.Store) {
	t.Helper()
	if found, expected := describeContent(t, restored), describeContent(t, original); found != expected {
		t.Fatalf("the restored cluster holds\n%sexpected\n%s", found, expected)
	}
	stored, err := clustermap.Load(t.Context(), newClient(restored))
	requireSuccess(t, err)
	objects, err := restored.List(t.Context(), "streams/")
	requireSuccess(t, err)
	for _, object := range objects {
		if !strings.Contains(object.Key, stored.ClusterID) {
			t.Fatalf("cluster %s holds %s", stored.ClusterID, object.Key)
		}
	}
}

func TestRestoreReplacesTheUnfinishedRestoreOfAnotherBackup(t *testing.T) {
	pair := newBackupPair(t)
	for first := range 2 {
		destination := memstore.New()
		interruptRestore(t, pair.backups[first], destination, clustermap.Key)
		transfer := NewTransfer(pair.backups[1-first], destination)
		_, err := transfer.Restore(t.Context(), time.Time{})
		requireSuccess(t, err)
		expectRestored(t, pair.clusters[1-first], destination)
		tables, err := destination.List(t.Context(), "shards/1/tables/")
		if err != nil || len(tables) != 1 || transfer.ReusedCount.Load() != 1 {
			t.Errorf("shard 1 has the tables %v, %v, and %d objects were reused; expected one of each",
				tables, err, transfer.ReusedCount.Load())
		}
	}
}

func TestRestoreRefusesOtherContentUnderTheKeyOfATable(t *testing.T) {
	discarded := addGeneration(t, newStoppedCluster(t, shardContent{1, "old", ""}), memstore.New())
	current := addGeneration(t, newStoppedCluster(t, shardContent{1, "new", ""}), memstore.New())
	destination := memstore.New()
	interruptRestore(t, discarded, destination, clustermap.Key)
	expectErrorText(t, restoreNewest(t.Context(), current, destination), "has left other content")
}

func TestPausedRestoreCannotDamageALaterOne(t *testing.T) {
	pair := newBackupPair(t)
	// The indexes are those of the backups. An unfinished restore of -1 leaves the destination empty.
	for _, order := range [][3]int{{-1, 0, 1}, {-1, 1, 0}, {-1, 0, 0}, {0, 1, 1}, {0, 1, 0}, {1, 0, 1}, {1, 1, 0}} {
		unfinished, paused, later := order[0], order[1], order[2]
		for pauseIndex, hasPaused := 0, true; hasPaused && !t.Failed(); pauseIndex++ {
			hasPaused = false
			t.Run(fmt.Sprint(order, pauseIndex), func(t *testing.T) {
				destination, laterErr := memstore.New(), errors.New("it has not run")
				if unfinished >= 0 {
					interruptRestore(t, pair.backups[unfinished], destination, clustermap.Key)
				}
				const nodeKey = "streams/0000000000000abc/answers"
				runLater := func() {
					// The marker stays, as if the later run were paused too, and a node starts.
					laterErr = restoreNewest(t.Context(), pair.backups[later], markerRetainingStore{destination})
					if laterErr == nil {
						_, laterErr = destination.Put(t.Context(), nodeKey, nil, "")
					}
				}
				var pausedErr error
				hasPaused, pausedErr = restoreWithPause(t.Context(),
					pair.backups[paused], destination, pauseIndex, runLater)
				if pausedErr != nil && laterErr != nil {
					t.Fatalf("the paused run returned %v, and the later one %v", pausedErr, laterErr)
				}
				if laterErr == nil {
					getObject(t, destination, nodeKey)
					requireSuccess(t, destination.Delete(t.Context(), []string{nodeKey}))
					expectRestored(t, pair.clusters[later], destination)
				}
				if pausedErr == nil {
					expectRestored(t, pair.clusters[paused], destination)
				}
			})
		}
	}
}

// markerRetainingStore ignores each DELETE that ends with the marker.
type markerRetainingStore struct{ bucket.Store }

func (s markerRetainingStore) Delete(ctx context.Context, keys []string) error {
	if keys[len(keys)-1] == markerKey {
		return nil
	}
	return s.Store.Delete(ctx, keys)
}

func TestSupersededRestoreLeavesTheDestinationToTheLaterOne(t *testing.T) {
	pair, destination, isSuperseded := newBackupPair(t), memstore.New(), false
	interruptRestore(t, pair.backups[0], destination, clustermap.Key)
	err := restoreNewest(t.Context(), pair.backups[1], hookedStore{destination, func(_, key string) {
		if key == clustermap.Key && !isSuperseded {
			isSuperseded = true
			interruptRestore(t, pair.backups[0], destination, "shards/0/manifest")
		}
	}})
	if !errors.Is(err, errRestoreSuperseded) {
		t.Fatalf("the superseded restore returned %v", err)
	}
	requireSuccess(t, restoreNewest(t.Context(), pair.backups[0], destination))
	expectRestored(t, pair.clusters[0], destination)
}

func TestTakeoverDeletesOnlyWhatARestoreWrites(t *testing.T) {
	pair, destination := newBackupPair(t), memstore.New()
	interruptRestore(t, pair.backups[0], destination, clustermap.Key)
	if description := DescribePrefix(t.Context(), destination); description != "an unfinished restore" {
		t.Errorf("the destination is described as %q", description)
	}
	keys := []string{"nested/map", "nested/shards/0/tables/1-9", "shards/0/notes", "streams/notes"}
	for _, key := range keys {
		replaceObject(t, destination, key, []byte("foreign"))
	}
	requireSuccess(t, restoreNewest(t.Context(), pair.backups[1], destination))
	for _, key := range keys {
		getObject(t, destination, key)
	}
}
