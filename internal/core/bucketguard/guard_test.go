package bucketguard

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const self clustermap.Incarnation = 1

// fixture is the Guard of a cluster's controller, and its Store, which counts GETs.
type fixture struct {
	*testing.T
	bucket.Store
	getCount int
	executor tasktest.Executor
	client   bucket.Client
	current  clustermap.Stored
	guard    *Guard
}

func (f *fixture) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	f.getCount++
	return f.Store.Get(ctx, key, byteRange)
}

func newFixture(t *testing.T) *fixture { return newVersionFixture(t, clusterversion.Newest) }

func newVersionFixture(t *testing.T, version clusterversion.Version) *fixture {
	f := &fixture{T: t, Store: memstore.New()}
	f.client = bucket.Client{Store: f.Store, Runtime: &f.executor}
	var err error
	f.current, err = clustermap.LoadOrCreateVersion(t.Context(), f.client,
		clustermap.Identity{Incarnation: self}, 1, version)
	f.requireSuccess(err)
	f.guard = New(Config{Self: self, Store: f, Executor: &f.executor, Logger: slog.New(slog.DiscardHandler)}, f.current)
	f.updateMap(func(m *clustermap.Map) {
		m.Shards[0].Configs = []clustermap.Config{{Epoch: 5, Replicas: [3]clustermap.Incarnation{self}}}
	})
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) startProcess(process clustermap.Incarnation) (clustermap.Stored, error) {
	return clustermap.LoadOrCreate(f.Context(), f.client, clustermap.Identity{Incarnation: process}, 1)
}

func (f *fixture) updateMap(change func(*clustermap.Map)) {
	next := f.current.Clone()
	next.Version++
	change(next)
	next.IndexMembers()
	var err error
	if f.current.HasNumberedNextVersion() {
		f.current, err = clustermap.Commit(f.Context(), f.client, f.current.Map, next)
	} else {
		f.current, err = clustermap.Swap(f.Context(), f.client, next, f.current.ETag)
	}
	f.requireSuccess(err)
	f.guard.SetMap(f.current)
	// The cleanup follows the copy.
	f.advance(0)
	f.advance(0)
}

func (f *fixture) advance(duration time.Duration) {
	f.executor.Time += duration
	f.guard.Tick()
	f.executor.RunTasks()
}

// replaceMap deletes the map for a nil data.
func (f *fixture) replaceMap(data []byte) {
	f.requireSuccess(f.Delete(f.Context(), []string{clustermap.Key}))
	if data != nil {
		f.requireSuccess(f.client.Create(f.Context(), clustermap.Key, data))
	}
}

func (f *fixture) listKeys(prefix string) (keys []string) {
	objects, err := f.List(f.Context(), prefix)
	f.requireSuccess(err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// mapFaults has, by the expected message, what replaces the map m.
var mapFaults = map[string]func(m *clustermap.Map) []byte{
	"it is missing": func(*clustermap.Map) []byte { return nil },
	"malformed":     func(*clustermap.Map) []byte { return []byte("arbitrary data") },
	"rolled back to version": func(m *clustermap.Map) []byte {
		m.Version, m.ClusterVersion = m.Version-1, clusterversion.V4
		return clustermap.Encode(m)
	},
	"belongs to cluster next": func(m *clustermap.Map) []byte { m.ClusterID = "next"; return clustermap.Encode(m) },
}

func TestMapFaultStopsAllChangesButFlushesUntilMapIsRestored(t *testing.T) {
	for expected, damage := range mapFaults {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			store, ctx := f.guard.GetStore(), t.Context()
			f.requireSuccess(f.client.Create(ctx, "table", nil))
			f.replaceMap(damage(f.current.Clone()))
			if err := store.Delete(ctx, []string{"table"}); err == nil || len(f.listKeys("table")) == 0 {
				t.Fatalf("a deletion before the first check returned %v", err)
			}
			stream := logstream.Stream{Client: bucket.Client{Store: store, Runtime: &f.executor, MaxAttempts: 1}, ID: 2}
			if _, err := stream.Read(ctx, &logstream.Request{ShouldSeal: true}); err == nil ||
				len(f.listKeys(logstream.KeyPrefix)) > 0 {
				t.Fatalf("sealing an empty stream before the first check returned %v", err)
			}
			if _, err := store.Put(ctx, logstream.KeyPrefix+stream.ID.String()+"/bound", nil, ""); err == nil {
				t.Fatal("a bound was created before the first check")
			}
			f.advance(checkInterval)
			failures := f.guard.ListFailures()
			if len(failures) != 1 || failures[0].Object != clustermap.Key ||
				!strings.Contains(failures[0].Message, expected) || f.guard.GetMapFault() == nil {
				t.Fatalf("got failures %+v and refusal %v", failures, f.guard.GetMapFault())
			}
			if _, err := store.Put(bucket.WithPriority(ctx, bucket.PriorityCheckpoint),
				"manifest", nil, ""); err == nil {
				t.Error("a checkpoint was stored")
			}
			_, err := store.Put(bucket.WithPriority(ctx, bucket.PriorityFlush), "segment", nil, "")
			f.requireSuccess(err)

			f.replaceMap(f.current.Encoded)
			f.advance(retryInterval)
			if len(f.guard.ListFailures()) > 0 || f.guard.GetMapFault() != nil {
				t.Fatalf("got failures %+v after the map was restored", f.guard.ListFailures())
			}
			f.requireSuccess(store.Delete(ctx, []string{"table"}))
		})
	}
}

