package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func (f *fixture) decodeManifest(object bucket.Object) (*manifest.Manifest, error) {
	return manifest.DecodeStored(0, object, nil, func(key string) (bucket.Object, error) {
		return f.bucket.objects.Get(f.tb.Context(), key, bucket.Range{})
	})
}

func getListedAccount(index int) string { return fmt.Sprintf("account-%03d", index) }

// newListedFixture stores one run of about 100 tables, and returns the key of its table list.
func newListedFixture(t *testing.T, version clusterversion.Version) (f *fixture, listKey string) {
	f = newFixture(t, 1, storage.Config{TableBytes: 2000, MinListedTableCount: 32, ErasureDelay: testErasureDelay})
	f.setClusterVersion(version)
	for index := range 100 {
		f.fill(getListedAccount(index), 0, 2)
	}
	f.checkpoint()
	f.advance(5 * time.Minute)
	if list := f.loadManifest().List; list != nil {
		listKey = list.ID.ObjectKey()
	}
	if (listKey != "") != (version >= clusterversion.V5) {
		t.Fatalf("at cluster version %d the table list is %q", version, listKey)
	}
	return f, listKey
}

func (f *fixture) expectIntactShard() {
	f.tb.Helper()
	f.expectNoFailure()
	_, failure := f.read(newGet(getListedAccount(70), "0000001"))
	expectCode(f.tb, failure, record.CodeOK)
	if report := f.verify(); len(report.Problems) > 0 || report.OrphanCount > 0 {
		f.tb.Errorf("verify reports %+v, expected neither a problem nor an orphan", report)
	}
}

func TestVersion4StoresNoTableListUntilItIsRaised(t *testing.T) {
	f, _ := newListedFixture(t, clusterversion.V4)
	f.setClusterVersion(clusterversion.V5)
	f.fill("bob", 0, 1)
	f.checkpoint()
	f.advance(time.Hour)
	if f.loadManifest().List == nil {
		t.Error("the manifest has no table list after the upgrade")
	}
	f.expectIntactShard()
}

func TestCheckpointsAndTakeoversKeepTableList(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	storedBytes := 0
	f.bucket.checkWrite = func(key string, data []byte, _ string) {
		if key == manifest.GetObjectKey(0) || strings.HasPrefix(string(data), "QLST") {
			storedBytes = max(storedBytes, len(data))
		}
	}
	for round := range 2 {
		f.fill("bob", round, 1)
		f.checkpoint()
		f.takeOver()
	}
	f.markDurable()
	f.advance(time.Hour)
	if m := f.loadManifest(); m.List.ID.ObjectKey() != listKey || storedBytes > len(m.Encode())/5 {
		t.Errorf("a commit has stored %d of the manifest's %d bytes, and the list is %v, expected %s",
			storedBytes, len(m.Encode()), m.List.ID, listKey)
	}
	f.expectIntactShard()
}

func TestErasureRemovesNameFromTableList(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		t.Run(fmt.Sprint("version_", version), func(t *testing.T) { checkErasureOfListedName(t, version) })
	}
}

