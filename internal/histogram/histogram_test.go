package histogram

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func drawDurations(t *rapid.T, label string) []time.Duration {
	duration := rapid.Map(rapid.Int64Range(0, int64(maxDuration)), func(value int64) time.Duration {
		return time.Duration(value)
	})
	return rapid.SliceOfN(duration, 1, 200).Draw(t, label)
}

func observeAll(h *Histogram, durations []time.Duration) {
	for _, duration := range durations {
		h.Observe(duration)
	}
}

func TestQuantileIsWithinFivePercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		durations := drawDurations(t, "durations")
		quantile := rapid.Float64Range(0, 1).Draw(t, "quantile")
		var h Histogram
		observeAll(&h, durations)
		slices.Sort(durations)
		expected := durations[max(int(math.Ceil(quantile*float64(len(durations)))), 1)-1]
		if actual := h.GetQuantile(quantile); (actual - expected).Abs() > max(expected/20, time.Microsecond/2) {
			t.Fatalf("quantile %v is %v, expected about %v", quantile, actual, expected)
		}
	})
}

func TestEveryBucketIncludesOnlyItsUpperBound(t *testing.T) {
	for index := 1; index < bucketCount; index++ {
		bound := getLowerBound(index)
		var h Histogram
		observeAll(&h, []time.Duration{bound - 1, bound, bound + 1})
		if count := h.CountAtMost(bound); count != 2 {
			t.Fatalf("CountAtMost(%v) = %d, expected 2", bound, count)
		}
	}
}

func TestSubtractLeavesLaterObservations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h, expected Histogram
		observeAll(&h, drawDurations(t, "earlier"))
		earlier := h
		later := drawDurations(t, "later")
		observeAll(&h, later)
		observeAll(&expected, later)
		actual := h.Subtract(&earlier)
		if actual.counts != expected.counts || actual.Count() != expected.Count() ||
			math.Abs(actual.SumSeconds()-expected.SumSeconds()) > 1e-6 {
			t.Fatalf("the difference has %d observations and %v s, expected %d and %v s",
				actual.Count(), actual.SumSeconds(), expected.Count(), expected.SumSeconds())
		}
	})
}

func TestDurationsOutOfRangeAreClamped(t *testing.T) {
	var h Histogram
	if quantile := h.GetQuantile(0.99); quantile != 0 {
		t.Errorf("an empty histogram has quantile %v", quantile)
	}
	observeAll(&h, []time.Duration{math.MinInt64, math.MaxInt64})
	if low, high := h.GetQuantile(0), h.GetQuantile(1); low > time.Microsecond || high < maxDuration*95/100 {
		t.Errorf("the extremes are %v and %v", low, high)
	}
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	b.ReportAllocs()
	const step, limit = 7919 * time.Microsecond, 20 * time.Millisecond
	for duration := time.Duration(0); b.Loop(); duration = (duration + step) % limit {
		h.Observe(duration)
	}
}
