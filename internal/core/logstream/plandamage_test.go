package logstream

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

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
