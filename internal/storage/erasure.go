package storage

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
)

// erasureState connects package erasure to a shard's jobs.
type erasureState struct {
	schedule  erasure.Schedule
	progress  erasure.Progress
	isRunning bool
	// retryAt follows a failure on a damaged table. Merges run until then.
	retryAt time.Duration
}

// requireErasure records the deletion that was just applied, whose ID has the timestamp requestTimeMs. It waits for
// one phase, which counts from its commit time so that a takeover does not restart it.
func (s *Shard) requireErasure(requestTimeMs int64) {
	e, schedule := s.engine, &s.erasures.schedule
	age := max(time.Duration(e.getTimeUs()-s.timeUs)*time.Microsecond, 0)
	dueAt := e.executor.Now() + erasure.GetPhase(e.config.ErasureDelay) - age
	schedule.AddDeletion(s.applied.Index, s.timeUs, dueAt)
	if requestTimeMs < e.requests.HorizonMs() {
		// The entry is replayed after a takeover, and may have no commit time.
		schedule.EndWait()
	}
}

// maybeErase advances an erasure, and reports whether one is running or waits for merges to end.
func (s *Shard) maybeErase(now time.Duration) bool {
	e, schedule := s.engine, &s.erasures.schedule
	schedule.ObserveManifest(s.manifest, s.totals)
	if s.isQuiet(now) {
		schedule.EndWait()
	}
	s.RequestCheckpoint(schedule.Advance(now))
	hasAdvanced := schedule.ObserveCheckpoint(s.getCoveredIndex())
	if hasAdvanced {
		// A merge may already have dropped the account, which leaves nothing to rewrite.
		s.noteErased(now)
	}
	if !s.isErasureDue() {
		return s.erasures.isRunning
	}
	// Erasures have a higher limit, so that long merges of other shards do not delay them.
	if s.compactions.runningCount == 0 && now >= s.compactions.retryAt && e.compactionCount < 2*maxCompactionCount {
		s.startErasure()
	}
	return true
}

// isErasureDue does not delay the deletions in an earlier owner's tables, whose age is unknown.
func (s *Shard) isErasureDue() bool {
	readyIndex := max(s.erasures.schedule.GetReadyIndex(), s.base.Position.Index)
	return s.totals.HasUnerasedDeletion && s.manifest.ErasedIndex < readyIndex &&
		s.engine.executor.Now() >= s.erasures.retryAt
}

// checkErasureDeadline returns an error if the manifest still has an account that was deleted over ErasureDelay ago.
func (s *Shard) checkErasureDeadline() error {
	e := s.engine
	timeUs, exists := s.erasures.schedule.GetOldestTimeUs()
	if !exists {
		return nil
	}
	age := time.Duration(e.getTimeUs()-cmp.Or(timeUs, s.openTimeUs)) * time.Microsecond
	if age <= e.config.ErasureDelay {
		return nil
	}
	return fmt.Errorf("shard %d still has an account that was deleted %v ago, and the erasure delay is %v",
		s.id, age.Round(time.Second), e.config.ErasureDelay)
}

// noteErased ends what else keeps replaced tables in the bucket: exports, and orphans of earlier owners.
func (s *Shard) noteErased(now time.Duration) {
	s.reads.LimitSnapshots(now + erasure.GetPhase(s.engine.config.ErasureDelay)/2)
	if s.collection.hasPredecessor {
		s.requireCollection(now)
	}
}

func (s *Shard) startErasure() {
	e, state, rewrite := s.engine, &s.erasures, &erasure.Rewrite{Input: s.manifest}
	state.isRunning = true
	j := s.newJob(pipeline.Pipeline{IsUrgent: true, Plan: rewrite.Plan})
	j.edit = func(next *manifest.Manifest) bool {
		rewrite.EditManifest(next, &j.Pipeline)
		return true
	}
	s.startCompaction(j, func(err error) {
		state.isRunning = false
		if err == nil {
			e.stats.ErasureCount++
			s.noteErased(e.executor.Now())
		} else if isCorruption(err) {
			state.retryAt, s.compactions.retryAt = s.compactions.retryAt, 0
		}
	})
}
