// Package histogram records distributions of durations without locks or allocation.
package histogram

import (
	"math"
	"time"
)

// Bucket bounds are the whole microseconds with at most two significant digits, up to 1,000 s. A
// decimal scale makes limits such as 20 ms and 15 s exact bounds.
const (
	bucketsPerDecade = 90
	decadeCount      = 8
	// The first 10 buckets end at 1 to 10 µs.
	bucketCount = 10 + decadeCount*bucketsPerDecade
	// maxDuration is the last bound. Longer durations are recorded as maxDuration.
	maxDuration = 1000 * time.Second
)

// Histogram is a distribution of durations. The zero value is empty, and assignment copies it. It
// is not safe for concurrent use.
type Histogram struct {
	counts [bucketCount]uint64
	count  uint64
	// sumSeconds is not a Duration, which would overflow after a total of 292 years.
	sumSeconds float64
}

// Observe records one duration.
func (h *Histogram) Observe(duration time.Duration) {
	duration = min(max(duration, 0), maxDuration)
	h.counts[findBucket(duration)]++
	h.count++
	h.sumSeconds += duration.Seconds()
}

// Count returns the number of observations.
func (h *Histogram) Count() uint64 { return h.count }

// SumSeconds returns the total of the observations.
func (h *Histogram) SumSeconds() float64 { return h.sumSeconds }

// CountAtMost returns the number of observations up to and including bound. It is exact if bound is
// whole microseconds with at most two significant digits; any other bound is rounded up to that.
func (h *Histogram) CountAtMost(bound time.Duration) uint64 {
	var total uint64
	for _, count := range h.counts[:findBucket(min(bound, maxDuration))+1] {
		total += count
	}
	return total
}

// GetQuantile returns the duration that the fraction quantile (0 to 1) of the observations does not
// exceed, within 5% or 0.5 µs. It returns 0 for an empty histogram.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	rank := max(uint64(math.Ceil(quantile*float64(h.count))), 1)
	var total uint64
	for index, count := range h.counts[:] {
		total += count
		if total >= rank {
			return (getLowerBound(index) + getLowerBound(index+1)) / 2
		}
	}
	return 0
}

// Add records the observations of other.
func (h *Histogram) Add(other *Histogram) {
	h.count, h.sumSeconds = h.count+other.count, h.sumSeconds+other.sumSeconds
	for index := range h.counts {
		h.counts[index] += other.counts[index]
	}
}

// Subtract returns the observations made since earlier, which must be a copy of h.
func (h *Histogram) Subtract(earlier *Histogram) Histogram {
	difference := Histogram{count: h.count - earlier.count, sumSeconds: h.sumSeconds - earlier.sumSeconds}
	for index := range difference.counts {
		difference.counts[index] = h.counts[index] - earlier.counts[index]
	}
	return difference
}

// findBucket returns the index of the bucket that holds duration. A bucket excludes its lower bound
// and includes its upper bound, as in Prometheus.
func findBucket(duration time.Duration) int {
	digits, decade := uint64(max(duration-1, 0)/time.Microsecond), 0
	for digits >= 100 {
		digits /= 10
		decade++
	}
	return decade*bucketsPerDecade + int(digits)
}

func getLowerBound(index int) time.Duration {
	unit := time.Microsecond
	for index >= 100 {
		index -= bucketsPerDecade
		unit *= 10
	}
	return time.Duration(index) * unit
}
