package storage

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// The fractions of garbage at which all runs of a shard are merged. A shard that is being written
// tolerates more, because it would soon have as much again.
const (
	maxQuietGarbage = 0.12
	maxBusyGarbage  = 0.4
)

// A merge of up to maxBriefMergeBytes takes about as long as the smallest checkpoint. Behind a queue of those, it would
// leave every shard with many runs, whose descriptions can fill a small node's memory.
const maxBriefMergeBytes = 128 << 10

// compactionState tracks the jobs that rewrite a shard's tables. Merges of disjoint runs may run
// together, so that a long one does not hold up the newest runs. Each job merges one key range. An
// erasure starts between two of them, and only merges of later checkpoints run beside it.
type compactionState struct {
	// busyRuns has the first table of each run in a running merge.
	busyRuns     []table.ID
	runningCount int
	retryAt      time.Duration
	// mergeAt is the earliest merge after a takeover.
	mergeAt time.Duration
	// needsReview is true if the policy has not seen the current runs. reviewedVersion is the cluster's at
	// the last review.
	needsReview     bool
	reviewedVersion clusterversion.Version
	// needsReadReview is needsReview for the merges that reads repay.
	needsReadReview bool

	needsFullMerge, isEstimating bool
	isDroppingHeads              bool
	// estimated has the totals at the last estimate of garbage, or lower ones since.
	estimated manifest.Totals
	// maxRequestTimeMs covers the request rows in the tables.
	maxRequestTimeMs int64
	// quietEstimate identifies the input of the last estimate on a quiet shard.
	quietEstimate estimateInput

	history historyMergeState
	backlog backlogState
	waiter  jobWaiter
}

type estimateInput struct {
	sequence            uint64
	haveRequestsExpired bool
}

func (s *Shard) noteTablesChanged() {
	state := &s.compactions
	s.observeRewrittenIndex()
	state.needsReview, state.needsReadReview, state.maxRequestTimeMs = true, true, 0
	state.history.sizeBytes = s.manifest.History.EstimateMemoryBytes()
	s.updateBacklog()
	state.estimated.SizeBytes = min(state.estimated.SizeBytes, s.totals.SizeBytes)
	state.estimated.RowCount = min(state.estimated.RowCount, s.totals.RowCount)
	for _, run := range s.manifest.Runs {
		state.maxRequestTimeMs = max(state.maxRequestTimeMs, run.Summarize().MaxRequestTimeMs)
	}
}

func (s *Shard) maybeCompact(now time.Duration) {
	s.maybeErase(now)
	if s.isErasureWaiting() || now < s.compactions.retryAt {
		return
	}
	if s.engine.runMerges.admitWaiter(&s.compactions.waiter) {
		s.maybeMergeRuns(now)
	}
	// The history's merge has a limit of its own. It comes last, because a merge of all runs starts only alone.
	if s.erasures.running == nil {
		s.maybeMergeHistory(now)
	}
	s.maybeClearBacklog()
}

func (s *Shard) maybeMergeRuns(now time.Duration) {
	state := &s.compactions
	canWait := s.engine.FreeBytes() > 0 || !s.isCheckpointPostponed()
	if now < state.mergeAt && canWait {
		return
	}
	for _, merge := range s.manifest.Merges {
		if !slices.ContainsFunc(s.manifest.Runs[merge.Start:merge.End], s.isBeingRewritten) {
			s.startMerge(merge)
		}
	}
	if s.manifest.HasHeads() && !state.isDroppingHeads {
		state.isDroppingHeads = true
		s.enqueueEmptyCommit(func() { state.isDroppingHeads = false })
	}
	if state.needsFullMerge && state.runningCount == 0 {
		state.needsFullMerge = false
		s.startMerge(manifest.Merge{End: len(s.manifest.Runs)})
	}
	// Under an even load all shards need a merge at once, which would take a third of an overloaded node's processors.
	policy := s.engine.config.CompactionPolicy
	isDeferred := canWait && s.engine.IsStarved && len(s.manifest.Runs) <= policy.MaxRunCount
	version := s.engine.GetClusterVersion()
	if !isDeferred && (state.needsReview || version != state.reviewedVersion) {
		start, end := s.selectRuns()
		state.needsReview, state.reviewedVersion = start < end, version
		s.startMerge(manifest.Merge{Start: start, End: end})
	}
	if state.needsReadReview && (isDeferred || !state.needsReview) {
		start, end := policy.SelectRunsForReads(s.listRunSizes(), s.engine.getReadCost())
		state.needsReadReview = start < end
		s.startMerge(manifest.Merge{Start: start, End: end})
	}
	if !isDeferred && state.runningCount == 0 && !state.isEstimating {
		s.maybeEstimateGarbage(now)
	}
}

