package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// selectStored returns those of keys that the bucket has.
func (f *fixture) selectStored(keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		objects, _ := f.bucket.objects.List(f.tb.Context(), key)
		return len(objects) == 0 || objects[0].Key != key
	})
}

// mergeOtherShard opens shard 1 on the owner, and returns the inputs of its merge, which are not deleted yet.
func (f *fixture) mergeOtherShard() (inputs []string) {
	engine := f.owner.engine
	var checkpointIndex uint64
	other := engine.Open(1, 1, record.Checkpoint{}, func(c record.Checkpoint) { checkpointIndex = c.Position.Index })
	mergeCount := engine.GetStats().CompactionCount
	for index := uint64(1); index <= 2; index++ {
		position := record.Position{Epoch: 1, Index: index}
		other.AppendWrite(position, f.newWrite("carol", newPut("1", generateBytes(f.random, 1000))))
		other.SetDurable(position)
		other.RequestCheckpoint(index)
		f.waitUntil("shard 1 has the checkpoint", func() bool { return checkpointIndex == index })
	}
	m, err := manifest.Load(f.tb.Context(), f.getAuditClient(), 1)
	if err != nil {
		f.tb.Fatal(err)
	}
	for info := range m.Tables() {
		inputs = append(inputs, info.ID.ObjectKey())
	}
	f.waitUntil("shard 1 has merged", func() bool { return engine.GetStats().CompactionCount > mergeCount })
	return inputs
}

func TestFaultOfOneShardDelaysNoDeletionOfAnother(t *testing.T) {
	const delay = 10 * time.Minute
	// A DELETE is shared until it has failed, so one that hangs delays the others once.
	for _, fault := range []struct {
		method  string
		latency time.Duration
	}{{"GET", 0}, {"GET", time.Minute}, {"PUT", 0}, {"PUT", time.Minute}, {"DELETE", 0}} {
		t.Run(fmt.Sprint(fault.method, "/", fault.latency), func(t *testing.T) {
			f := newFixture(t, 1, storage.Config{CollectionDelay: delay, ErasureDelay: 24 * time.Hour})
			_, _, blocked := f.mergeTwoRuns()
			dueAt := f.now + delay
			healthy := f.mergeOtherShard()
			if len(healthy) != 2 || len(f.selectStored(slices.Concat(blocked, healthy))) != 4 {
				t.Fatalf("the bucket has %v, expected two inputs of each merge", f.listTables())
			}
			f.bucket.failureLatency, f.bucket.isFailing = fault.latency, func(method, key string) bool {
				return method == fault.method && strings.HasPrefix(key, manifest.GetShardPrefix(0))
			}
			f.advance(dueAt + 20*time.Second - f.now)
			if remaining := f.selectStored(healthy); len(remaining) > 0 {
				t.Errorf("the bucket still has %v of the healthy shard", remaining)
			}
			f.advance(time.Hour)
			if remaining := f.selectStored(blocked); !slices.Equal(remaining, blocked) {
				t.Errorf("the bucket has %v of the failing shard, expected %v", remaining, blocked)
			}
			if len(f.owner.engine.ListFailures()) == 0 {
				t.Error("ListFailures is empty, expected the failing deletion")
			}
			f.bucket.isFailing = nil
			f.advance(time.Hour)
			if remaining := f.selectStored(blocked); len(remaining) > 0 {
				t.Errorf("the bucket still has %v after the fault", remaining)
			}
			f.expectNoFailure()
		})
	}
}

// The first merge's marker is stored before the bucket refuses PUTs, and the second's is not.
func TestStoredMarkerPermitsDeletionWhilePutsFail(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.bucket.isFailing = func(method, _ string) bool { return method == "DELETE" }
	_, _, permitted := f.mergeTwoRuns()
	f.advance(time.Minute)
	f.bucket.isFailing = func(method, key string) bool {
		_, isMarker := manifest.ParseMarkerKey(key)
		return method == "DELETE" || method == "PUT" && isMarker
	}
	f.fill("alice", 0, 10)
	f.checkpoint()
	var unmarked []string
	for info := range f.loadManifest().Tables() {
		unmarked = append(unmarked, info.ID.ObjectKey())
	}
	f.waitUntil("the runs are merged", func() bool { return len(f.loadManifest().Runs) == 1 })
	f.advance(time.Minute)
	f.bucket.isFailing = func(method, _ string) bool { return method == "PUT" }
	f.advance(time.Minute)
	if remaining := f.selectStored(slices.Concat(permitted, unmarked)); !slices.Equal(remaining, unmarked) {
		t.Errorf("of the replaced tables, the bucket has %v, expected %v", remaining, unmarked)
	}
	f.bucket.isFailing = nil
	f.advance(time.Hour)
	if report := f.verify(); len(report.Problems) > 0 || report.OrphanCount > 0 || len(f.listMarkers()) != 1 {
		t.Errorf("verify reports %+v with the markers %v, expected no orphan and one marker", report, f.listMarkers())
	}
}
