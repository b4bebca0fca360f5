package replica

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

const (
	// mapCheckTimeout bounds the wait for a mapCheck, since PUTs can succeed while GETs hang.
	mapCheckTimeout      = logstream.FlushDeadline / 2
	mapCheckAttemptCount = 4
)

// mapCheck is the read of the map that precedes the first flush after a pause, and that of overdue entries. The
// process may hold entries which the cluster has since checkpointed and erased. Its old map would have it store them
// again, and the current one has it drop them. See journal/erased-bytes-return.md.
type mapCheck struct {
	isRunning          bool
	startedAt, endedAt time.Duration
	// sequence numbers the checks. Only the last one counts.
	sequence uint64
	// observedAt is the time of the last detectPause.
	observedAt time.Duration
}

// detectPause starts a mapCheck after a pause. The entries' ages need not show one, because those that have waited in
// a socket are new when they are read. A check from before the pause is outdated.
func (f *flusher) detectPause() {
	check, now := &f.mapCheck, f.Executor.Now()
	if check.observedAt != 0 && now-check.observedAt > logstream.FlushDeadline {
		f.startMapCheck()
	}
	check.observedAt = now
}

// awaitsMapCheck reports whether a flush of shards must wait for that read, and starts it. Any result
// suffices, because the last holder of a write must flush it even if the map is lost.
func (f *flusher) awaitsMapCheck(shards []*shard) bool {
	f.detectPause()
	check, now := &f.mapCheck, f.Executor.Now()
	isOverdue := func(s *shard) bool { return f.getUnsubmittedAge(s) > logstream.FlushDeadline }
	if !check.isRunning && now-check.endedAt > logstream.FlushDeadline && slices.ContainsFunc(shards, isOverdue) {
		f.startMapCheck()
	}
	return check.isRunning && now-check.startedAt < mapCheckTimeout
}

func (f *flusher) startMapCheck() {
	check := &f.mapCheck
	check.isRunning, check.startedAt, check.sequence = true, f.Executor.Now(), check.sequence+1
	sequence := check.sequence
	f.Executor.Spawn(func(ctx context.Context) func() {
		stored, err := clustermap.Load(ctx, f.Bucket.WithMaxAttempts(mapCheckAttemptCount))
		return func() {
			switch {
			case check.sequence != sequence:
			case err == nil && stored.Version > f.current.Version:
				f.adoptCheckedMap(stored)
			default:
				check.isRunning, check.endedAt = false, f.Executor.Now()
			}
		}
	})
}

// adoptCheckedMap ends a mapCheck that has found a newer map. Its requests get their own mapCheckTimeout.
func (f *flusher) adoptCheckedMap(stored clustermap.Stored) {
	check, known, sequence := &f.mapCheck, f.current, f.mapCheck.sequence
	check.startedAt = f.Executor.Now()
	f.Executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.EnsureRedundancy(ctx, f.Bucket.WithMaxAttempts(mapCheckAttemptCount), known, stored)
		return func() {
			if check.sequence == sequence {
				check.isRunning, check.endedAt = false, f.Executor.Now()
			}
			if err == nil {
				f.OnMap(stored)
			}
		}
	})
}
