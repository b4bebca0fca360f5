package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

const defaultKeepCount = 7

func newClusterWithTables(t *testing.T, shardCount int) bucket.Store {
	return newStoppedCluster(t, slices.Repeat([]shardContent{{1, "table", "log"}}, shardCount)...)
}

// runCountingReads returns the tables that a backup has read in destination. With a failureKey, the run is
// interrupted at its first request for that key after its claim.
func runCountingReads(t *testing.T, cluster, destination bucket.Store, keepCount int, failureKey string) []string {
	t.Helper()
	time.Sleep(time.Millisecond) // Start times have a resolution of 1 ms.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	var readKeys []string
	hasBegun := false
	_, err := NewTransfer(cluster, hookedStore{destination, func(method, key string) {
		mutex.Lock()
		defer mutex.Unlock()
		hasBegun = hasBegun || strings.HasPrefix(key, "shards/")
		if hasBegun && key == failureKey {
			cancel()
		}
		if method == "GET" && strings.Contains(key, "/tables/") && ctx.Err() == nil {
			readKeys = append(readKeys, key)
		}
	}}).Backup(ctx, keepCount)
	if (err != nil) != (failureKey != "") {
		t.Fatalf("with the failure key %q, the backup returned %v", failureKey, err)
	}
	return readKeys
}

func TestUnchangedBackupReadsAnEqualShareInEachRun(t *testing.T) {
	const share = 3
	cluster, copied := newClusterWithTables(t, share*defaultKeepCount), memstore.New()
	// A run with --keep 1 reads everything, which must not make everything due in one later run.
	for _, firstKeepCount := range []int{defaultKeepCount, 1} {
		runCountingReads(t, cluster, copied, firstKeepCount, "")
		for range 2 * defaultKeepCount {
			if readKeys := runCountingReads(t, cluster, copied, defaultKeepCount, ""); len(readKeys) != share {
				t.Fatalf("after --keep %d, a run has read %v, expected %d tables", firstKeepCount, readKeys, share)
			}
		}
	}
}

func TestEachTableIsReadWithinKeepRunsThroughFailuresAndChangesOfKeep(t *testing.T) {
	const shardCount = 5
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster, copied, keepCount := newClusterWithTables(t, shardCount), memstore.New(), defaultKeepCount
		runCountingReads(t, cluster, copied, keepCount, "")
		// unreadCounts has the successful runs since each table was read.
		unreadCounts := map[string]int{}
		for range 40 {
			failureKey := []string{"", "", catalogCopyKey, "shards/2/", "shards/3/checks"}[random.IntN(5)]
			if random.IntN(12) == 0 {
				keepCount = 1 + random.IntN(9)
			}
			readKeys := runCountingReads(t, cluster, copied, keepCount, failureKey)
			for shard := range shardCount {
				key := fmt.Sprintf("shards/%d/tables/1-1", shard)
				if slices.Contains(readKeys, key) {
					unreadCounts[key] = 0
				} else if failureKey == "" {
					if unreadCounts[key]++; unreadCounts[key] >= keepCount {
						t.Fatalf("seed %d: %d runs with --keep %d have not read %s",
							seed, unreadCounts[key], keepCount, key)
					}
				}
			}
		}
	}
}

func TestBackupReadsEveryTableWhoseCheckIsUnknown(t *testing.T) {
	const checksKey, tableKey = "shards/0/checks", "shards/0/tables/1-1"
	cluster := newClusterWithTables(t, 1)
	for name, change := range map[string]func(bucket.Store){
		"deleted checks": func(copied bucket.Store) {
			requireSuccess(t, copied.Delete(t.Context(), []string{checksKey}))
		},
		"damaged checks": func(copied bucket.Store) { replaceObject(t, copied, checksKey, []byte("damaged")) },
		"replaced table": func(copied bucket.Store) {
			replaceObject(t, copied, tableKey, make([]byte, len(getObject(t, copied, tableKey))))
		},
		"checks of an expired run": func(copied bucket.Store) {
			old := getObject(t, copied, checksKey)
			runCountingReads(t, cluster, copied, 1, "")
			replaceObject(t, copied, checksKey, old)
		},
		"checks of a later run": func(copied bucket.Store) {
			other := memstore.New()
			for range 3 {
				runCountingReads(t, cluster, other, 99, "")
			}
			replaceObject(t, copied, checksKey, getObject(t, other, checksKey))
		},
	} {
		copied := memstore.New()
		runCountingReads(t, cluster, copied, 99, "")
		change(copied)
		if readKeys := runCountingReads(t, cluster, copied, 99, ""); !slices.Contains(readKeys, tableKey) {
			t.Errorf("%s: the run has not read the table", name)
		}
		requireSuccess(t, restoreNewest(t.Context(), copied, memstore.New()))
	}
}

// The tables have equal sizes, and no snapshot is left with which to compare the source.
func TestCheckOfOneTableDoesNotCoverAnotherUnderItsKey(t *testing.T) {
	copied, restored := memstore.New(), memstore.New()
	addGeneration(t, newStoppedCluster(t, shardContent{1, "old", ""}), copied)
	replaceObject(t, copied, getSnapshotKey(0, 1), []byte("damaged"))
	diverged := newStoppedCluster(t, shardContent{1, "new", ""})
	requireSuccess(t, restoreNewest(t.Context(), addGeneration(t, diverged, copied), restored))
	expectRestored(t, diverged, restored)
}
