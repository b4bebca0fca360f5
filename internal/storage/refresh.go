package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// refreshState tracks the rewrite of a shard's heads, which commits by key range as a merge does. No merge of
// its input begins meanwhile, since that could span the index that the heads are about to reach.
type refreshState struct {
	// urgency and estimatedBytes are those of the current manifest.
	urgency        heads.Urgency
	estimatedBytes int64
	// runningIndex is the HeadsIndex that the running job works towards, or 0.
	runningIndex uint64
	// refreshAt is the earliest refresh of a shard that is being written, unless it is overdue.
	refreshAt time.Duration
	// isFragmented is true after a refresh from a large input, each of whose steps left a small table.
	// A second one, of the heads alone, joins those, because every table costs the next owner a GET.
	isFragmented bool
	// isRemoving excludes a refresh, which would build on the tables that are being removed.
	isRemoving bool
}

// From format version 3 on, the disk cache keeps the blocks with each collection's highest records, which
// also serve longer pages and store nothing twice. Those blocks hold other records too, so a disk below
// startHeadsFactor times heads.EstimateBytes needs heads. They are removed once it has been above
// keepHeadsFactor times that for a CheckpointAge, which outlasts a drain. See journal/keys-and-values.md.
const startHeadsFactor, keepHeadsFactor = 3, 3.5

// headsPolicy says whether a node's shards should get heads, and until when they keep those that they have.
type headsPolicy struct {
	areNeeded bool
	keepUntil time.Duration
}

func (e *Engine) updateHeadsPolicy(now time.Duration) {
	if !e.config.Cache.HasDisk() {
		return
	}
	var estimatedBytes int64
	for _, s := range e.shards {
		estimatedBytes += s.compactions.refresh.estimatedBytes
	}
	factor := float64(e.config.Cache.GetStats().DiskLimitBytes) / float64(max(estimatedBytes, 1))
	e.headsPolicy.areNeeded = factor < startHeadsFactor
	if factor < keepHeadsFactor {
		e.headsPolicy.keepUntil = now + e.config.CheckpointAge
	}
}

func (s *Shard) hasHeads() bool { return max(s.manifest.HeadsIndex, s.manifest.NextHeads.Index) > 0 }

func (s *Shard) needsHeads(now time.Duration) bool {
	policy := &s.engine.headsPolicy
	return !s.engine.separatesKeys() || policy.areNeeded || s.hasHeads() && now < policy.keepUntil
}

// countRunsAfter returns how many of runs are newer than headsIndex, or 0 if that is 0. No merge mixes
// them with older runs, because reads of the heads use only these.
func countRunsAfter(runs []manifest.Run, headsIndex uint64) int {
	count := len(runs)
	for count > 0 && (headsIndex == 0 ||
		!slices.ContainsFunc(runs[count-1], func(info *table.Info) bool { return info.MaxIndex > headsIndex })) {
		count--
	}
	return count
}

func countRecentRuns(m *manifest.Manifest) int { return countRunsAfter(m.Runs, m.HeadsIndex) }

// findRefreshInput returns the interval of runs that an unfinished refresh reads.
func (s *Shard) findRefreshInput() (start, end int) {
	m := s.manifest
	switch index := cmp.Or(m.NextHeads.Index, s.compactions.refresh.runningIndex); {
	case index == 0:
		return 0, 0
	case m.HeadsIndex == 0:
		return countRunsAfter(m.Runs, index), len(m.Runs)
	default:
		return countRunsAfter(m.Runs, index), countRecentRuns(m)
	}
}

// maybeRefreshHeads starts a refresh or its next range. A merge of all runs needs one first.
func (s *Shard) maybeRefreshHeads(now time.Duration) {
	state, m := &s.compactions.refresh, s.manifest
	if state.isRemoving || s.erasures.running != nil {
		return
	}
	if !heads.AreTrusted(m.Heads) || !heads.AreTrusted(m.NextHeads.Run) {
		s.maybeRemoveHeads(heads.AreTrusted(m.Heads))
		return
	}
	if !s.needsHeads(now) {
		// The heads stay until the runs that they stand for have format version 3.
		s.maybeRemoveHeads(s.hasHeads() &&
			slices.ContainsFunc(slices.Concat(m.Runs[countRecentRuns(m):]...), (*table.Info).PrecedesVersion3))
		return
	}
	precedesFullMerge := s.compactions.needsFullMerge && s.compactions.runningCount == 0 &&
		!s.compactions.hasRefreshed && countRecentRuns(m) > 0
	isNeeded := s.isRefreshDue(now) || m.NextHeads.Index > 0 || state.isFragmented || precedesFullMerge
	if isNeeded && state.runningIndex == 0 && len(s.failures.damagedTables) == 0 {
		s.startRefresh()
	}
}