func checkErasureOfListedName(t *testing.T, version clusterversion.Version) {
	for _, hasTakeover := range []bool{false, true} {
		f, listKey := newListedFixture(t, version)
		account := f.loadManifest().Runs[0][50].Last.Account
		if !strings.Contains(string(f.getObject(listKey).Data), string(account)) {
			t.Fatalf("the list lacks the name %s", account)
		}
		deletion := f.write(string(account))
		f.checkpoint()
		if hasTakeover {
			// The old list is then an orphan.
			f.waitUntil("the list is replaced", func() bool { return f.loadManifest().List.ID.ObjectKey() != listKey })
			f.takeOver()
			f.markDurable()
		}
		f.waitUntil("the account is erased", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
		if f.hasStoredBytes(account) {
			t.Errorf("with a takeover %t, the bucket still has the name %s", hasTakeover, account)
		}
		f.advance(time.Minute)
		f.expectIntactShard()
	}
}

func TestOwnerReplacesDamagedTableList(t *testing.T) {
	for _, isMissing := range []bool{true, false} {
		f, listKey := newListedFixture(t, clusterversion.V5)
		if isMissing {
			f.deleteObject(listKey)
		} else {
			f.replaceObject(listKey, make([]byte, len(f.getObject(listKey).Data)))
		}
		f.fill("bob", 0, 1)
		f.checkpoint()
		f.advance(bucket.AuditInterval + 5*time.Second)
		f.takeOver()
		f.markDurable()
		f.advance(time.Hour)
		f.expectIntactShard()
	}
}

// loseListOfIdleShard returns the result of a read on a node that takes the shard over after delay.
func loseListOfIdleShard(t *testing.T, delay time.Duration) error {
	f, listKey := newListedFixture(t, clusterversion.V5)
	f.deleteObject(listKey)
	f.advance(delay)
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	if _, failure := f.read(newGet(getListedAccount(70), "0000001")); failure != nil {
		return failure
	}
	return nil
}

func TestOwnerOfIdleShardReplacesLostTableList(t *testing.T) {
	if err := loseListOfIdleShard(t, 5*time.Minute+5*time.Second); err != nil {
		t.Error(err)
	}
}

// Each owner ends before it has checked the list, so only the bucket has it.
func TestShardSurvivesLossOfTableListAndOwnerAtOnce(t *testing.T) {
	for _, isMissing := range []bool{true, false} {
		f, _ := newListedFixture(t, clusterversion.V6)
		for _, copyIndex := range []int{0, 1, 0} {
			key := f.loadManifest().List.ID.ListCopies()[copyIndex].ObjectKey()
			if isMissing {
				f.deleteObject(key)
			} else {
				f.replaceObject(key, make([]byte, len(f.getObject(key).Data)))
			}
			f.takeOver()
			f.markDurable()
			f.advance(time.Hour)
			f.expectIntactShard()
			f.expectMirroredTableList()
		}
	}
}

func TestVerifyReportsEitherCopyOfTableList(t *testing.T) {
	f, _ := newListedFixture(t, clusterversion.V6)
	for _, id := range f.loadManifest().List.ID.ListCopies() {
		key := id.ObjectKey()
		data := f.getObject(key).Data
		for _, damage := range []func(){
			func() { f.replaceObject(key, make([]byte, len(data))) }, func() { f.deleteObject(key) },
		} {
			damage()
			if problems := f.verify().Problems; len(problems) != 1 || !strings.Contains(problems[0].Error(), key) {
				t.Errorf("verify reports %v, expected only %s", problems, key)
			}
		}
		f.replaceObject(key, data)
	}
	f.expectIntactShard()
}

func (f *fixture) expectMirroredTableList() {
	f.tb.Helper()
	list := f.loadManifest().List
	if !list.ID.HasMirror() {
		f.tb.Fatalf("%s has no mirror", list.ID.ObjectKey())
	}
	for _, id := range list.ID.ListCopies() {
		if !list.IsEncodedBy(f.getObject(id.ObjectKey()).Data) {
			f.tb.Errorf("%s is missing or damaged", id.ObjectKey())
		}
	}
}

func TestIdleShardMirrorsTableListAfterUpgrade(t *testing.T) {
	f, _ := newListedFixture(t, clusterversion.V5)
	f.setClusterVersion(clusterversion.V6)
	f.advance(time.Hour)
	f.expectMirroredTableList()
	f.expectIntactShard()
	if count := f.owner.engine.GetStats().CorruptionCount; count > 0 {
		t.Errorf("CorruptionCount is %d, expected 0", count)
	}
}

// A next owner whose loads fail counts as warm, so the move does not wait for the owner's check.
func TestNextOwnerWhoseLoadsHaveFailedSurvivesLossOfTableList(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V6)
	f.bucket.isDown = true
	next := f.followAsNextOwner(t)
	f.waitUntil("the next owner is warm", func() bool { return next.IsWarm(0) })
	f.shard.Close()
	f.deleteObject(listKey)
	f.bucket.isDown = false
	f.open(f.nodes[len(f.nodes)-1], f.checkpoints[len(f.checkpoints)-1])
	f.markDurable()
	f.advance(time.Hour)
	f.expectIntactShard()
}

// followAsNextOwner returns the engine of a new node that shard 0 is about to move to.
func (f *fixture) followAsNextOwner(t *testing.T) *storage.Engine {
	f.config.Cache = newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)})
	next := f.startNode().engine
	next.FollowShards([]storage.FollowedShard{{Role: cache.RoleIncoming, IsReplica: true}})
	return next
}

