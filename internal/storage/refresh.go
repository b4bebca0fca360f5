package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// refreshState tracks the job that rewrites a shard's heads. It runs beside the merges that have
// begun, but no new one begins, since that could span the index that the heads are about to reach.
type refreshState struct {
	// isDue is heads.IsDue of the current manifest.
	isDue, isRunning bool
	// refreshAt is the earliest refresh of a shard that is being written.
	refreshAt time.Duration
	// isFragmented is true after a refresh from a large input, each of whose steps left a small table.
	// A second one joins those, because every table costs the next owner a GET.
	isFragmented bool
}

// countRecentRuns returns how many runs are newer than the heads, if there are any. No merge mixes them
// with older runs, because reads of the heads use only these.
func countRecentRuns(m *manifest.Manifest) int {
	count := len(m.Runs)
	for count > 0 && (m.HeadsIndex == 0 || !slices.ContainsFunc(m.Runs[count-1], func(info *table.Info) bool { return heads.IsRecent(m, info) })) {
		count--
	}
	return count
}

// maybeRefreshHeads reports whether a refresh is running. A merge of all runs needs one first.
func (s *Shard) maybeRefreshHeads(now time.Duration) bool {
	state := &s.compactions.refresh
	precedesFullMerge := s.compactions.needsFullMerge && s.compactions.runningCount == 0 && !s.compactions.hasRefreshed && countRecentRuns(s.manifest) > 0
	// After an upgrade, nearly every read is cold until the first refresh.
	isUpgraded := state.isDue && s.manifest.HeadsIndex == 0 && s.manifest.Runs[len(s.manifest.Runs)-1][0].IsVersion1()
	isNeeded := state.isDue && (now >= state.refreshAt || s.isQuiet(now)) || isUpgraded || state.isFragmented || precedesFullMerge
	if isNeeded && !state.isRunning && len(s.failures.damagedTables) == 0 {
		s.startRefresh()
	}
	return state.isRunning
}

func (s *Shard) startRefresh() {
	e, state, m := s.engine, &s.compactions.refresh, s.manifest
	runs := m.Runs
	if m.HeadsIndex > 0 {
		runs = append(slices.Clip(runs[:countRecentRuns(m)]), m.Heads)
	}
	state.isRunning = true
	j := &job{shard: s, isHeads: true, isUrgent: m.HeadsIndex > 0}
	j.plan = func(source *reader.Source) ([]*compaction.Step, error) {
		j.refills = reader.CollectRefills(source, m)
		// Request rows sort before any account.
		rules := compaction.Rules{Range: compaction.MergeRange{Start: row.Key{Account: []byte{0}}}}
		return compaction.PlanMerge(source, runs, rules, int64(e.config.TableBytes))
	}
	// Only the first refresh reads the whole shard, which may take longer than an erasure can wait.
	j.shouldCommit = func() bool { return m.HeadsIndex == 0 && s.isErasureDue() }
	j.edit = func(next *manifest.Manifest) bool {
		if _, isComplete := j.getProgress(); !isComplete {
			return false
		}
		next.Heads, next.HeadsIndex = j.getOutput().Main, m.Checkpoint.Position.Index
		return true
	}
	s.startCompaction(j, func(err error) {
		if state.isRunning = false; err == nil {
			state.refreshAt, s.compactions.hasRefreshed = e.executor.Now()+e.config.CheckpointAge, s.compactions.needsFullMerge
			run := j.getOutput().Main
			state.isFragmented = !state.isFragmented && int64(len(run)) > 2*(run.SizeBytes()/int64(e.config.TableBytes)+1)
		}
	})
}
