package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
)

type manualClock struct {
	task.Executor
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func (*manualClock) Jitter(duration time.Duration) time.Duration { return duration }

// A claim that is never released keeps deleted accounts on the disk.
func TestShardZeroIsReleasedWhenAnotherReplacesIt(t *testing.T) {
	t.Parallel()
	e := &Engine{executor: &manualClock{}, config: Config{Cache: new(cache.Cache)}}
	e.replaceFollowedShards([]FollowedShard{{ID: 0}})
	e.replaceFollowedShards([]FollowedShard{{ID: 1}})
	if !slices.Contains(e.warming.changed, 0) {
		t.Errorf("the shards with new claims are %v, expected 0 among them", e.warming.changed)
	}
}

func TestWarmingCountsNewMinimumOnlyAboveBacklogGrowth(t *testing.T) {
	t.Parallel()
	const growthBytes, troughInterval = 40_000, fillStallTimeout * 4 / 5
	for troughBytes, isWarmExpected := range map[int64]bool{growthBytes / 2: true, 2 * growthBytes: false} {
		clock := &manualClock{}
		e := &Engine{executor: clock}
		e.warming.followed = []*followedShard{{manifest: &manifest.Manifest{}}}
		e.noteBacklogs(map[record.ShardID]int64{0: troughBytes}, true)
		for index := range int64(2) {
			e.noteBacklogs(map[record.ShardID]int64{0: troughBytes + growthBytes}, false)
			clock.now += troughInterval
			e.noteBacklogs(map[record.ShardID]int64{0: troughBytes - 1000*(index+1)}, false)
		}
		if e.IsWarm(0) != isWarmExpected {
			t.Errorf("IsWarm is %v at %v with troughBytes %d", !isWarmExpected, clock.now, troughBytes)
		}
	}
}
