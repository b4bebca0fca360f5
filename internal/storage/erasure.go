package storage

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
)

// erasureState connects package erasure to a shard's jobs.
type erasureState struct {
	schedule erasure.Schedule
	progress erasure.Progress
	searches rowSearches
	// running is the rewrite of the running erasure, or nil.
	running *erasure.Rewrite
	// rewrittenIndex and hasUnerasedDeletion are those of the last manifest that observeRewrittenIndex saw.
	rewrittenIndex      uint64
	hasUnerasedDeletion bool
	// Merges have precedence until deferredUntil. retryAt follows a failure that may be brief.
	deferredUntil, retryAt time.Duration
}

// requireErasure records the deletion that was just applied. It waits for one phase, which counts from its
// commit time so that a takeover does not restart it.
func (s *Shard) requireErasure(deletion *record.Write) {
	e, schedule := s.engine, &s.erasures.schedule
	age := max(time.Duration(e.getTimeUs()-s.timeUs)*time.Microsecond, 0)
	dueAt := e.executor.Now() + erasure.GetPhase(e.config.ErasureDelay) - age
	schedule.AddDeletion(s.applied.Index, s.timeUs, dueAt)
	sizeBytes := estimateDeletionBytes(deletion.Account)
	schedule.Charge(sizeBytes)
	e.deletionBytes += sizeBytes
	if deletion.ID.TimeMs() < e.requests.HorizonMs() {
		// The entry is replayed after a takeover, and may have no commit time.
		schedule.EndWait()
	}
}

func (s *Shard) maybeErase(now time.Duration) {
	e, schedule := s.engine, &s.erasures.schedule
	schedule.ObserveManifest(s.manifest, s.totals)
	if s.isQuiet(now) || s.shouldEraseEarly() {
		schedule.EndWait()
	}
	s.RequestCheckpoint(schedule.Advance(now))
	hasAdvanced := schedule.ObserveCheckpoint(s.getCoveredIndex())
	if hasAdvanced {
		// A merge may already have dropped the account, which leaves nothing to rewrite.
		s.noteErased(now)
	}
	if s.isErasureWaiting() && s.compactions.runningCount == 0 && now >= s.erasures.retryAt &&
		e.erasureCount < maxErasureCount {
		s.startErasure()
	}
}

// isErasureWaiting reports whether an erasure is due and has not started. It needs the shard's other jobs to end. It
// does not delay the deletions in an earlier owner's tables, whose age is unknown.
func (s *Shard) isErasureWaiting() bool {
	readyIndex := max(s.erasures.schedule.GetReadyIndex(), s.base.Position.Index)
	return s.erasures.running == nil && s.totals.HasUnerasedDeletion && s.manifest.ErasedIndex < readyIndex &&
		s.engine.executor.Now() >= s.erasures.deferredUntil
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

// observeRewrittenIndex calls noteErased if the new manifest has erased a deletion, by whichever job.
func (s *Shard) observeRewrittenIndex() {
	state, index := &s.erasures, erasure.GetRewrittenIndex(s.manifest, s.totals)
	if state.hasUnerasedDeletion && index > state.rewrittenIndex {
		s.noteErased(s.engine.executor.Now())
	}
	s.engine.observeRewrittenIndex(s.id, index)
	state.rewrittenIndex, state.hasUnerasedDeletion = index, s.totals.HasUnerasedDeletion
}

// noteErased ends what else keeps an account in the bucket: exports, orphans of earlier owners, copies of the
// manifest, and late PUTs.
func (s *Shard) noteErased(now time.Duration) {
	s.expectLateTables(now)
	s.reads.LimitSnapshots(now + erasure.GetPhase(s.engine.config.ErasureDelay)/2)
	if s.collection.hasPredecessor || s.collection.hasManifestCopy {
		s.requireCollection(now)
	}
}

// startErasure commits in parts if an earlier owner has left the erasure unfinished, as this one may too.
func (s *Shard) startErasure() {
	e := s.engine
	s.erasures.running = &erasure.Rewrite{
		Input: s.manifest, HasParts: s.IsInherited(s.erasures.schedule.GetOldestBatchEnd()),
	}
	s.startErasurePart(e.executor.Now(), min(mergeCommitInterval, erasure.GetPhase(e.config.ErasureDelay)))
}

// startErasurePart doubles partDuration for each part, which bounds the time that the commits add.
func (s *Shard) startErasurePart(startedAt, partDuration time.Duration) {
	e, state, rewrite := s.engine, &s.erasures, s.erasures.running
	j := s.newJob(pipeline.Pipeline{IsUrgent: true, Plan: rewrite.Plan})
	var commitAt time.Duration
	j.ShouldCommit = func() bool {
		// The time counts from the second step, because the plan alone can take longer.
		commitAt = cmp.Or(commitAt, e.executor.Now()+partDuration)
		return e.executor.Now() >= commitAt && rewrite.CanCommit(j.GetStartedCount())
	}
	j.edit = func(next *manifest.Manifest) bool {
		rewrite.EditManifest(next, &j.Pipeline)
		return true
	}
	e.erasureCount++
	j.release = func() { e.erasureCount-- }
	s.startCompaction(j, func(err error) {
		if err == nil && rewrite.FinishPart(&j.Pipeline) {
			s.startErasurePart(startedAt, 2*partDuration)
			return
		}
		state.running = nil
		s.deleteUnpinnedTables()
		switch now := e.executor.Now(); {
		case err == nil:
			e.stats.ErasureCount++
			// The next erasure may be due already, and a series of them would exclude merges of its input for ever.
			if len(s.manifest.Runs) > e.config.CompactionPolicy.MaxRunCount {
				state.deferredUntil = now + min(now-startedAt, erasure.GetPhase(e.config.ErasureDelay)/2)
			}
		case isCorruption(err):
			state.deferredUntil, s.compactions.retryAt = s.compactions.retryAt, 0
		default:
			state.retryAt = s.compactions.retryAt
		}
	})
}