func TestMapFaultStopsNewProcessUntilMapIsRestoredFromCopy(t *testing.T) {
	for expected, damage := range mapFaults {
		f := newFixture(t)
		f.replaceMap(damage(f.current.Clone()))
		if _, err := f.startProcess(2); !errors.Is(err, &record.Error{Code: record.CodeDataCorrupt}) ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected data_corrupt with %q", err, expected)
		}
		object, err := f.Get(t.Context(), clustermap.GetNumberedKey(f.current.Map), bucket.Range{})
		f.requireSuccess(err)
		f.replaceMap(object.Data)
		_, err = f.startProcess(3)
		f.requireSuccess(err)
	}
}

func TestNewerMapWithOlderEpochIsFault(t *testing.T) {
	f := newFixture(t)
	fork := f.current.Clone()
	fork.Version, fork.Shards[0].Configs = fork.Version+1, []clustermap.Config{{Epoch: 4}}
	f.replaceMap(clustermap.Encode(fork))
	f.guard.RequestCheck()
	f.advance(checkInterval)
	if f.guard.GetMapFault() == nil {
		t.Error("the fork was accepted")
	}
}

func TestEmptiedBucketGetsNoNewCluster(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.Delete(t.Context(), f.listKeys("")))
	f.guard.RequestCheck()
	f.advance(checkInterval)
	if _, err := f.startProcess(2); !clustermap.IsMissing(err) {
		t.Errorf("got %v, expected a missing map", err)
	}
}

func TestIdleNodeMakesNoChecks(t *testing.T) {
	f := newFixture(t)
	f.advance(checkInterval)
	f.getCount = 0
	f.advance(checkInterval)
	if f.getCount > 0 {
		t.Errorf("got %d GETs", f.getCount)
	}
}

func TestOldVersionsBecomeTombstones(t *testing.T) {
	f := newFixture(t)
	for range 5 * clustermap.TombstonePeriod {
		f.updateMap(func(*clustermap.Map) {})
		keys, mapCount := f.listKeys(clustermap.NumberedKeyPrefix), 0
		for _, key := range keys {
			if object, _ := f.Get(t.Context(), key, bucket.Range{}); !clustermap.IsTombstone(object.Data) {
				mapCount++
			}
		}
		if version := int(f.current.Version); len(keys) != version-1 || mapCount > 2*clustermap.TombstonePeriod ||
			mapCount < min(version-1, clustermap.TombstonePeriod) {
			t.Fatalf("got %d maps in %v at version %d", mapCount, keys, version)
		}
	}
}