func TestPlannedMoveWaitsUntilLostTableListIsReplaced(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	f.deleteObject(listKey)
	next := f.followAsNextOwner(t)
	f.advance(time.Second)
	f.owner.engine.RequestCacheHint(0)
	// A clean stop waits for 15 s.
	for deadline := f.now + 10*time.Second; !next.IsWarm(0); f.advance(tickInterval) {
		if f.now > deadline {
			t.Fatal("the next owner is not warm after 10 s")
		}
		f.owner.engine.SendCacheHints(func(hint *storage.CacheHint) {
			if err := next.HandleCacheHint(hint.AppendTo(nil)); err != nil {
				t.Fatal(err)
			}
		})
	}
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	f.expectIntactShard()
}

func TestNextOwnerIsNotWarmWhileTableListIsLost(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	f.owner.isDead = true
	f.deleteObject(listKey)
	next := f.followAsNextOwner(t)
	if f.advance(3 * time.Second); next.IsWarm(0) {
		t.Error("the next owner is warm, although only the owner's memory has the list")
	}
}

func TestSuccessorCommitsNoManifestThatNamesLostTableList(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	f.followAsNextOwner(t)
	f.advance(5 * time.Second)
	f.owner.isDead = true
	f.deleteObject(listKey)
	// A node that takes over shards postpones its other checks of the list.
	successor := f.nodes[len(f.nodes)-1]
	successor.engine.YieldToFailover(true)
	f.open(successor, f.checkpoints[len(f.checkpoints)-1])
	f.markDurable()
	f.fill("bob", 0, 1)
	f.checkpoint()
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	f.expectIntactShard()
}

func TestPlannedMoveStopsWaitingForUnrecoverableTableList(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	f.deleteObject(listKey)
	f.takeOver()
	next := f.followAsNextOwner(t)
	if f.advance(time.Minute); !next.IsWarm(0) {
		t.Error("the next owner is not warm after a minute")
	}
}

func TestShardWithoutItsTableListIsCorruptUntilRepaired(t *testing.T) {
	f, listKey := newListedFixture(t, clusterversion.V5)
	list, tableCount := f.getObject(listKey).Data, len(f.listTables())
	f.deleteObject(listKey)
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	_, failure := f.read(newGet(getListedAccount(70), "0000001"))
	expectCode(t, failure, record.CodeDataCorrupt)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	if !f.hasFailure(status.JobCheckpoint, listKey) || len(f.listTables()) != tableCount-1 {
		t.Errorf("the failures are %+v, and %d of %d tables remain",
			f.owner.engine.ListFailures(), len(f.listTables()), tableCount-1)
	}
	f.replaceObject(listKey, list)
	f.advance(time.Hour)
	f.expectIntactShard()
}

func TestTableListsMatchModel(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			r := newModelRun(t, seed)
			for range 700 {
				r.takeStep()
			}
			r.checkQuiescence()
		})
	}
}

// The reply to the swap is lost, and a later owner replaces the manifest before the retry.
func TestFencedOwnerDeletesItsTableListOnlyIfNoManifestNamesIt(t *testing.T) {
	for _, isApplied := range []bool{true, false} {
		f, _ := newListedFixture(t, clusterversion.V4)
		var listKey string
		f.bucket.checkWrite = func(key string, data []byte, _ string) {
			if key != manifest.GetObjectKey(0) {
				listKey = key
				return
			}
			f.bucket.checkWrite = nil
			if isApplied {
				f.replaceObject(key, data)
			}
			previous := f.loadManifest()
			later := *previous
			later.Epoch, later.Sequence = later.Epoch+1, later.Sequence+1
			encoded, err := later.EncodeValidated(manifest.Change{Previous: previous})
			if err != nil {
				t.Fatal(err)
			}
			f.replaceObject(key, encoded)
		}
		f.setClusterVersion(clusterversion.V5)
		f.fill("bob", 0, 1)
		f.markDurable()
		f.advance(time.Hour)
		id, _ := table.ParseObjectKey(listKey)
		if exists := f.getObject(listKey).Data != nil; !id.IsList() || exists != isApplied {
			t.Errorf("after a swap that was applied: %t, %q exists: %t", isApplied, listKey, exists)
		}
	}
}
