package compaction

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// simulatePolicy applies a policy to checkpoints whose sizes vary by the factor spread, and returns
// the bytes written for each byte checkpointed, the merges for each checkpoint, and the run counts.
func simulatePolicy(
	p Policy, checkpointCount int, spread int64,
) (amplification, mergeRatio, meanRunCount float64, maxRunCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	var runBytes []int64
	var addedBytes, writtenBytes int64
	for range checkpointCount {
		runBytes = slices.Insert(runBytes, 0, 1000+random.Int64N(1000*(spread-1)+1))
		addedBytes += runBytes[0]
		for start, end := p.SelectRuns(runBytes); start < end; start, end = p.SelectRuns(runBytes) {
			var mergedBytes int64
			for _, sizeBytes := range runBytes[start:end] {
				mergedBytes += sizeBytes
			}
			runBytes = slices.Replace(runBytes, start, end, mergedBytes)
			writtenBytes += mergedBytes
			mergeRatio += 1 / float64(checkpointCount)
		}
		meanRunCount += float64(len(runBytes)) / float64(checkpointCount)
		maxRunCount = max(maxRunCount, len(runBytes))
	}
	return 1 + float64(writtenBytes)/float64(addedBytes), mergeRatio, meanRunCount, maxRunCount
}

// TestPolicyBoundsRunsAndRewrites logs, with -v, the table in journal/decisions/compaction-policy.md.
func TestPolicyBoundsRunsAndRewrites(t *testing.T) {
	for _, p := range []Policy{
		{1.1, 64, 0}, {1.5, 64, 0}, {2.5, 64, 0}, {3.5, 64, 0}, {5, 64, 0}, {8, 64, 0}, {3.5, 12, 0}, DefaultPolicy,
	} {
		for _, spread := range []int64{2, 20} {
			amplification, mergeRatio, meanRunCount, maxRunCount := simulatePolicy(p, 4000, spread)
			t.Logf("%v, spread %2d: amplification %.1f, merges %.2f, runs %.1f, at most %d",
				p, spread, amplification, mergeRatio, meanRunCount, maxRunCount)
			if maxRunCount > p.MaxRunCount || p == DefaultPolicy && amplification > 7 {
				t.Errorf("%v has up to %d runs and an amplification of %.1f", p, maxRunCount, amplification)
			}
		}
	}
}

// A shard of the design load has a checkpoint of 8.8 MB every 10 minutes.
func TestAmplificationDoesNotGrowWithAge(t *testing.T) {
	const yearCheckpointCount, checkpointBytes, simulatedBytes = 52_560, 8_800_000, 1500
	p := DefaultPolicy
	p.SealedBytes = p.SealedBytes * simulatedBytes / checkpointBytes
	afterYear, _, _, _ := simulatePolicy(p, yearCheckpointCount, 2)
	afterThreeYears, _, _, maxRunCount := simulatePolicy(p, 3*yearCheckpointCount, 2)
	if afterThreeYears > afterYear+0.2 || maxRunCount > 80 {
		t.Errorf("the amplification is %.1f after a year and %.1f after three, with up to %d runs",
			afterYear, afterThreeYears, maxRunCount)
	}
}

func TestPolicyMergesRunsBetweenSealedOnes(t *testing.T) {
	p := Policy{GrowthFactor: 3.5, MaxRunCount: 4, SealedBytes: 100}
	if start, end := p.SelectRuns([]int64{1, 100, 100, 100, 100, 5, 5, 5, 5, 100}); start != 5 || end != 9 {
		t.Errorf("the selection is [%d, %d), expected [5, 9)", start, end)
	}
}

func TestPolicySkipsBusyRuns(t *testing.T) {
	if start, end := DefaultPolicy.SelectRuns([]int64{1, 1, Busy, 5, 5, 5, 5, 100}); start != 3 || end != 7 {
		t.Errorf("the selection is [%d, %d), expected [3, 7)", start, end)
	}
}

func TestMergesForReadsRepayTheirCost(t *testing.T) {
	const mebibyte = 1 << 20
	p, random := Policy{GrowthFactor: 3.5, SealedBytes: 30 * mebibyte}, rand.New(rand.NewPCG(1, 1))
	earlyCount := 0
	for range 10_000 {
		runBytes := make([]int64, random.IntN(12))
		for index := range runBytes {
			runBytes[index] = max(random.Int64N(mebibyte<<random.IntN(7))-mebibyte/8, Busy) | 1
		}
		cost := ReadCost{RunBytes: random.Int64N(mebibyte << random.IntN(8)), MaxEarlyMergeBytes: 16 * mebibyte}
		start, end := p.SelectRunsForReads(runBytes, cost)
		if start == end {
			continue
		}
		inputs, totalBytes := runBytes[start:end], int64(0)
		for _, sizeBytes := range inputs {
			totalBytes += sizeBytes
		}
		growth := float64(totalBytes) / float64(slices.Max(inputs))
		if growth < p.GrowthFactor {
			earlyCount++
		}
		if slices.Contains(inputs, Busy) || slices.ContainsFunc(inputs, p.IsSealed) || growth < minEarlyGrowth ||
			totalBytes >= int64(len(inputs)-1)*cost.RunBytes ||
			growth < p.GrowthFactor && totalBytes > cost.MaxEarlyMergeBytes {
			t.Fatalf("%+v selects [%d, %d) of %v", cost, start, end, runBytes)
		}
	}
	if earlyCount == 0 {
		t.Error("no merge was early")
	}
}
