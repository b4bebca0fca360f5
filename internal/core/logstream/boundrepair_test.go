package logstream

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestDamagedBoundIsResetDespiteLateSegmentBelowIt(t *testing.T) {
	for _, trimmedCount := range []int{5, 2 * maxNamedGapCount} {
		f := newFixture(t)
		f.flushAllShards(trimmedCount + 2)
		lateKey := getSlotKey(testStreamID, 1)
		late, _ := f.store.Get(t.Context(), lateKey, bucket.Range{})
		f.writer.Release(1, newPosition(uint64(trimmedCount)))
		f.writer.Release(2, newPosition(uint64(trimmedCount)))
		f.release(0, uint64(trimmedCount))
		f.sealCleanly()
		end := Sequence(trimmedCount + 2)
		f.expectSlots(end-2, end-1, end)
		f.damage(getBoundKey(testStreamID), func([]byte) []byte { return []byte("damaged") })

		shard := clustermap.Shard{Configs: []clustermap.Config{
			{Epoch: 2, Replicas: [3]clustermap.Incarnation{1, 2}, IsActive: true},
		}}
		m := &clustermap.Map{Version: 1, Shards: []clustermap.Shard{shard, shard, shard}, Members: []clustermap.Member{
			{Identity: clustermap.Identity{Incarnation: 1}, State: clustermap.Up},
			{Identity: clustermap.Identity{Incarnation: 2}, State: clustermap.Up},
			{Identity: clustermap.Identity{Incarnation: testStreamID}, State: clustermap.Dead},
		}}
		m.IndexMembers()
		for key, data := range map[string][]byte{lateKey: late.Data, clustermap.Key: clustermap.Encode(m)} {
			if _, err := f.store.Put(t.Context(), key, data, ""); err != nil {
				t.Fatal(err)
			}
		}
		_, err := f.reader.Collect(t.Context(), m, Expiry{})
		f.expectCorruption(err, getBoundKey(testStreamID))
		if isCollected, err := f.reader.Collect(t.Context(), m, Expiry{}); !isCollected || err != nil {
			t.Errorf("Collect = %v, %v after a trim of %d segments, expected true", isCollected, err, trimmedCount)
		}
		f.expectSlots(end)
	}
}
