package replica

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// mapCheckTimeout bounds the wait for a mapCheck, since PUTs can succeed while GETs hang.
const mapCheckTimeout = logstream.FlushDeadline / 2

// mapCheck is the read of the map that precedes the flush of overdue entries. A process that was paused may
// hold entries which the cluster has since checkpointed and erased. Its old map would have it store them again,
// and the current one has it drop them. See journal/erased-bytes-return.md.
type mapCheck struct {
	isRunning bool
	startedAt time.Duration
	endedAt   time.Duration
}

// awaitsMapCheck reports whether a flush of shards must wait for that read, and starts it. One attempt
// suffices, whatever its result, because the last holder of a write must flush it even if the map is lost.
func (f *flusher) awaitsMapCheck(shards []*shard) bool {
	check := &f.mapCheck
	isOverdue := func(s *shard) bool { return f.getUnsubmittedAge(s) > logstream.FlushDeadline }
	if f.Executor.Now()-check.endedAt <= logstream.FlushDeadline || !slices.ContainsFunc(shards, isOverdue) {
		return false
	}
	if !check.isRunning {
		check.isRunning, check.startedAt = true, f.Executor.Now()
		f.Executor.Spawn(func(ctx context.Context) func() {
			stored, err := clustermap.Load(ctx, f.Bucket.WithMaxAttempts(1))
			return func() {
				if err == nil && stored.Version > f.current.Version {
					f.adoptCheckedMap(stored)
				} else {
					*check = mapCheck{endedAt: f.Executor.Now()}
				}
			}
		})
	}
	return f.Executor.Now()-check.startedAt < mapCheckTimeout
}

// adoptCheckedMap ends a mapCheck that has found a newer map. Its requests get their own mapCheckTimeout.
func (f *flusher) adoptCheckedMap(stored clustermap.Stored) {
	known := f.current
	f.mapCheck.startedAt = f.Executor.Now()
	f.Executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.EnsureRedundancy(ctx, f.Bucket.WithMaxAttempts(1), known, stored)
		return func() {
			f.mapCheck = mapCheck{endedAt: f.Executor.Now()}
			if err == nil {
				f.OnMap(stored)
			}
		}
	})
}
