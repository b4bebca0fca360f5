package logstream

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestDeletedSegmentCountsUntilListingAfterItsExpiryLacksIt(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 0)
	f.writer.config.GetExpiry = func() Expiry { return Expiry{SettlingTime: time.Hour} }
	expectHeld := func(delay time.Duration, expected bool) {
		t.Helper()
		f.trimAsWriter(delay)
		if f.writer.HoldsEntries(0, newPosition(1)) != expected {
			t.Fatalf("at %v, expected HoldsEntries = %t", f.executor.Time, expected)
		}
	}
	f.flush(0)
	first, _ := f.store.Get(t.Context(), key, bucket.Range{})
	f.release(0, 1)
	f.executor.RunTasks()
	f.expectSlots()
	f.flush(1)
	f.release(1, 1)
	expectHeld(time.Minute, true)
	// This is a late PUT, or a deletion that the store has confirmed but not applied.
	if _, err := f.store.Put(t.Context(), key, first.Data, ""); err != nil {
		t.Fatal(err)
	}
	expectHeld(time.Hour, true)
	f.expectSlots()
	expectHeld(time.Minute, false)
}

func TestRetryRedactsOnlySupersededFragments(t *testing.T) {
	for name, test := range map[string]struct {
		version                     clusterversion.Version
		isEarlierStored, isRedacted bool
	}{
		"version 5": {clusterversion.V5, false, true}, "version 4": {clusterversion.V4, false, false},
		"earlier attempt is stored": {clusterversion.V5, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.isEarlierStored {
				earlier := newFixture(t)
				earlier.flushAllShards(1)
				object, _ := earlier.store.Get(t.Context(), getSlotKey(testStreamID, 0), bucket.Range{})
				if _, err := f.store.Put(t.Context(), getSlotKey(testStreamID, 0), object.Data, ""); err != nil {
					t.Fatal(err)
				}
			}
			m := &clustermap.Map{ClusterVersion: test.version, Shards: make([]clustermap.Shard, testShardCount)}
			m.Shards[1] = clustermap.Shard{Configs: []clustermap.Config{{Epoch: 2}}, DurableEpoch: 2}
			f.writer.config.GetMap = func() *clustermap.Map { return m }
			f.writer.config.Stream.Client.GetExpiry = func(context.Context) (int64, error) { return 0, nil }
			f.flushAllShards(1)
			if f.fatalErr != nil || !f.writer.IsIdle() {
				t.Fatalf("the segment is not flushed: %v", f.fatalErr)
			}
			contents := f.mustRead(false)
			for shard := range record.ShardID(3) {
				if shard == 1 && test.isRedacted {
					f.expectIndexes(contents, shard)
				} else {
					f.expectIndexes(contents, shard, 1)
				}
			}
		})
	}
}
