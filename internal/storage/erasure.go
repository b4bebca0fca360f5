package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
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
	// The manifest at rewrittenAt had no deletion through rewrittenIndex left to erase. That becomes
	// erasedIndex once the garbage of that time is deleted.
	rewrittenIndex, erasedIndex uint64
	rewrittenAt                 time.Duration
}

// requireErasure records the deletion that was just applied, whose ID has the timestamp requestTimeMs.
func (s *Shard) requireErasure(requestTimeMs int64) {
	e, state := s.engine, &s.compactions.erasure
	if state.waitingIndex == 0 {
		state.dueAt = e.executor.Now() + e.config.getErasurePhase()
	}
	if requestTimeMs < e.requests.HorizonMs() {
		// The entry is replayed after a takeover, and may have waited for long already.
		state.dueAt = 0
	}
	state.waitingIndex = s.applied.Index
}

// maybeErase advances an erasure, and reports whether one is running or waits for merges to end.
func (s *Shard) maybeErase(now time.Duration) bool {
	e, state := s.engine, &s.compactions.erasure
	if state.waitingIndex != 0 && (now >= state.dueAt || s.isQuiet(now)) {
		state.dueIndex, state.waitingIndex = state.waitingIndex, 0
		s.RequestCheckpoint(state.dueIndex)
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
	return s.totals.HasUnerasedDeletion && s.manifest.ErasedIndex < max(s.compactions.erasure.coveredIndex, s.base.Position.Index)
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
	j := &job{shard: s, isUrgent: true}
	var deletions map[string]uint64
	j.plan = func(source *reader.Source) (_ []*compaction.Step, err error) {
		if deletions, err = compaction.FindDeletions(source, m); err != nil {
			return nil, err
		}
		return compaction.PlanErasure(source, m, deletions)
	}
	j.edit = func(next *manifest.Manifest) bool {
		current, retained := manifest.Replacements{}, manifest.Replacements{}
		for index, step := range j.steps {
			if step.IsInHistory {
				retained[step.Replaces] = j.outputs[index].main
			} else {
				current[step.Replaces] = j.outputs[index].main
			}
		}
		next.ReplaceTables(current)
		next.History.ReplaceTables(retained)
		next.EraseProgressKeys(deletions)
		next.ErasedIndex = max(next.ErasedIndex, m.Checkpoint.Position.Index)
		return true
	}
	s.startCompaction(j, func(err error) {
		if state.isRunning = false; err == nil {
			e.stats.ErasureCount++
			s.noteErased(e.executor.Now())
		}
	})
}

// GetErasedIndex returns a log index through which no table in the bucket has bytes of a deleted
// account. It advances only as it is called.
func (s *Shard) GetErasedIndex() uint64 {
	e, state := s.engine, &s.compactions.erasure
	if s.manifest == nil || s.failure != nil || s.loads.isNeeded || s.getQuarantine() != nil || s.collection.isUnfinished() {
		return state.erasedIndex
	}
	if state.erasedIndex == state.rewrittenIndex {
		state.rewrittenIndex, state.rewrittenAt = s.getCoveredIndex(), e.executor.Now()
		if s.totals.HasUnerasedDeletion {
			state.rewrittenIndex = max(state.erasedIndex, s.manifest.ErasedIndex)
		}
	}
	if !slices.ContainsFunc(e.garbage.tables, func(garbage garbageTable) bool {
		return garbage.id.Shard == s.id && garbage.queuedAt <= max(state.rewrittenAt, s.collection.finishedAt)
	}) {
		state.erasedIndex = state.rewrittenIndex
	}
	return state.erasedIndex
}
