package backup

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// The tests on running clusters are in internal/testing/e2e.

func newStore(t *testing.T, key string, data []byte) bucket.Store {
	store := memstore.New()
	if _, err := store.Put(t.Context(), key, data, ""); err != nil {
		t.Fatal(err)
	}
	return store
}

func newEmptyCluster(t *testing.T, clusterID string) bucket.Store {
	return newStore(t, clustermap.Key,
		clustermap.Encode(&clustermap.Map{ClusterID: clusterID, Version: 1, Shards: make([]clustermap.Shard, 2)}))
}

func TestWrongLocationsAreRefused(t *testing.T) {
	cluster, copied := newEmptyCluster(t, "a"), memstore.New()
	runBackup := func(source, destination bucket.Store) error {
		_, err := NewTransfer(source, destination).Backup(t.Context(), 1)
		return err
	}
	runRestore := func(source, destination bucket.Store, latestTime time.Time) error {
		_, err := NewTransfer(source, destination).Restore(t.Context(), latestTime)
		return err
	}
	if err := runBackup(cluster, copied); err != nil {
		t.Fatal(err)
	}
	for expected, err := range map[string]error{
		"source holds no cluster":       runBackup(copied, memstore.New()),
		"destination holds a cluster":   runBackup(cluster, cluster),
		"holds the object notes":        runBackup(cluster, newStore(t, "notes", nil)),
		"holds a backup of cluster a":   runBackup(newEmptyCluster(t, "b"), copied),
		"not written by 'qshard backup": runRestore(cluster, memstore.New(), time.Time{}),
		"holds a cluster":               runRestore(copied, cluster, time.Time{}),
		"holds the object backup":       runRestore(copied, copied, time.Time{}),
		"no generation":                 runRestore(copied, memstore.New(), time.Unix(1, 0)),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func TestLaterRunFencesAnEarlierOne(t *testing.T) {
	transfer := NewTransfer(nil, memstore.New())
	earlier, later := &backupRun{Transfer: transfer}, &backupRun{Transfer: transfer}
	if err := errors.Join(earlier.claimCatalog(t.Context(), "a", 1),
		later.claimCatalog(t.Context(), "a", 1)); err != nil {
		t.Fatal(err)
	}
	if err := earlier.storeCatalog(t.Context()); !errors.Is(err, errSuperseded) {
		t.Errorf("the earlier run ended with %v", err)
	}
}

func TestBackupSurvivesTheLossOfOneCatalog(t *testing.T) {
	cluster, copied := newEmptyCluster(t, "a"), memstore.New()
	checkStep := func(expectedProblemCount int, err error) {
		t.Helper()
		report, verifyErr := NewTransfer(copied, nil).Verify(t.Context(), nil)
		_, restoreErr := NewTransfer(copied, memstore.New()).Restore(t.Context(), time.Time{})
		err = errors.Join(err, verifyErr, restoreErr)
		if err != nil || len(report.Problems) != expectedProblemCount {
			t.Fatalf("got %v and %+v, expected %d problems", err, report, expectedProblemCount)
		}
	}
	for index, key := range []string{catalogKey, catalogCopyKey, catalogKey, catalogKey} {
		result, err := NewTransfer(cluster, copied).Backup(t.Context(), 9)
		checkStep(0, err)
		if len(result.GenerationTimes) != index+1 {
			t.Fatalf("the backup has %d generations, expected %d", len(result.GenerationTimes), index+1)
		}
		object, _ := copied.Get(t.Context(), key, bucket.Range{})
		object.Data[len(object.Data)/2] ^= 1
		_, err = copied.Put(t.Context(), key, object.Data, object.ETag)
		checkStep(1, err)
		if index == 2 {
			checkStep(1, copied.Delete(t.Context(), []string{key}))
		}
	}
}

// newFragment returns entries of the given epochs after the position (previousEpoch, previousIndex).
func newFragment(previousEpoch record.Epoch, previousIndex uint64, epochs ...record.Epoch) record.Fragment {
	fragment := record.Fragment{Previous: record.Position{Epoch: previousEpoch, Index: previousIndex}}
	for _, epoch := range epochs {
		fragment.Entries = append(fragment.Entries,
			record.NewEntry(record.Position{Epoch: epoch, Index: fragment.End().Index + 1}, record.EntryStart, nil))
	}
	return fragment
}

func TestTailIsTheHighestChainAndNeverALowerOne(t *testing.T) {
	stale, current := newFragment(1, 1, 1, 1, 1, 1, 1), newFragment(1, 3, 2, 2)
	log := flushedLog{fragments: []record.Fragment{current, stale}}
	log.heldPositions.LogEnds = []record.Position{stale.End(), current.End()}
	tail, err := log.assembleTail(record.Position{Epoch: 1, Index: 2})
	if err != nil || len(tail.Entries) != 3 || tail.Entries[1].Position().Epoch != 2 {
		t.Errorf("the tail is %v, %v; expected the entry 3 of epoch 1, then two of epoch 2", tail, err)
	}
	// The first is before a gap, and the second is off the chain.
	for _, checkpoint := range []record.Position{{}, {Epoch: 1, Index: 4}} {
		if _, err := log.assembleTail(checkpoint); !record.IsCorruption(err) {
			t.Errorf("the tail after %v gave %v, expected data_corrupt", checkpoint, err)
		}
	}
}

func TestEpochExceedsThoseOfTheSourceAndOfEarlierRestores(t *testing.T) {
	startTime := clustermap.EpochOrigin.AddDate(1, 0, 0)
	// The second belongs to a cluster that was itself restored.
	for _, maxEpoch := range []record.Epoch{9, 1 << 30} {
		g := &generation{startTimeMs: startTime.UnixMilli(), maxEpoch: maxEpoch}
		wrongClock, _ := chooseEpoch(g, time.Unix(0, 0), record.Position{})
		first, _ := chooseEpoch(g, startTime.Add(time.Minute), record.Position{})
		second, _ := chooseEpoch(g, startTime.Add(2*time.Minute), record.Position{})
		if wrongClock < maxEpoch+1<<20 || first < wrongClock || second < first+60 {
			t.Errorf("after epoch %d, restores get %d, %d and %d", maxEpoch, wrongClock, first, second)
		}
		if _, err := chooseEpoch(g, startTime.AddDate(100, 0, 0), record.Position{}); err == nil {
			t.Error("an epoch beyond 32 bits was accepted")
		}
	}
}

func TestRestoreNamesLaterVersionOfManifest(t *testing.T) {
	copied := addGeneration(t, newEmptyCluster(t, "a"), memstore.New())
	later := codec.Format{Magic: string((&manifest.Manifest{}).Encode()[:4]), Version: 99}
	data := codec.AppendBytes(snapshotFormat.Begin(nil), later.End(later.Begin(nil), 0))
	replaceObject(t, copied, getSnapshotKey(0, 1), snapshotFormat.End(codec.AppendUvarint(data, 0), 0))
	expectErrorText(t, restoreNewest(t.Context(), copied, memstore.New()), "format version is 99, but this build reads")
}

func FuzzDecoders(f *testing.F) {
	for _, encoded := range [][]byte{
		(&catalog{
			clusterID: "a", runCount: 2, generations: []generation{{runNumber: 2, snapshotRuns: []uint64{1, 2}}},
		}).encode(),
		(&snapshot{
			manifest: &manifest.Manifest{ClusterID: "a"}, log: []logRange{describeFragment(newFragment(0, 0, 1, 2))},
		}).encode(),
		(&shardChecks{2, listing{"key": {bucket.ObjectInfo{Key: "key", ETag: "a"}, 4, 5}}}).encode(),
		(&backupPart{generation: generation{snapshotRuns: []uint64{0, 1}}, garbage: []string{"key"}}).encode(),
	} {
		f.Add(encoded[5 : len(encoded)-4])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		d := codec.NewDecoder(payload)
		if c := decodeCatalog(&d); d.Finish() == nil {
			again, err := decodeObject("", c.encode(), catalogFormat, decodeCatalog)
			if err != nil || string(again.encode()) != string(c.encode()) {
				t.Errorf("the catalog %+v became %+v, %v", c, again, err)
			}
		}
		d = codec.NewDecoder(payload)
		if checks := decodeChecks(&d); d.Finish() == nil {
			again, err := decodeObject("", checks.encode(), checksFormat, decodeChecks)
			if err != nil || !reflect.DeepEqual(again, checks) {
				t.Errorf("the checks %+v became %+v, %v", checks, again, err)
			}
		}
		d = codec.NewDecoder(payload)
		if part := decodeBackupPart(&d, 2); d.Finish() == nil {
			merged := mergeParts([]backupPart{part, part})
			_ = merged.describeDamage()
		}
		d = codec.NewDecoder(payload)
		s, _ := decodeSnapshot(&d, "a", 0)
		if d.Finish() == nil && s.getEnd().Index < s.manifest.Checkpoint.Position.Index {
			t.Errorf("the snapshot %+v ends before its checkpoint", s)
		}
	})
}

func TestBackupReadsTheProposalOfARolledBackMap(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	stored, err := clustermap.Load(t.Context(), newClient(cluster))
	requireSuccess(t, err)
	stored.ClusterVersion = clusterversion.V4
	next := stored.Clone()
	next.Version++
	requireSuccess(t, clustermap.StoreProposal(t.Context(), newClient(cluster), next))
	for _, member := range stored.Members {
		replaceObject(t, cluster, clustermap.RegistrationKeyPrefix+member.Incarnation.String(), []byte{1})
	}
	expected := describeContent(t, cluster)
	stored.Shards = []clustermap.Shard{{}}
	replaceObject(t, cluster, clustermap.Key, clustermap.Encode(stored.Map))

	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), addGeneration(t, cluster, memstore.New()), restored))
	if actual := describeContent(t, restored); actual != expected {
		t.Errorf("the restored cluster has %q, expected %q", actual, expected)
	}
}

func TestBackupHoldsTheTablesOfATableListAndNeedsNoList(t *testing.T) {
	cluster := newClusterWithTables(t, 1)
	m, err := manifest.Load(t.Context(), newClient(cluster), 0)
	requireSuccess(t, err)
	next := *m
	next.Sequence++
	list, data, err := next.BuildTableList(table.ID{Epoch: 1, Number: table.FirstListNumber + 1}, 1)
	requireSuccess(t, err)
	next.List = list
	root, err := next.EncodeValidated(manifest.Change{Previous: m})
	requireSuccess(t, err)
	replaceObject(t, cluster, manifest.GetObjectKey(0), root)
	runWithFakeClock(t, func(t *testing.T) {
		_, err := NewTransfer(cluster, memstore.New()).Backup(t.Context(), 1)
		expectErrorText(t, err, list.ID.ObjectKey())
	})
	replaceObject(t, cluster, list.ID.ObjectKey(), data)
	copied := addGeneration(t, cluster, memstore.New())
	expectNoObjects(t, copied, list.ID.ObjectKey())
	expectBackupOf(t, newClusterWithTables(t, 1), copied)
}
