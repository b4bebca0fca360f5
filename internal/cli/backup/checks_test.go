package backup

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

func newClusterWithTables(t *testing.T, shardCount int) bucket.Store {
	return newStoppedCluster(t, slices.Repeat([]shardContent{{1, "table", "log"}}, shardCount)...)
}

// runCountingReads returns the tables that a backup has read in destination.
func runCountingReads(t *testing.T, cluster, destination bucket.Store, keepCount int) (readKeys []string) {
	t.Helper()
	time.Sleep(time.Millisecond) // Start times have a resolution of 1 ms.
	var mutex sync.Mutex
	_, err := NewTransfer(cluster, hookedStore{destination, func(method, key string) {
		mutex.Lock()
		defer mutex.Unlock()
		if method == "GET" && strings.Contains(key, "/tables/") {
			readKeys = append(readKeys, key)
		}
	}}).Backup(t.Context(), keepCount)
	requireSuccess(t, err)
	return readKeys
}

func TestEachRunReadsEachReusedTableOnce(t *testing.T) {
	cluster, copied := newNumberedCluster(t, 1), memstore.New()
	runCountingReads(t, cluster, copied, 7)
	expected := []string{"shards/0/tables/1-1", "shards/1/tables/1-1", "shards/2/tables/1-1", "shards/3/tables/1-1"}
	for _, keepCount := range []int{7, 7, 1, 3, 99} {
		readKeys := runCountingReads(t, cluster, copied, keepCount)
		if slices.Sort(readKeys); !slices.Equal(readKeys, expected) {
			t.Fatalf("a run with --keep %d has read %v, expected %v", keepCount, readKeys, expected)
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
			runCountingReads(t, cluster, copied, 1)
			replaceObject(t, copied, checksKey, old)
		},
		"checks of a later run": func(copied bucket.Store) {
			other := memstore.New()
			for range 3 {
				runCountingReads(t, cluster, other, 99)
			}
			replaceObject(t, copied, checksKey, getObject(t, other, checksKey))
		},
	} {
		copied := memstore.New()
		runCountingReads(t, cluster, copied, 99)
		change(copied)
		if readKeys := runCountingReads(t, cluster, copied, 99); !slices.Contains(readKeys, tableKey) {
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
