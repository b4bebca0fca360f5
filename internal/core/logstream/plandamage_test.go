package logstream

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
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
	mayHold, err := f.reader.MayHoldEntries(t.Context(), 1, newPosition(1))
	if mayHold && err == nil {
		err = errors.New("the stream may hold entries of shard 1")
	}
	knownbug.ExpectFailure(t, "damaged-segment-blocks-erasure-queries", "may hold entries", err)
}
