package clustermap

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// historyFixture is a bucket that counts requests, and the versions that it has committed.
type historyFixture struct {
	bucket.Store
	t                   *testing.T
	client              bucket.Client
	versions            []*Map
	getCount, listCount int
}

func (f *historyFixture) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	f.getCount++
	return f.Store.Get(ctx, key, byteRange)
}

func (f *historyFixture) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	f.listCount++
	return f.Store.List(ctx, prefix)
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{Store: memstore.New(), t: t}
	f.client = newClient(f)
	first, err := LoadOrCreateVersion(t.Context(), f.client, Identity{Incarnation: 1}, 4, clusterversion.V5)
	f.requireSuccess(err)
	f.versions = []*Map{first.Map}
	return f
}

func (f *historyFixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *historyFixture) getNewest() *Map { return f.versions[len(f.versions)-1] }

func newNextMap(base *Map, controller Incarnation) *Map {
	next := base.Clone()
	next.Version, next.Controller = base.Version+1, controller
	return next
}

func (f *historyFixture) commit(count int) {
	for range count {
		stored, err := Commit(f.t.Context(), f.client, f.getNewest(), newNextMap(f.getNewest(), 1))
		f.requireSuccess(err)
		f.versions = append(f.versions, stored.Map)
	}
}

func (f *historyFixture) runMaintenance() {
	f.requireSuccess(AdvanceRoot(f.t.Context(), f.client, f.getNewest()))
	f.requireSuccess(StoreTombstones(f.t.Context(), f.client, f.getNewest()))
}

// replace deletes the object for a nil data.
func (f *historyFixture) replace(key string, data []byte) {
	f.requireSuccess(f.Delete(f.t.Context(), []string{key}))
	if data != nil {
		f.requireSuccess(f.client.Create(f.t.Context(), key, data))
	}
}

func TestReadsFindNewestVersionAndStaleCommitsLose(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newHistoryFixture(t), rand.New(rand.NewPCG(seed, 0))
		var poller Poller
		for range 30 {
			earlier := f.versions[random.IntN(len(f.versions))]
			switch random.IntN(4) {
			case 0:
				f.runMaintenance()
			case 1:
				f.replace(Key, Encode(earlier))
			default:
				f.commit(1 + random.IntN(12))
			}
			newest := f.getNewest().Version
			loaded, err := LoadChecked(t.Context(), f.client)
			f.requireSuccess(err)
			descendant, err := LoadDescendant(t.Context(), f.client, earlier)
			f.requireSuccess(err)
			polled, isNewest, err := poller.Poll(t.Context(), f.client, earlier)
			f.requireSuccess(err)
			if loaded.Version != newest || descendant.Version != newest ||
				isNewest && polled.Version != newest || !isNewest && polled.Version <= earlier.Version {
				t.Fatalf("seed %d: at version %d, the reads from %d give %d, %d, and %d with isNewest %t",
					seed, newest, earlier.Version, loaded.Version, descendant.Version, polled.Version, isNewest)
			}
			if earlier.Version < newest {
				stored, err := Commit(t.Context(), f.client, earlier, newNextMap(earlier, 2))
				if err != nil || stored.Controller != 1 || stored.Version <= earlier.Version {
					t.Fatalf("seed %d: a commit over version %d of %d gives %+v, %v",
						seed, earlier.Version, newest, stored.Map, err)
				}
			}
		}
	}
}

func TestPollOfUnchangedMapTakesTwoGets(t *testing.T) {
	f := newHistoryFixture(t)
	f.commit(40)
	f.runMaintenance()
	var poller Poller
	for _, expectedCount := range []int{3, 2, 2} {
		f.getCount, f.listCount = 0, 0
		_, isNewest, err := poller.Poll(t.Context(), f.client, f.getNewest())
		if err != nil || !isNewest || f.getCount != expectedCount || f.listCount > 0 {
			t.Errorf("got %d GETs, %d LISTs and %t, %v; expected %d GETs",
				f.getCount, f.listCount, isNewest, err, expectedCount)
		}
	}
}

func TestLossOfOneNumberOrItsDamageUndoesNothing(t *testing.T) {
	for _, data := range [][]byte{nil, []byte("arbitrary data")} {
		for _, isRooted := range []bool{false, true} {
			f := newHistoryFixture(t)
			f.commit(2)
			damaged := f.versions[1]
			if isRooted {
				f.runMaintenance()
				damaged = f.getNewest()
			}
			f.replace(GetNumberedKey(damaged), data)
			if stored, err := LoadChecked(t.Context(), f.client); err != nil || stored.Version != 3 {
				t.Errorf("with isRooted %t and the data %q: got %+v, %v", isRooted, data, stored.Map, err)
			}
		}
	}
}

func TestRolledBackBucketIsAFaultEvenAfterACommit(t *testing.T) {
	f := newHistoryFixture(t)
	f.commit(9)
	for _, m := range f.versions[1:] {
		f.replace(GetNumberedKey(m), nil)
	}
	_, pollErr := LoadDescendant(t.Context(), f.client, f.getNewest())
	f.commit(1)
	for name, err := range map[string]error{
		"poll": pollErr, "check": Check(t.Context(), f.client, f.getNewest()),
		"advance": AdvanceRoot(t.Context(), f.client, f.getNewest()),
		"verify":  VerifyNumbered(t.Context(), f.client, f.versions[0]),
	} {
		if !record.IsCorruption(err) || !strings.Contains(err.Error(), "rolled back to version 1") {
			t.Errorf("the %s gives %v, expected data_corrupt for a rollback", name, err)
		}
	}
}

