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

// ReadCost says which merges save reads more CPU time than they take.
type ReadCost struct {
	// RunBytes is the size of a merge that takes as much time as one run adds to the reads.
	RunBytes int64
	// MaxEarlyMergeBytes bounds a merge of less than GrowthFactor, and so its requests.
	MaxEarlyMergeBytes int64
}

const (
	// minEarlyGrowth bounds the rewrites of a byte by early merges.
	minEarlyGrowth = 1.5
	// earlyMergeRequestBytes stands for the two PUTs that an early merge adds to the bill. A node with few reads
	// therefore makes none.
	earlyMergeRequestBytes = 1 << 20
)

// SelectRunsForReads is SelectRuns for the merge that gains most by cost, if any gains.
func (p Policy) SelectRunsForReads(runBytes []int64, cost ReadCost) (start, end int) {
	var bestGainBytes int64
	for first := range runBytes {
		var totalBytes, maxBytes int64
		for last := first; last < min(len(runBytes), first+maxMergeWidth); last++ {
			if runBytes[last] == Busy || p.IsSealed(runBytes[last]) {
				break
			}
			totalBytes, maxBytes = totalBytes+runBytes[last], max(maxBytes, runBytes[last])
			growth, gainBytes := float64(totalBytes)/float64(maxBytes), int64(last-first)*cost.RunBytes-totalBytes
			if growth < p.GrowthFactor {
				gainBytes -= earlyMergeRequestBytes
			}
			isAllowed := growth >= p.GrowthFactor || growth >= minEarlyGrowth && totalBytes <= cost.MaxEarlyMergeBytes
			if isAllowed && gainBytes > bestGainBytes {
				bestGainBytes, start, end = gainBytes, first, last+1
			}
		}
	}
	return start, end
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