func TestOldCopiesOfVersion4AreDeleted(t *testing.T) {
	f := newVersionFixture(t, clusterversion.V4)
	for range 3 * clustermap.CopyDeletionPeriod {
		f.updateMap(func(*clustermap.Map) {})
		keys := f.listKeys(clustermap.NumberedKeyPrefix)
		if len(keys) > clustermap.CopyDeletionPeriod || keys[len(keys)-1] != clustermap.GetNumberedKey(f.current.Map) {
			t.Fatalf("got copies %v at version %d", keys, f.current.Version)
		}
	}
}

func TestVerifyPeer(t *testing.T) {
	const registered, foreign, joining = 2, 3, 4
	f, errPending := newFixture(t), errors.New("the verification is pending")
	_, err := f.startProcess(registered)
	f.requireSuccess(err)
	for _, test := range []struct {
		peer             clustermap.Incarnation
		expectedErr      error
		expectedGetCount int
	}{{self, nil, 0}, {registered, nil, 1}, {registered, nil, 0}, {foreign, clustermap.ErrUnregistered, 1}} {
		results := []error{errPending, errPending}
		f.getCount = 0
		for index := range results {
			f.guard.VerifyPeer(test.peer, func(err error) { results[index] = err })
		}
		f.executor.RunTasks()
		if !errors.Is(results[0], test.expectedErr) ||
			!errors.Is(results[1], test.expectedErr) || f.getCount != test.expectedGetCount {
			t.Errorf("got %v after %d GETs, expected %+v", results, f.getCount, test)
		}
	}

	// A map that names the peer ends the verification without the bucket's answer.
	result, next := errPending, f.current.Clone()
	f.guard.VerifyPeer(joining, func(err error) { result = err })
	next.Members = append(next.Members, clustermap.Member{Identity: clustermap.Identity{Incarnation: joining}})
	next.IndexMembers()
	f.guard.SetMap(clustermap.Stored{Map: next})
	if result != nil {
		t.Errorf("got %v for a new member", result)
	}
}

func TestIncompatibleMemberIsFailureUntilItIsDead(t *testing.T) {
	f := newFixture(t)
	f.updateMap(func(m *clustermap.Map) {
		m.Members = append(m.Members, clustermap.Member{Identity: clustermap.Identity{Incarnation: 2, ID: "original"}})
	})
	for range 2 {
		err := f.guard.RecordIncompatiblePeer(2, ErrOtherBucket)
		if !errors.Is(err, ErrOtherBucket) || len(f.guard.ListFailures()) != 1 {
			t.Fatalf("got %v and failures %+v", err, f.guard.ListFailures())
		}
	}
	f.updateMap(func(m *clustermap.Map) { m.Members[1].State = clustermap.Dead })
	if err := f.guard.RecordIncompatiblePeer(2, ErrOtherBucket); err != nil || len(f.guard.ListFailures()) > 0 {
		t.Errorf("got %v and failures %+v for a dead member", err, f.guard.ListFailures())
	}
}

func TestUnsafeStoreGetsOnlyFlushes(t *testing.T) {
	f := newFixture(t)
	store, violation := f.guard.GetStore(), errors.New("it ignores conditions")
	f.guard.config.GetStoreViolation = func() error { return violation }
	f.advance(0)
	failures := f.guard.ListFailures()
	if len(failures) != 1 || !failures[0].RefusesWrites || failures[0].Object != "" ||
		!strings.Contains(failures[0].Message, violation.Error()) {
		t.Errorf("the failures are %+v, expected the violation", failures)
	}
	_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityFlush), "segment", nil, "")
	f.requireSuccess(err)
	_, err = store.Put(bucket.WithPriority(t.Context(), bucket.PriorityMap), "other", nil, "")
	if deleteErr := store.Delete(t.Context(), []string{"segment"}); err == nil || deleteErr == nil {
		t.Errorf("a PUT gave %v and a DELETE %v, expected two errors", err, deleteErr)
	}

	violation = nil
	f.advance(0)
	_, err = store.Put(t.Context(), "other", nil, "")
	f.requireSuccess(errors.Join(err, store.Delete(t.Context(), []string{"segment"})))
}
