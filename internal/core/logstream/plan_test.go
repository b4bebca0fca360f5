package logstream

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestPlannedStreamWithoutItsLastSegmentIsCorrupt(t *testing.T) {
	f, plan := newFixture(t), Plan{ID: testStreamID}
	plan.AddFragment(0, newPosition(1))
	fragment := record.Fragment{Entries: []record.Entry{record.NewEntry(newPosition(1), record.EntryStart, nil)}}
	key, _ := plan.DescribeFragment(0)
	if err := f.reader.Client.Create(t.Context(), key, plan.EncodeFragment(0, fragment)); err != nil {
		t.Fatal(err)
	}
	// The last read finds the seal of the second.
	for _, shouldSeal := range []bool{false, true, false} {
		_, err := f.read(shouldSeal)
		f.expectCorruption(err, getSlotKey(testStreamID, 1))
	}
}

func TestShardWithoutCheckpointDelaysNoErasureInPlannedStream(t *testing.T) {
	f := newFixture(t)
	plan := Plan{ID: testStreamID, TimeMs: f.getExpiry().NowMs}
	fragment := record.Fragment{Entries: []record.Entry{record.NewEntry(newPosition(1), record.EntryStart, nil)}}
	for shard := range record.ShardID(2) {
		plan.AddFragment(shard, newPosition(1))
		key, _ := plan.DescribeFragment(int(shard))
		if err := f.reader.Client.Create(t.Context(), key, plan.EncodeFragment(int(shard), fragment)); err != nil {
			t.Fatal(err)
		}
	}
	if err := plan.Finish(t.Context(), f.reader.Client); err != nil {
		t.Fatal(err)
	}
	f.checkpointAge, f.released[1] = time.Minute, 1
	f.trimAsController(time.Minute)
	f.expectMayHoldEntries(1, 1, true)
	f.trimAsController(15 * time.Second)
	f.expectMayHoldEntries(0, 1, true)
	f.expectMayHoldEntries(1, 1, false)
	if contents, err := f.read(false); err != nil || len(contents.Logs[0].Fragments) != 1 {
		t.Errorf("the stream has %+v and the error %v, expected the fragment of shard 0", contents, err)
	}
}

// storePlannedFragments stores one segment for each of shardCount shards.
func (f *fixture) storePlannedFragments(shardCount record.ShardID) *Plan {
	plan := &Plan{ID: testStreamID, TimeMs: f.getExpiry().NowMs}
	fragment := record.Fragment{Entries: []record.Entry{record.NewEntry(newPosition(1), record.EntryStart, nil)}}
	for shard := range shardCount {
		plan.AddFragment(shard, newPosition(1))
		key, _ := plan.DescribeFragment(int(shard))
		if err := f.reader.Client.Create(f.Context(), key, plan.EncodeFragment(int(shard), fragment)); err != nil {
			f.Fatal(err)
		}
	}
	return plan
}

func (f *fixture) storePlannedStream(shardCount record.ShardID) {
	if err := f.storePlannedFragments(shardCount).Finish(f.Context(), f.reader.Client); err != nil {
		f.Fatal(err)
	}
}

func TestPlannedStreamExpiresInBoundedPasses(t *testing.T) {
	const shardCount, passShardCount = 200, 24
	f := newFixture(t)
	f.storePlannedStream(shardCount)
	f.checkpointAge, f.executor.Time = 8*time.Second, time.Hour
	var readCount atomic.Int64
	expiry := f.getExpiry()
	expiry.ReadCheckpoint = func(context.Context, record.ShardID) (record.Position, error) {
		readCount.Add(1)
		return newPosition(1), nil
	}
	m := &clustermap.Map{Shards: make([]clustermap.Shard, shardCount)}
	for remaining := int64(shardCount); remaining > 0; remaining -= passShardCount {
		isCollected, err := f.reader.Collect(t.Context(), m, expiry)
		count := readCount.Swap(0)
		if err != nil || count > passShardCount || isCollected != (remaining < passShardCount) {
			t.Fatalf("Collect = %t, %v after reading %d of %d manifests", isCollected, err, count, remaining)
		}
	}
}

func TestExpiryOfPlannedStreamCountsOnlyShardsWithoutCheckpoint(t *testing.T) {
	const shardCount = 200
	f := newFixture(t)
	f.storePlannedStream(shardCount)
	f.checkpointAge, f.executor.Time = 8*time.Second, time.Hour
	expiry := f.getExpiry()
	expiry.ReadCheckpoint = func(context.Context, record.ShardID) (record.Position, error) {
		return record.Position{}, nil
	}
	m := &clustermap.Map{Shards: make([]clustermap.Shard, shardCount)}
	for shard := range m.Shards {
		if shard%50 != 0 {
			m.Shards[shard].Configs = []clustermap.Config{{Epoch: 2, IsActive: true}}
		}
	}
	if isCollected, err := f.reader.Collect(t.Context(), m, expiry); isCollected || err != nil {
		t.Fatalf("Collect = %t, %v", isCollected, err)
	}
	f.expectSlots(shardCount + 1)
	if keys := f.listRelocatedLogKeys(); len(keys) != 4 {
		t.Errorf("the relocated logs are %v, expected 4", keys)
	}
}

func TestDamagedSegmentOfRestoreDelaysNoOtherShardsErasure(t *testing.T) {
	f := newFixture(t)
	f.storePlannedStream(2)
	client, damagedKey := f.reader.Client, getSlotKey(testStreamID, 0)
	err := errors.Join(client.Delete(t.Context(), []string{damagedKey}),
		client.Create(t.Context(), damagedKey, make([]byte, 100)))
	if err != nil {
		t.Fatal(err)
	}
	f.checkpointAge, f.executor.Time = 8*time.Second, time.Hour
	expiry := f.getExpiry()
	expiry.ReadCheckpoint = func(_ context.Context, shard record.ShardID) (record.Position, error) {
		return []record.Position{{}, newPosition(1)}[shard], nil
	}
	_, damage := f.reader.Collect(t.Context(), &clustermap.Map{Shards: make([]clustermap.Shard, 2)}, expiry)
	_, err = client.Get(t.Context(), getSlotKey(testStreamID, 1), bucket.Range{})
	if !record.IsCorruption(damage) || !errors.Is(err, bucket.ErrNotFound) {
		t.Fatalf("Collect gave %v, and the segment of shard 1 %v; expected damage and a deletion", damage, err)
	}
	for _, isPlanned := range []bool{true, false} {
		f.reader.IsPlanned = isPlanned
		for shard, expected := range []bool{true, !isPlanned} {
			mayHold, err := f.reader.MayHoldEntries(t.Context(), record.ShardID(shard), newPosition(1))
			if mayHold != expected || err != nil {
				t.Errorf("with IsPlanned %v, MayHoldEntries of shard %d gave %v and %v", isPlanned, shard, mayHold, err)
			}
		}
	}
}
