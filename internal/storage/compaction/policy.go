package compaction

// Policy is size-tiered compaction without fixed tiers. It merges adjacent runs only if the result
// is GrowthFactor times larger than the largest of them, so a byte is rewritten at most
// log(shard size / checkpoint size) / log(GrowthFactor) times, however irregular the checkpoints
// are. journal/compaction-policy.md has the measurements behind the defaults.
type Policy struct {
	GrowthFactor float64
	// MaxRunCount is the number of idle runs above which the best merge happens regardless.
	MaxRunCount int
}

// DefaultPolicy is the policy of a node.
var DefaultPolicy = Policy{GrowthFactor: 3.5, MaxRunCount: 16}

const (
	// maxMergeWidth bounds the runs of one merge, and so the GETs of each step.
	maxMergeWidth = 32
	// Busy is the size that marks a run as part of a running merge.
	Busy = -1
)

// SelectRuns returns the interval [start, end) of runs to merge next, which may be empty.
// runBytes has their sizes, the newest first.
func (p Policy) SelectRuns(runBytes []int64) (start, end int) {
	bestGrowth, idleCount := 0.0, 0
	for first := range runBytes {
		var totalBytes, maxBytes int64
		for last := first; last < min(len(runBytes), first+maxMergeWidth) && runBytes[last] != Busy; last++ {
			totalBytes, maxBytes = totalBytes+runBytes[last], max(maxBytes, runBytes[last])
			if growth := float64(totalBytes) / float64(maxBytes); last > first && growth > bestGrowth {
				bestGrowth, start, end = growth, first, last+1
			}
		}
		if runBytes[first] != Busy {
			idleCount++
		}
	}
	if bestGrowth < p.GrowthFactor && idleCount <= p.MaxRunCount {
		return 0, 0
	}
	return start, end
}
