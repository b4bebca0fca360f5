package storage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// erasureState tracks account deletions. Those that this ownership applies wait for one phase of
// ErasureDelay, so that many share a rewrite. Those of an earlier owner have an unknown age, so
// they do not wait.
type erasureState struct {
	// waitingIndex is the log index of the last waiting deletion, or 0. They all wait until dueAt.
	waitingIndex uint64
	dueAt        time.Duration
	// The deletions through dueIndex need a checkpoint, and those through coveredIndex have had it.
	dueIndex, coveredIndex uint64
	isRunning              bool
	// retryAt follows a failure on a damaged table. Merges run until then.
	retryAt time.Duration
	erased  erasedState
	// unerased is in log order. With hasInherited it includes the deletions in the tables of earlier owners.
	unerased     []deletionBatch
	hasInherited bool
}

// deletionBatch is deletions that share a rewrite. The first was committed at timeUs or earlier.
type deletionBatch struct {
	lastIndex uint64
	timeUs    int64
}

// requireErasure records the deletion that was just applied, whose ID has the timestamp requestTimeMs.
func (s *Shard) requireErasure(requestTimeMs int64) {
	e, state := s.engine, &s.compactions.erasure
	if state.waitingIndex == 0 {
		// The phase counts from the commit time, so that a takeover does not restart it.
		age := max(time.Duration(e.getTimeUs()-s.timeUs)*time.Microsecond, 0)
		state.dueAt = e.executor.Now() + e.config.getErasurePhase() - age
	}
	if state.waitingIndex == 0 || len(state.unerased) == 0 {
		state.unerased = append(state.unerased, deletionBatch{timeUs: s.timeUs})
	}
	state.unerased[len(state.unerased)-1].lastIndex = s.applied.Index
	if requestTimeMs < e.requests.HorizonMs() {
		// The entry is replayed after a takeover, and may have waited for long already.
		state.dueAt = 0
	}
	state.waitingIndex = s.applied.Index
}

// maybeErase advances an erasure, and reports whether one is running or waits for merges to end.
func (s *Shard) maybeErase(now time.Duration) bool {
	e, state := s.engine, &s.compactions.erasure
	s.updateUnerased()
	if state.waitingIndex != 0 && (now >= state.dueAt || s.isQuiet(now)) {
		s.RequestCheckpoint(state.waitingIndex)
		// Raising dueIndex before its checkpoint would let a series of deletions postpone the first for ever.
		if state.coveredIndex >= state.dueIndex {
			state.dueIndex, state.waitingIndex = state.waitingIndex, 0
		}
	}
	if state.coveredIndex < state.dueIndex && state.dueIndex <= s.getCoveredIndex() {
		state.coveredIndex = state.dueIndex
		// A merge may already have dropped the account, which leaves nothing to rewrite.
		s.noteErased(now)
	}
	if !s.isErasureDue() {
		return state.isRunning
	}
	// Erasures have a higher limit, so that long merges of other shards do not delay them.
	if s.compactions.runningCount == 0 && now >= s.compactions.retryAt && e.compactionCount < 2*maxCompactionCount {
		s.startErasure()
	}
	return true
}

func (s *Shard) isErasureDue() bool {
	state := &s.compactions.erasure
	return s.totals.HasUnerasedDeletion && s.manifest.ErasedIndex < max(state.coveredIndex, s.base.Position.Index) &&
		s.engine.executor.Now() >= state.retryAt
}

// updateUnerased brings erasureState.unerased up to date with the manifest.
func (s *Shard) updateUnerased() {
	state, m := &s.compactions.erasure, s.manifest
	if !state.hasInherited && s.totals.HasUnerasedDeletion {
		state.unerased = slices.Insert(state.unerased, 0, findOldestUnerased(m))
	}
	state.hasInherited = true
	state.unerased = slices.DeleteFunc(state.unerased, func(batch deletionBatch) bool {
		return batch.lastIndex <= m.ErasedIndex
	})
}

// findOldestUnerased dates the oldest deletions in the tables of m by the end of their checkpoint.
func findOldestUnerased(m *manifest.Manifest) deletionBatch {
	oldest := deletionBatch{m.Checkpoint.Position.Index, m.Checkpoint.TimeUs}
	for info := range m.AllTables() {
		if info.MaxDeletionIndex > m.ErasedIndex {
			oldest.lastIndex = min(oldest.lastIndex, info.MaxDeletionIndex)
		}
	}
	if number := m.History.FindIndex(oldest.lastIndex - 1); number < len(m.History.Intervals) {
		oldest.timeUs = m.History.Intervals[number].EndTimeUs
	}
	return oldest
}

// checkErasureDeadline returns an error if the manifest still has an account that was deleted over ErasureDelay ago.
func (s *Shard) checkErasureDeadline() error {
	e, unerased := s.engine, s.compactions.erasure.unerased
	if len(unerased) == 0 {
		return nil
	}
	// Format version 1 has no commit times.
	age := time.Duration(e.getTimeUs()-cmp.Or(unerased[0].timeUs, s.history.openTimeUs)) * time.Microsecond
	if age <= e.config.ErasureDelay {
		return nil
	}
	return fmt.Errorf("shard %d still has an account that was deleted %v ago, and the erasure delay is %v",
		s.id, age.Round(time.Second), e.config.ErasureDelay)
}

// noteErased ends what else keeps replaced tables in the bucket: exports, and orphans of earlier owners.
func (s *Shard) noteErased(now time.Duration) {
	s.limitSnapshots(now + s.engine.config.getErasurePhase()/2)
	if s.collection.hasPredecessor {
		s.requireCollection(now)
	}
}

func (s *Shard) startErasure() {
	e, state, m := s.engine, &s.compactions.erasure, s.manifest
	state.isRunning = true
	j := s.newJob(pipeline.Pipeline{IsUrgent: true})
	var deletions map[string]uint64
	j.Plan = func(source *reader.Source) (_ []*compaction.Step, err error) {
		deletions, err = compaction.FindDeletions(source, m)
		if err != nil {
			return nil, err
		}
		return compaction.PlanErasure(source, m, deletions)
	}
	j.edit = func(next *manifest.Manifest) bool {
		current, retained := manifest.Replacements{}, manifest.Replacements{}
		for index, step := range j.Steps {
			if step.IsInHistory {
				retained[step.Replaces] = j.Outputs[index].Main
			} else {
				current[step.Replaces] = j.Outputs[index].Main
			}
		}
		next.ReplaceTables(current)
		next.History.ReplaceTables(retained)
		next.EraseProgressKeys(deletions)
		next.ErasedIndex = max(next.ErasedIndex, m.Checkpoint.Position.Index)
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
