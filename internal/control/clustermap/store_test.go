package clustermap

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

func newClient(store bucket.Store) bucket.Client {
	return bucket.Client{Store: store, Runtime: &tasktest.Executor{}}
}

func mustLoadOrCreate(t *testing.T, store bucket.Store, creator Incarnation) Stored {
	t.Helper()
	stored, err := LoadOrCreate(t.Context(), newClient(store), Identity{Incarnation: creator}, 4)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

func mustCreate(t *testing.T, store bucket.Store, key string) {
	t.Helper()
	if err := newClient(store).Create(t.Context(), key, []byte("arbitrary data")); err != nil {
		t.Fatal(err)
	}
}

// interleavedStore calls interleave before its LIST or PUT number remainingCount, counted from 0.
type interleavedStore struct {
	bucket.Store
	remainingCount int
	interleave     func()
}

func (s *interleavedStore) countRequest() {
	s.remainingCount--
	if s.remainingCount == -1 {
		s.interleave()
	}
}

func (s *interleavedStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	s.countRequest()
	return s.Store.List(ctx, prefix)
}

func (s *interleavedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	s.countRequest()
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestRacingCreatorsJoinOneCluster(t *testing.T) {
	for requestIndex := range 4 {
		for _, writtenKey := range []string{"probe/1", "streams/1", "shards/1"} {
			store := memstore.New()
			var winner Stored
			loser := mustLoadOrCreate(t, &interleavedStore{store, requestIndex, func() {
				winner = mustLoadOrCreate(t, store, 1)
				mustCreate(t, store, writtenKey)
			}}, 2)
			if loser.Controller != 1 || loser.ETag != winner.ETag {
				t.Errorf("request %d, key %s: got %+v, expected %+v", requestIndex, writtenKey, loser.Map, winner.Map)
			}
		}
	}
}

func TestLoadOrCreateRefusesMissingOrDamagedMap(t *testing.T) {
	for _, key := range []string{"streams/1/bound", "shards/0/manifest", Key} {
		store := memstore.New()
		mustCreate(t, store, key)
		_, err := LoadOrCreate(t.Context(), newClient(store), Identity{Incarnation: 1}, 4)
		if !errors.Is(err, &record.Error{Code: record.CodeDataCorrupt}) || !strings.Contains(err.Error(), key) {
			t.Errorf("got %v, expected data_corrupt that names %s", err, key)
		}
		if objects, _ := store.List(t.Context(), ""); len(objects) != 1 {
			t.Errorf("the bucket holds %v, expected only %s", objects, key)
		}
	}
}

func TestLoadOrCreateChecksShardCount(t *testing.T) {
	store := memstore.New()
	mustLoadOrCreate(t, store, 1)
	for _, shardCount := range []int{0, 5, MaxShardCount + 1} {
		if _, err := LoadOrCreate(t.Context(), newClient(store), Identity{Incarnation: 2}, shardCount); err == nil {
			t.Errorf("shard count %d was accepted", shardCount)
		}
	}
}

func TestSwapReturnsWinningVersion(t *testing.T) {
	store := memstore.New()
	base := mustLoadOrCreate(t, store, 1)
	for _, controller := range []Incarnation{7, 8} {
		next := base.Clone()
		next.Version, next.Controller = 2, controller
		if stored, err := Swap(t.Context(), newClient(store), next, base.ETag); err != nil || stored.Controller != 7 {
			t.Errorf("controller %d: got %+v, %v; expected the map of controller 7", controller, stored.Map, err)
		}
	}
}

func TestSwapReplacesOnlyItsPredecessor(t *testing.T) {
	for expected, change := range map[string]func(*Map){
		"":            func(*Map) {},
		"rolled back": func(m *Map) { m.Version++ },
		"belongs to":  func(m *Map) { m.ClusterID = "other" },
	} {
		store := memstore.New()
		next := mustLoadOrCreate(t, store, 1).Clone()
		next.Version++
		change(next)
		stored, err := Swap(t.Context(), newClient(store), next, "the ETag before a restore")
		if expected == "" && (err != nil || stored.Version != next.Version) ||
			expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("got %+v, %v; expected the error %q", stored.Map, err, expected)
		}
	}
}