// maybeRemoveHeads discards an unfinished refresh, which would keep merges from its input, and the finished
// heads unless they areNeeded.
func (s *Shard) maybeRemoveHeads(areNeeded bool) {
	state, m := &s.compactions.refresh, s.manifest
	if !s.hasHeads() || state.runningIndex > 0 || areNeeded && m.NextHeads.Index == 0 {
		return
	}
	j := s.newJob(pipeline.Pipeline{Plan: func(*reader.Source) ([]*compaction.Step, error) { return nil, nil }})
	j.edit = func(next *manifest.Manifest) bool {
		next.NextHeads = manifest.NextHeads{}
		if !areNeeded {
			next.Heads, next.HeadsIndex = nil, 0
		}
		return true
	}
	state.isRemoving = true
	s.startCompaction(j, func(error) { state.isRemoving = false })
}

// getRefreshUrgency makes the first heads overdue on a disk that needs them. Until they exist, most reads take up to
// two GETs for each run.
func (s *Shard) getRefreshUrgency() heads.Urgency {
	urgency := s.compactions.refresh.urgency
	if urgency >= heads.Due && s.manifest.HeadsIndex == 0 && s.engine.headsPolicy.areNeeded {
		return heads.Overdue
	}
	return urgency
}

func (s *Shard) isRefreshDue(now time.Duration) bool {
	state, c := &s.compactions.refresh, s.engine.config.Cache
	switch s.getRefreshUrgency() {
	case heads.NotDue:
		return false
	case heads.DueWhenQuiet:
		return s.isQuiet(now)
	case heads.OverdueWhenCacheIsFull:
		// The last quarter takes the checkpoints that end during the refresh.
		if stats := c.GetStats(); c.HasDisk() && stats.ResidentBytes > stats.DiskLimitBytes/4*3 {
			return true
		}
	case heads.Overdue:
		return true
	}
	return now >= state.refreshAt || s.isQuiet(now)
}

func (s *Shard) startRefresh() {
	e, state, input := s.engine, &s.compactions.refresh, *s.manifest
	progress := input.NextHeads
	if progress.Index == 0 && state.isFragmented {
		progress.Index = input.HeadsIndex
	}
	progress.Index = cmp.Or(progress.Index, input.Checkpoint.Position.Index)
	input.Runs = input.Runs[countRunsAfter(input.Runs, progress.Index):]
	state.runningIndex = progress.Index
	j := s.newJob(pipeline.Pipeline{IsHeads: true, IsUrgent: input.HeadsIndex > 0, ShouldCommit: s.newRangeLimit()})
	j.Plan = func(source *reader.Source) ([]*compaction.Step, error) {
		runs, start := input.Runs, progress.NextKey
		if input.HeadsIndex > 0 {
			runs = append(slices.Clip(runs[:countRecentRuns(&input)]), input.Heads)
		}
		if input.NextHeads.Index == 0 {
			// Request rows sort before any account.
			start = row.Key{Account: []byte{0}}
		}
		rules := compaction.Rules{Range: compaction.MergeRange{Start: start, SizeBytes: e.config.MergeRangeBytes}}
		steps, err := compaction.PlanMerge(source, runs, rules, int64(e.config.TableBytes))
		if err == nil {
			j.Refills = reader.CollectRefills(source, &input,
				&row.Range{Start: start, End: steps[len(steps)-1].GetEndKey()})
		}
		return steps, err
	}
	j.edit = func(next *manifest.Manifest) bool {
		run := slices.Concat(progress.Run, j.GetOutput().Main)
		if nextKey, isComplete := j.GetProgress(); isComplete {
			next.Heads, next.HeadsIndex, next.NextHeads = run, progress.Index, manifest.NextHeads{}
		} else {
			next.NextHeads = manifest.NextHeads{Index: progress.Index, NextKey: nextKey, Run: run}
		}
		return true
	}
	s.startCompaction(j, func(err error) {
		state.runningIndex = 0
		if err != nil || s.manifest.NextHeads.Index > 0 {
			return
		}
		state.isFragmented = false
		if progress.Index > input.HeadsIndex {
			state.refreshAt = e.executor.Now() + e.config.CheckpointAge
			s.compactions.hasRefreshed = s.compactions.needsFullMerge
			run := s.manifest.Heads
			state.isFragmented = int64(len(run)) > 2*(run.SizeBytes()/int64(e.config.TableBytes)+1)
		}
	})
}
