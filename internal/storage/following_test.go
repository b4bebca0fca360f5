package storage

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
)

type manualClock struct {
	task.Executor
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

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

func TestWarmingEndsDespiteDroppedManifests(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.fill("alice", 200, 5000)
	f.checkpoint()
	f.config.ErasureDelay = 4 * time.Second
	next, start, checkpoint := f.startSlowNode(), f.now, f.checkpoints[len(f.checkpoints)-1].Position
	// Each load takes over ErasureDelay/4, so the node drops the manifest between any two.
	next.engine.IsIsolated, f.bucket.maxLatency = true, 1500*time.Millisecond
	for ; !warmShard(next.engine, checkpoint); f.advance(tickInterval) {
		if f.now-start > time.Minute {
			t.Fatalf("the move still waits after %v for a fill that restarts", f.now-start)
		}
	}
}
