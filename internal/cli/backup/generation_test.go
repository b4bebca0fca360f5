package backup

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestEarlierBackupYieldsToOneThatHasFinishedMeanwhile(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		cluster, copied := newStoppedCluster(t, shardContent{}), memstore.New()
		runLater := sync.OnceFunc(func() {
			time.Sleep(time.Minute)
			addGeneration(t, cluster, copied)
		})
		_, err := NewTransfer(cluster, hookedStore{copied, func(string, string) { runLater() }}).Backup(t.Context(), 1)
		if !errors.Is(err, errSuperseded) {
			t.Errorf("the earlier run returned %v", err)
		}
	})
}

func TestBackupReadsTheMapAfterItsClaim(t *testing.T) {
	source := &hookedStore{newEmptyCluster(t, "a"), func(string, string) {}}
	written, copied, restored := newStoppedCluster(t, shardContent{}, shardContent{}), memstore.New(), memstore.New()
	write := sync.OnceFunc(func() { source.Store = written })
	addGeneration(t, source, hookedStore{copied, func(string, string) { write() }})
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	expectRestored(t, written, restored)
}

func TestGenerationFromTheFutureBlocksNoBackup(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{})
	copied := addGeneration(t, cluster, memstore.New())
	// The clock of synctest begins in the year 2000.
	runWithFakeClock(t, func(t *testing.T) { addGeneration(t, cluster, copied) })
}

func TestBackupRefusesAMapOfVersion4ThatIsOlderThanItsCopy(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{})
	stored, err := clustermap.Load(t.Context(), newClient(cluster))
	requireSuccess(t, err)
	stored.ClusterVersion = clusterversion.V4
	replaceObject(t, cluster, clustermap.Key, clustermap.Encode(stored.Map))
	stored.Version++
	requireSuccess(t, clustermap.StoreNumbered(t.Context(), newClient(cluster), stored.Map))
	_, err = NewTransfer(cluster, memstore.New()).Backup(t.Context(), 1)
	expectErrorText(t, err, "rolled back to version 1")
}

func TestBackupRefusesOtherContentUnderItsKeys(t *testing.T) {
	original := newStoppedCluster(t, shardContent{1, "old", "old"})
	for key, diverged := range map[string]shardContent{"tables/1-1": {1, "new", "old"}, "log/": {1, "old", "new"}} {
		copied, restored := addGeneration(t, original, memstore.New()), memstore.New()
		_, err := NewTransfer(newStoppedCluster(t, diverged), copied).Backup(t.Context(), 9)
		expectErrorText(t, err, "other content than the backup for shards/0/"+key)
		requireSuccess(t, restoreNewest(t.Context(), copied, restored))
		expectRestored(t, original, restored)
	}
}

func TestStaleCatalogCopyIsNotTakenForCurrent(t *testing.T) {
	copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "old", "old"}), memstore.New())
	staleCopy := getObject(t, copied, catalogCopyKey)
	addGeneration(t, newStoppedCluster(t, shardContent{2, "new", "new"}), copied)
	replaceObject(t, copied, catalogCopyKey, staleCopy)
	report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
	requireSuccess(t, err)
	expectErrorText(t, errors.Join(report.Problems...), "backup-copy: it lacks run 2")

	requireSuccess(t, copied.Delete(t.Context(), []string{catalogKey}))
	expectErrorText(t, restoreNewest(t.Context(), copied, memstore.New()), "lacks run 2")
	c, err := loadCatalog(t.Context(), newClient(copied))
	requireSuccess(t, err)
	_, err = NewTransfer(copied, memstore.New()).Restore(t.Context(), c.generations[0].getStartTime())
	requireSuccess(t, err)

	newest, restored := newStoppedCluster(t, shardContent{3, "newest", "newest"}), memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), addGeneration(t, newest, copied), restored))
	expectRestored(t, newest, restored)
}

func TestDirectoryMarkersLeaveADestinationEmpty(t *testing.T) {
	for _, key := range []string{"", "shards/"} {
		copied := addGeneration(t, newStoppedCluster(t, shardContent{}), newStore(t, key, nil))
		requireSuccess(t, restoreNewest(t.Context(), copied, newStore(t, key, nil)))
	}
}