func (s *Shard) isBeingRewritten(run manifest.Run) bool {
	return slices.Contains(s.compactions.busyRuns, run[0].ID) || s.erasures.running.HasInput(run)
}

func (s *Shard) hasDamagedTable(run manifest.Run) bool {
	return len(s.failures.damagedTables) > 0 &&
		slices.ContainsFunc(run, func(info *table.Info) bool { return s.isDamaged(info.ID) })
}

// isBeyondMerges reports whether no merge will soon take run, so that waiting for one would not help.
func (s *Shard) isBeyondMerges(run manifest.Run) bool {
	return s.erasures.running.HasInput(run) || s.engine.config.CompactionPolicy.IsSealed(run.SizeBytes())
}

// listRunSizes returns the input of the policy.
func (s *Shard) listRunSizes() (runBytes []int64) {
	m := s.manifest
	runBytes = make([]int64, len(m.Runs))
	for index, run := range m.Runs {
		// An adopted manifest can have a merge that still waits for a superseded job to end.
		isInput := s.isBeingRewritten(run) || m.FindMerge(index, index+1) != nil
		runBytes[index] = run.SizeBytes()
		if isInput || s.hasDamagedTable(run) {
			runBytes[index] = compaction.Busy
		}
	}
	return runBytes
}

// selectRuns returns the interval of runs to merge next: by the policy, or else to rewrite those of an earlier format.
func (s *Shard) selectRuns() (start, end int) {
	m, policy, runBytes := s.manifest, s.engine.config.CompactionPolicy, s.listRunSizes()
	start, end = policy.SelectRuns(runBytes)
	if start < end {
		return start, end
	}
	needsRewrite := func(index int) bool {
		return runBytes[index] != compaction.Busy &&
			m.Runs[index].Summarize().PrecedesVersion(s.engine.getTableVersion())
	}
	for start = 0; start < len(m.Runs) && !needsRewrite(start); {
		start++
	}
	// A merge needs space for its input twice, and a sealed run gains nothing from others.
	for end = start; end < len(m.Runs) && needsRewrite(end); end++ {
		if policy.IsSealed(runBytes[end]) {
			return start, max(end, start+1)
		}
	}
	return start, end
}

// selectHorizon returns the timestamp before which a merge of runs drops requests. It is at most
// one above a request that has really expired.
func (s *Shard) selectHorizon(runs []manifest.Run) (horizonMs int64) {
	requests := &s.engine.requests
	for _, info := range slices.Concat(runs...) {
		switch {
		case info.RequestBytes == 0:
		case info.MaxRequestTimeMs < requests.HorizonMs():
			horizonMs = max(horizonMs, info.MaxRequestTimeMs+1)
		default:
			horizonMs = max(horizonMs, min(requests.ForgottenBeforeMs(), info.MaxRequestTimeMs+1))
		}
	}
	return horizonMs
}

// startMerge merges the next key range of merge, unless it has no runs.
func (s *Shard) startMerge(merge manifest.Merge) {
	if merge.Start == merge.End {
		return
	}
	e, state, runs := s.engine, &s.compactions, s.manifest.Runs[merge.Start:merge.End]
	rules := compaction.Rules{
		HorizonMs: s.selectHorizon(runs), IsOldest: merge.End == len(s.manifest.Runs),
		KeepsVersions: true, HistoryStartIndex: s.manifest.History.StartIndex,
		HasSeekableVersions: e.writesSeekableVersions(),
		Range:               compaction.MergeRange{Start: merge.NextKey, SizeBytes: e.config.MergeRangeBytes},
	}
	for _, run := range runs {
		state.busyRuns = append(state.busyRuns, run[0].ID)
	}
	j := s.newJob(pipeline.Pipeline{
		ShouldCommit: s.newRangeLimit(), PassesCheckpoints: slices.Concat(runs...).SizeBytes() <= maxBriefMergeBytes,
	})
	j.Plan = func(source *reader.Source) ([]*compaction.Step, error) {
		return compaction.PlanMerge(source, runs, rules, int64(e.config.TableBytes))
	}
	j.edit = func(next *manifest.Manifest) bool {
		start := next.FindRuns(runs)
		if start < 0 {
			return false
		}
		nextKey, isComplete := j.GetProgress()
		progress := manifest.Merge{
			Start: start, End: start + len(runs), NextKey: nextKey, Output: merge.Output.Extend(j.GetOutput()),
		}
		if isComplete {
			next.FinishMerge(progress)
		} else {
			next.SetMerge(progress)
		}
		next.HorizonMs = max(next.HorizonMs, rules.HorizonMs)
		return true
	}
	s.startCompaction(j, func(error) {
		state.busyRuns = slices.DeleteFunc(state.busyRuns, func(id table.ID) bool {
			return slices.ContainsFunc(runs, func(run manifest.Run) bool { return run[0].ID == id })
		})
	})
}