func TestSearchThatEndsAtTombstoneFails(t *testing.T) {
	f := newHistoryFixture(t)
	f.commit(30)
	f.runMaintenance()
	f.replace(Key, Encode(f.versions[0]))
	for _, m := range f.versions[2*TombstonePeriod-1:] {
		f.replace(GetNumberedKey(m), nil)
	}
	if stored, err := Load(t.Context(), f.client); !record.IsCorruption(err) {
		t.Errorf("got %+v, %v; expected data_corrupt", stored.Map, err)
	}
}

func TestRootThatIsRolledBackBelowFinalizationIsRefused(t *testing.T) {
	f := newHistoryFixture(t)
	f.commit(2)
	old := f.versions[0].Clone()
	old.ClusterVersion = clusterversion.V4
	f.replace(Key, Encode(old))
	if stored, err := LoadOrCreate(t.Context(), f.client, Identity{Incarnation: 2}, 4); !record.IsCorruption(err) {
		t.Errorf("got %+v, %v; expected data_corrupt", stored.Map, err)
	}
}

func TestLastMapAcceptsOnlyItsContinuationOrARestore(t *testing.T) {
	last := &Map{ClusterID: "a", Version: 5, IsRestored: true, Timelines: record.Timelines{{FirstEpoch: 1, ID: 7}}}
	extended := last.Timelines.Extend(record.Timeline{FirstEpoch: 2, ID: 8})
	for expected, found := range map[string]*Map{
		"":                {ClusterID: "a", Version: 6, Timelines: extended},
		"no cluster":      nil,
		"holds cluster b": {ClusterID: "b", Version: 9},
		"only version 4":  {ClusterID: "a", Version: 4, IsRestored: true, Timelines: last.Timelines},
		"another history": {ClusterID: "a", Version: 9, Timelines: record.Timelines{{FirstEpoch: 1, ID: 8}}},
	} {
		err := NewLastMap("s3://name/prefix", last).Check(found)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected the error %q", err, expected)
		}
		if err := (LastMap{}).Check(found); err != nil {
			t.Errorf("an empty record gives %v", err)
		}
	}
	if err := NewLastMap("", last).Check(last); err != nil {
		t.Errorf("the same map gives %v", err)
	}
	if err := NewLastMap("", last).Check(&Map{ClusterID: "b", Version: 1, IsRestored: true}); err != nil {
		t.Errorf("a restore gives %v", err)
	}
}

func TestCreatorStartsOnItsFirstMap(t *testing.T) {
	f := &historyFixture{Store: memstore.New(), t: t}
	f.client = newClient(f)
	// Another process commits a version after the three LISTs and the PUT of the root.
	store := &interleavedStore{f.Store, 4, func() {
		stored, err := Load(t.Context(), f.client)
		f.requireSuccess(err)
		f.versions = []*Map{stored.Map}
		f.commit(1)
	}}
	stored, err := LoadOrCreateVersion(t.Context(), newClient(store), Identity{Incarnation: 1}, 4, clusterversion.V5)
	if err != nil || stored.Version != 1 || len(f.versions) != 2 {
		t.Errorf("got %+v, %v; expected version 1 of 2", stored.Map, err)
	}
}

func TestMapThatDoesNotDecodeIsNotStored(t *testing.T) {
	f := newHistoryFixture(t)
	base := f.getNewest()
	invalid := newNextMap(base, 1)
	invalid.Shards = nil
	root, err := readRoot(t.Context(), f.client)
	f.requireSuccess(err)
	_, commitErr := Commit(t.Context(), f.client, base, invalid)
	_, swapErr := Swap(t.Context(), f.client, invalid, root.ETag)
	if proposalErr := StoreProposal(t.Context(), f.client, invalid); commitErr == nil || swapErr == nil ||
		proposalErr == nil {
		t.Errorf("got %v, %v and %v, expected three errors", commitErr, swapErr, proposalErr)
	}
	loaded, err := LoadChecked(t.Context(), f.client)
	f.requireSuccess(err)
	if loaded.Version != base.Version {
		t.Errorf("the map has version %d, expected %d", loaded.Version, base.Version)
	}
}

// losingStore loses an object right after it has refused a PUT.
type losingStore struct{ bucket.Store }

func (s losingStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	etag, err := s.Store.Put(ctx, key, data, expectedETag)
	if err != nil {
		return "", errors.Join(err, s.Delete(ctx, []string{key}))
	}
	return etag, nil
}

func TestRefusedCommitDoesNotCreateLostNumber(t *testing.T) {
	f := newHistoryFixture(t)
	f.commit(1)
	loser := newNextMap(f.versions[0], 2)
	client := bucket.Client{Store: losingStore{f}, Runtime: &tasktest.Executor{}, MaxAttempts: 3}
	_, err := Commit(t.Context(), client, f.versions[0], loser)
	if _, getErr := f.Get(t.Context(), GetNumberedKey(loser), bucket.Range{}); err == nil || getErr == nil {
		t.Errorf("the commit gives %v and a GET of its number %v, expected two errors", err, getErr)
	}
}
