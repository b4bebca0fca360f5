package storage

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A manifest describes each retained checkpoint, however small, and its owner holds it in memory. So a node that
// is short of memory merges consecutive intervals. That costs requests, which other nodes save.
const (
	// historyBudgetDivisor of MemtableLimitBytes is the size of all histories at which merges start. It also
	// bounds the input of the running merges, and with maxMergedIntervalBytes the writes of a merged interval.
	historyBudgetDivisor   = 8
	maxMergedIntervalBytes = 16 << 20
	// A merge has up to maxHistoryInputCount intervals. It waits for minHistoryInputCount while more can join them.
	minHistoryInputCount, maxHistoryInputCount = 4, 32
	// Each merge sends a GET for each input at once. More than maxHistoryGetCount of those keep all of a small node's
	// requests in flight, and so starve the background class, in which erasures list and delete.
	maxHistoryGetCount = 128
)

type historyMergeState struct {
	// sizeBytes is the memory of the current manifest's history.
	sizeBytes int64
	// The intervals through the log index finalIndex cannot be merged any further.
	finalIndex uint64
	isRunning  bool
	waiter     mergeWaiter
}

func (e *Engine) countHistoryBytes() (sizeBytes int64) {
	for _, s := range e.shards {
		sizeBytes += s.compactions.history.sizeBytes
	}
	return sizeBytes
}

func (e *Engine) getHistoryBudget() int64 { return e.config.MemtableLimitBytes / historyBudgetDivisor }

func (s *Shard) maybeMergeHistory() {
	e, state, retained := s.engine, &s.compactions.history, &s.manifest.History
	budgetBytes := e.getHistoryBudget()
	if state.isRunning || e.historyBytes <= budgetBytes {
		return
	}
	// An unerased deletion keeps its interval, whose time is the age of the erasure after a takeover.
	intervals := retained.Intervals[:retained.FindIndex(s.manifest.ErasedIndex)]
	intervals = intervals[min(retained.FindIndex(state.finalIndex), len(intervals)):]
	maxBytes := min(budgetBytes, maxMergedIntervalBytes)
	for ; len(intervals) > 0; intervals = intervals[1:] {
		count := s.countMergeableIntervals(intervals, maxBytes)
		if count == len(intervals) && count < minHistoryInputCount {
			return
		}
		if count > 1 {
			if e.historyMerges.admitWaiter(&state.waiter) {
				s.startHistoryMerge(intervals[:count], maxBytes)
			}
			return
		}
		state.finalIndex = intervals[0].EndIndex
	}
}

// countMergeableIntervals returns how many of the first intervals are within the limits of one, by the manifest alone.
func (s *Shard) countMergeableIntervals(intervals []manifest.Interval, maxBytes int64) int {
	// An interval expires with its last write. Fixed slots of time bound that delay, also over repeated merges.
	slotUs := max(s.engine.config.HistoryRetention.Microseconds()/expiryDelayDivisor, 1)
	for count, interval := range intervals {
		tables := slices.Concat(interval.Runs...)
		maxBytes -= tables.SizeBytes()
		isInSlot := interval.EndTimeUs/slotUs == intervals[0].EndTimeUs/slotUs
		if count == maxHistoryInputCount || maxBytes < 0 || !isInSlot ||
			slices.ContainsFunc(tables, func(info *table.Info) bool { return s.isDamaged(info.ID) }) {
			return count
		}
	}
	return len(intervals)
}

func (s *Shard) startHistoryMerge(candidates []manifest.Interval, maxBytes int64) {
	e, state := s.engine, &s.compactions.history
	var merge history.Merge
	var skippedCount int
	// Checkpoints must not outrun the job that frees their memory. It runs at most once for each of them.
	j := s.newJob(pipeline.Pipeline{PassesCheckpoints: true})
	j.isHistoryOnly = true
	j.Plan = func(source *reader.Source) (_ []*compaction.Step, err error) {
		merge, skippedCount, err = history.SelectMerge(source, candidates, maxBytes)
		if len(merge.Inputs) == 0 {
			return nil, err
		}
		return []*compaction.Step{compaction.PlanHistoryMerge(merge)}, nil
	}
	j.edit = func(next *manifest.Manifest) bool {
		return len(merge.Inputs) > 0 && next.History.MergeIntervals(merge.Inputs, j.GetOutput().ListRuns())
	}
	state.isRunning = true
	inputBytes := manifest.Run((&manifest.History{Intervals: candidates}).ListTables()).SizeBytes()
	inputBytes = max(inputBytes, e.getHistoryBudget()*int64(len(candidates))/(maxHistoryGetCount-maxHistoryInputCount)+1)
	e.historyInputBytes += inputBytes
	j.release = func() { e.historyInputBytes -= inputBytes }
	s.startCompaction(j, func(error) {
		state.isRunning = false
		if skippedCount > 0 {
			state.finalIndex = candidates[skippedCount-1].EndIndex
		}
	})
}
