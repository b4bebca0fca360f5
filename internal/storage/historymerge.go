package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// Consecutive intervals are merged for two reasons. An erasure rewrites each table that has its account, and an active
// account is in most checkpoints. So intervals that no further one can join are merged once, into small tables of one
// key range each. And a manifest describes each retained checkpoint, however small. So a node that is short of memory
// merges them repeatedly, into few tables. See journal/decisions/history-by-key-range.md.
const (
	// historyBudgetDivisor of MemtableLimitBytes is the size of all histories from which memory is short. It also
	// bounds the input of the running merges.
	historyBudgetDivisor = 8
	// A consumer of changes loads an interval whole. The writes of a merged one take up to the budget within
	// smallIntervalBytes, or up to largeIntervalDivisor of MemtableLimitBytes within largeIntervalBytes.
	smallIntervalBytes, largeIntervalBytes = 16 << 20, 128 << 20
	largeIntervalDivisor                   = 24
	// keyRangeDivisor of TableBytes is the size of the small tables.
	keyRangeDivisor = 8
	// A merge has up to maxHistoryInputCount intervals. Fewer than minHistoryInputCount are merged only to save memory,
	// and only once no more can join them.
	minHistoryInputCount, maxHistoryInputCount = 4, 32
	// Each merge sends a GET for each input at once. More than maxHistoryGetCount of those keep all of a small node's
	// requests in flight, and so starve the background class, in which erasures list and delete.
	maxHistoryGetCount = 128
)

type historyMergeState struct {
	// sizeBytes is the memory of the current manifest's history.
	sizeBytes int64
	// The intervals through the log index finalIndex cannot be merged any further. Those through splitIndex need no
	// merge by key range, and nor do any in the manifest of idleSequence.
	finalIndex, splitIndex, idleSequence uint64
	isRunning                            bool
	waiter                               jobWaiter
}

func (e *Engine) countHistoryBytes() (sizeBytes int64) {
	for _, s := range e.shards {
		sizeBytes += s.compactions.history.sizeBytes
	}
	return sizeBytes
}

func (e *Engine) getHistoryBudget() int64 { return e.config.MemtableLimitBytes / historyBudgetDivisor }

func (e *Engine) getMaxIntervalBytes() int64 {
	return max(min(e.getHistoryBudget(), smallIntervalBytes),
		min(e.config.MemtableLimitBytes/largeIntervalDivisor, largeIntervalBytes))
}

func (s *Shard) maybeMergeHistory(now time.Duration) {
	e, state, retained := s.engine, &s.compactions.history, &s.manifest.History
	isMemoryShort := e.historyBytes > e.getHistoryBudget()
	if state.isRunning || !isMemoryShort && (state.idleSequence == s.manifest.Sequence || now < s.compactions.mergeAt) {
		return
	}
	doneIndex, minCount := &state.splitIndex, minHistoryInputCount
	if isMemoryShort {
		doneIndex, minCount = &state.finalIndex, 2
	}
	// An unerased deletion keeps its interval, whose time is the age of the erasure after a takeover.
	intervals := retained.Intervals[:retained.FindIndex(s.manifest.ErasedIndex)]
	intervals = intervals[min(retained.FindIndex(max(*doneIndex, state.finalIndex)), len(intervals)):]
	for ; len(intervals) > 0; intervals = intervals[1:] {
		count := s.countMergeableIntervals(intervals, e.getMaxIntervalBytes())
		if count == len(intervals) && (!isMemoryShort || count < minHistoryInputCount) {
			break
		}
		if count >= minCount {
			if e.historyMerges.admitWaiter(&state.waiter) {
				s.startHistoryMerge(intervals[:count], isMemoryShort)
			}
			return
		}
		*doneIndex = intervals[0].EndIndex
	}
	state.idleSequence = s.manifest.Sequence
}

// countMergeableIntervals returns how many of the first intervals are within the limits of one, by the manifest alone.
func (s *Shard) countMergeableIntervals(intervals []manifest.Interval, maxBytes int64) int {
	// An interval expires with its last write. Fixed slots of time bound that delay, also over repeated merges.
	slotUs := max(s.engine.config.HistoryRetention.Microseconds()/expiryDelayDivisor, 1)
	for count, interval := range intervals {
		tables := slices.Concat(interval.Runs...)
		maxBytes -= tables.SizeBytes()
		isInSlot := interval.EndTimeUs/slotUs == intervals[0].EndTimeUs/slotUs
		if count == maxHistoryInputCount || maxBytes < 0 || !isInSlot || s.hasDamagedTable(tables) {
			return count
		}
	}
	return len(intervals)
}

func (s *Shard) startHistoryMerge(candidates []manifest.Interval, isMemoryShort bool) {
	e, state, maxBytes := s.engine, &s.compactions.history, s.engine.getMaxIntervalBytes()
	var merge history.Merge
	var skippedCount int
	// Checkpoints must not outrun the job that frees their memory. It runs at most once for each of them.
	j := s.newJob(pipeline.Pipeline{PassesCheckpoints: isMemoryShort})
	if !isMemoryShort {
		j.SplitBytes = int64(e.config.TableBytes / keyRangeDivisor)
	}
	j.isHistoryOnly = true
	j.Plan = func(source *reader.Source) (_ []*compaction.Step, err error) {
		merge, skippedCount, err = history.SelectMerge(source, candidates, maxBytes)
		if len(merge.Inputs) == 0 {
			return nil, err
		}
		return []*compaction.Step{compaction.PlanHistoryMerge(merge, e.writesSeekableVersions())}, nil
	}
	j.edit = func(next *manifest.Manifest) bool {
		return len(merge.Inputs) > 0 && next.History.MergeIntervals(merge.Inputs, j.GetOutput().ListRuns())
	}
	state.isRunning = true
	inputBytes := manifest.Run((&manifest.History{Intervals: candidates}).ListTables()).SizeBytes()
	// The last merge is admitted whole.
	const sharedGetCount = maxHistoryGetCount - maxHistoryInputCount
	inputBytes = max(inputBytes, e.getHistoryBudget()*int64(len(candidates))/sharedGetCount+1)
	e.historyInputBytes += inputBytes
	j.release = func() { e.historyInputBytes -= inputBytes }
	s.startCompaction(j, func(err error) {
		state.isRunning = false
		if err == nil && !isMemoryShort {
			state.splitIndex = merge.Inputs[len(merge.Inputs)-1].EndIndex
		}
		if skippedCount > 0 {
			state.finalIndex = candidates[skippedCount-1].EndIndex
		}
	})
}