func TestShardWhoseLogEndsEarlierKeepsItsLastCopy(t *testing.T) {
	shards := []shardContent{{1, "table", "first"}, {1, "table", "last"}}
	cluster, restored := newStoppedCluster(t, shards...), memstore.New()
	copied := addGeneration(t, cluster, memstore.New())
	stream, err := NewTransfer(nil, cluster).listDestination(t.Context(), "streams/")
	requireSuccess(t, errors.Join(err, cluster.Delete(t.Context(), stream.listKeys()[1:])))
	// The stream now ends cleanly after the segment of shard 0.
	shortened := logstream.Plan{ID: 3}
	shortened.AddFragment(0, record.Position{Epoch: 1, Index: 3})
	requireSuccess(t, shortened.Finish(t.Context(), newClient(cluster)))

	_, err = NewTransfer(cluster, copied).Backup(t.Context(), 1)
	expectErrorText(t, err, "the source has lost objects")
	transfer := NewTransfer(copied, restored)
	transfer.AllowsSkippedShards = true
	_, err = transfer.Restore(t.Context(), time.Time{})
	requireSuccess(t, err)
	expectRestored(t, newStoppedCluster(t, shards...), restored)
}

func TestGenerationsOfAnEarlierReleaseSurviveTheLossOfTheCatalog(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{2, "new", "new"})
	copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "old", "old"}), memstore.New())
	staleCopy := getObject(t, copied, catalogCopyKey)
	replaceObject(t, addGeneration(t, cluster, copied), catalogCopyKey, staleCopy)
	replaceObject(t, copied, catalogKey, []byte("damaged"))
	time.Sleep(2 * time.Millisecond) // Start times have a resolution of 1 ms.
	result, err := NewTransfer(cluster, copied).Backup(t.Context(), 9)
	requireSuccess(t, err)
	if len(result.GenerationTimes) != 3 {
		t.Fatalf("got %+v, expected 3 generations", result)
	}
	restored := memstore.New()
	transfer := NewTransfer(copied, restored)
	_, err = transfer.Restore(t.Context(), result.GenerationTimes[1])
	expectErrorText(t, err, "--allow-skipped-shards")
	transfer.AllowsSkippedShards = true
	_, err = transfer.Restore(t.Context(), result.GenerationTimes[1])
	requireSuccess(t, err)
	expectRestored(t, cluster, restored)
}

func TestShardThatRecoveredWithoutCopiedWritesKeepsItsLastCopy(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	copied := addGeneration(t, cluster, memstore.New())
	for _, test := range []struct {
		lastIndex                 uint64
		isAcknowledged, isSkipped bool
	}{{2, false, true}, {2, true, false}, {3, false, false}} {
		m, err := clustermap.Decode(getObject(t, cluster, clustermap.Key))
		requireSuccess(t, err)
		m.LossReports = []clustermap.LossReport{{
			Epoch: 2, LastPosition: record.Position{Epoch: 1, Index: test.lastIndex},
			IsAcknowledged: test.isAcknowledged,
		}}
		replaceObject(t, cluster, clustermap.Key, clustermap.Encode(m))
		if _, err = NewTransfer(cluster, copied).Backup(t.Context(), 1); test.isSkipped {
			expectErrorText(t, err, "acknowledge-losses")
		} else {
			requireSuccess(t, err)
		}
	}
}

// A backup and a restore repair such a map, so the run must not fail.
func TestBackupWarnsOfAMapThatLacksAFlushedEpoch(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	stream, end := logstream.Plan{ID: 4}, record.Position{Epoch: 2, Index: 4}
	stream.AddFragment(0, end)
	key, _ := stream.DescribeFragment(0)
	replaceObject(t, cluster, key, stream.EncodeFragment(0, record.Fragment{
		Previous: record.Position{Epoch: 1, Index: 3},
		Entries:  []record.Entry{record.NewEntry(end, record.EntryStart, nil)},
	}))
	replaceObject(t, cluster, clustermap.RegistrationKeyPrefix+stream.ID.String(), []byte{1})
	requireSuccess(t, stream.Finish(t.Context(), newClient(cluster)))
	object, err := cluster.Get(t.Context(), manifest.GetObjectKey(0), bucket.Range{})
	requireSuccess(t, err)
	fenced, err := manifest.Decode(0, object)
	requireSuccess(t, err)
	for _, fenced.Epoch = range []record.Epoch{1, 2} {
		replaceObject(t, cluster, manifest.GetObjectKey(0), fenced.Encode())
		copied := memstore.New()
		_, err := NewTransfer(cluster, copied).Backup(t.Context(), 1)
		expectErrorText(t, err, "lacks epoch 2 of shard 0")
		restored := memstore.New()
		requireSuccess(t, restoreNewest(t.Context(), copied, restored))
		stored, err := clustermap.Load(t.Context(), newClient(restored))
		if err != nil || len(stored.LossReports) != 1 {
			t.Errorf("the restored map is %+v, %v; expected one loss report", stored.Map, err)
		}
	}
}
