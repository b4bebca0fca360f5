package compaction

import "slices"

// Policy is size-tiered compaction without fixed tiers. It merges adjacent runs only if the result
// is GrowthFactor times larger than the largest of them, so a byte is rewritten at most
// log(shard size / checkpoint size) / log(GrowthFactor) times, however irregular the checkpoints
// are. A sealed run is no input, which ends that growth with age. journal/decisions/compaction-policy.md and
// journal/decisions/sealed-runs.md have the measurements behind the defaults.
type Policy struct {
	GrowthFactor float64
	// MaxRunCount is the number of idle runs between two sealed ones above which the best merge happens regardless.
	MaxRunCount int
	// SealedBytes, unless 0, is the size from which a run is sealed: only garbage and erasures rewrite it.
	SealedBytes int64
}

// DefaultPolicy is the policy of a node.
var DefaultPolicy = Policy{GrowthFactor: 3.5, MaxRunCount: 16, SealedBytes: 16 << 30}

const (
	// maxMergeWidth bounds the runs of one merge, and so the GETs of each step.
	maxMergeWidth = 32
	// Busy is the size that marks a run as part of a running merge.
	Busy = -1
)

// SelectRuns returns the interval [start, end) of runs to merge next, which may be empty.
// runBytes has their sizes, the newest first.
func (p Policy) SelectRuns(runBytes []int64) (start, end int) {
	sealedIndex := slices.IndexFunc(runBytes, p.IsSealed)
	if sealedIndex < 0 {
		return p.selectUnsealedRuns(runBytes)
	}
	if start, end = p.selectUnsealedRuns(runBytes[:sealedIndex]); start < end {
		return start, end
	}
	start, end = p.SelectRuns(runBytes[sealedIndex+1:])
	return sealedIndex + 1 + start, sealedIndex + 1 + end
}

// IsSealed reports whether SelectRuns leaves a run of sizeBytes alone.
func (p Policy) IsSealed(sizeBytes int64) bool {
	return p.SealedBytes > 0 && sizeBytes >= p.SealedBytes
}

func (p Policy) selectUnsealedRuns(runBytes []int64) (start, end int) {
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