// newRangeLimit returns the shouldCommit of a key range that starts now.
func (s *Shard) newRangeLimit() func() bool {
	executor := s.engine.executor
	commitAt := executor.Now() + mergeCommitInterval
	return func() bool { return executor.Now() >= commitAt || s.isErasureWaiting() }
}

// startCompaction runs a job that reads tables, and calls finish when it has ended. The job counts as a merge of the
// node, unless it has a release for another limit.
func (s *Shard) startCompaction(j *job, finish func(error)) {
	e, state := s.engine, &s.compactions
	state.runningCount++
	// An earlier owner's late commit can hold tables that the plan has not seen.
	adoptedCount := s.commits.adoptedCount
	j.isSuperseded = func() bool { return s.commits.adoptedCount != adoptedCount }
	if j.release == nil {
		e.compactionCount++
		j.release = func() { e.compactionCount-- }
	}
	j.finish = func(err error) {
		state.runningCount--
		state.needsReview = true
		if err == nil {
			e.stats.CompactionCount++
			e.stats.CompactionBytes += j.ListTables().SizeBytes()
		}
		s.noteCompactionResult(err)
		finish(err)
	}
	j.Start()
}

func (s *Shard) noteCompactionResult(err error) {
	state := &s.compactions
	state.retryAt = s.noteJobResult(status.JobCompaction, err)
	if err != nil {
		state.quietEstimate = estimateInput{}
	}
}

// maybeEstimateGarbage estimates after the tables have grown by a tenth, and after any change to
// those of a quiet shard.
func (s *Shard) maybeEstimateGarbage(now time.Duration) {
	e, state := s.engine, &s.compactions
	m, horizonMs, isQuiet, maxGarbage := s.manifest, e.requests.HorizonMs(), s.isQuiet(now), maxBusyGarbage
	input := estimateInput{m.Sequence, state.maxRequestTimeMs < horizonMs}
	switch {
	case len(m.Runs) == 0:
		return
	case isQuiet && input != state.quietEstimate:
		state.quietEstimate, maxGarbage = input, maxQuietGarbage
	case s.totals.SizeBytes <= state.estimated.SizeBytes/10*11+10 &&
		s.totals.RowCount <= state.estimated.RowCount*11/10:
		return
	}
	state.isEstimating, state.estimated = true, s.totals
	s.inspect(func(ctx context.Context) (func(), error) {
		garbage, err := compaction.EstimateGarbage(e.newBackgroundSource(ctx, bucket.PriorityBackground),
			m, horizonMs, e.config.BlockBytes, isQuiet)
		return func() {
			// A merge that has ended since then may have removed the garbage.
			isCurrent := len(s.manifest.Runs) > 0 &&
				s.manifest.Runs[len(s.manifest.Runs)-1].Equal(m.Runs[len(m.Runs)-1])
			state.needsFullMerge = garbage > maxGarbage && isCurrent
		}, err
	}, func(err error) {
		state.isEstimating = false
		s.noteCompactionResult(err)
	})
}

// inspect runs a low-priority task when the node has space for it. If the task succeeds and the
// shard is still open, its result runs on the loop. finish runs after that in any case.
func (s *Shard) inspect(work func(context.Context) (result func(), err error), finish func(error)) {
	e := s.engine
	e.inspections.Acquire(0, func() {
		isOpen := s.failure == nil
		e.executor.Spawn(func(ctx context.Context) func() {
			result, err := func() {}, error(nil)
			if isOpen {
				result, err = work(ctx)
			}
			return func() {
				e.inspections.Release(0)
				if err == nil && s.failure == nil {
					result()
				}
				s.explainFailure(err, finish)
			}
		})
	})
}
