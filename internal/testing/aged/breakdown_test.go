package aged

import (
	"math"
	"testing"
	"time"
)

func TestBreakdownAttributesTheSlowestCallsToTheirOwnStage(t *testing.T) {
	var typical, slow breakdown
	for range 990 {
		typical.record(&sample{outcome: outcome{latency: 3 * time.Millisecond, replicationWait: 2 * time.Millisecond}})
	}
	for range 10 {
		slow.record(&sample{outcome: outcome{latency: 100 * time.Millisecond, bucketWait: 90 * time.Millisecond}})
	}
	typical.add(slow)
	for _, test := range []struct {
		from, to   float64
		expectedUs [stageCount]float64
	}{
		{0.45, 0.55, [stageCount]float64{stageReplication: 2000, stageRest: 1000}},
		{0.99, 1, [stageCount]float64{stageTables: 90_000, stageRest: 10_000}},
	} {
		sums := typical.sumRange(test.from, test.to)
		for stage, expectedUs := range test.expectedUs {
			if meanUs := sums.Microseconds[stage] / sums.Count; !(math.Abs(meanUs-expectedUs) < 1) {
				t.Errorf("stage %d from quantile %v takes %v µs, expected %v", stage, test.from, meanUs, expectedUs)
			}
		}
	}
}
