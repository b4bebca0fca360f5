package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// runSmallWrites spreads writes whose IDs would fill the memtables' limit over 16 shards. It returns the checkpoints
// of the second minute, and the least free memory in it.
func runSmallWrites(t *testing.T, limitBytes, spareBytes int64) (checkpointCount, minFreeBytes int64) {
	const writesPerTick = 30
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	engine := f.owner.engine
	engine.LendToCache(spareBytes)
	var shards [16]*storage.Shard
	for index := range shards {
		shards[index] = engine.Open(record.ShardID(index+1), 1, record.Checkpoint{}, func(record.Checkpoint) {})
	}
	var writeCount uint64
	for range 2 {
		checkpointCount, minFreeBytes = engine.GetStats().CheckpointCount, limitBytes
		for range time.Minute / tickInterval {
			for range writesPerTick {
				s, position := shards[writeCount%16], record.Position{Epoch: 1, Index: writeCount/16 + 1}
				s.AppendWrite(position, f.newWrite("bob", newPut(fmt.Sprint(writeCount), make([]byte, 150))))
				s.SetDurable(position)
				writeCount++
			}
			minFreeBytes = min(minFreeBytes, engine.FreeBytes())
			f.advance(tickInterval)
		}
	}
	return engine.GetStats().CheckpointCount - checkpointCount, minFreeBytes
}

func TestRequestIDsAndReserveLeaveMemoryForMemtables(t *testing.T) {
	const limitBytes, maxCount = 2 << 20, 200
	count, freeBytes := runSmallWrites(t, limitBytes, 0)
	if count > maxCount || freeBytes < limitBytes/8 {
		t.Errorf("%d checkpoints left %d bytes free, expected at most %d and at least %d",
			count, freeBytes, maxCount, limitBytes/8)
	}
	spareCount, freeBytes := runSmallWrites(t, limitBytes, limitBytes)
	if spareCount > count/8*7 || freeBytes < limitBytes/16 {
		t.Errorf("with spare memory, %d checkpoints left %d bytes free, expected at most %d and at least %d",
			spareCount, freeBytes, count/8*7, limitBytes/16)
	}
}

func TestCacheMissesStartMergesThatTheyRepay(t *testing.T) {
	for _, c := range []struct {
		name                    string
		runCount, missesPerTick int
		isStarved, isYielding   bool
		expectsMerge            bool
	}{
		{name: "early", runCount: 2, missesPerTick: 100, expectsMerge: true},
		{name: "early, with few misses", runCount: 2, missesPerTick: 10},
		{name: "starved", runCount: 4, missesPerTick: 10, isStarved: true, expectsMerge: true},
		{name: "starved, without misses", runCount: 4, isStarved: true},
		{name: "in a failover", runCount: 4, missesPerTick: 100, isStarved: true, isYielding: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			blocks := newCache(t, cache.Config{MemoryLimitBytes: 1 << 20})
			f, counter := newFixture(t, 1, storage.Config{Cache: blocks}), blocks.SelectHitCounter()
			engine := f.owner.engine
			engine.IsStarved = c.isStarved
			engine.YieldToFailover(c.isYielding)
			for run := range c.runCount {
				for range 10 * time.Second / tickInterval {
					for range c.missesPerTick {
						counter.CountMiss()
					}
					f.advance(tickInterval)
				}
				f.fill("bob", run*100, 100)
				f.checkpoint()
			}
			f.advance(10 * time.Second)
			if count := engine.GetStats().CompactionCount; count > 0 != c.expectsMerge {
				t.Errorf("the node made %d merges, and expectsMerge is %t", count, c.expectsMerge)
			}
		})
	}
}
