package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatencyMicroseconds = int64(time.Hour / time.Microsecond)
	// reportDigits is accurate to 0.1% and takes 190 KB. timelineDigits is accurate to 6% and takes 4 KB.
	reportDigits   = 3
	timelineDigits = 1
)

// Histogram counts latencies, and failures as infinite latencies. It is not synchronized.
type Histogram struct {
	microseconds    *hdrhistogram.Histogram
	maxMicroseconds int64
	failureCount    int64
	// maxFailedMicroseconds is the longest wait for a failure.
	maxFailedMicroseconds int64
}

// NewHistogram returns an empty histogram with the precision of a report.
func NewHistogram() *Histogram { return newHistogram(reportDigits) }

func newHistogram(digitCount int) *Histogram {
	return &Histogram{microseconds: hdrhistogram.New(1, maxLatencyMicroseconds, digitCount)}
}

// Record counts one request.
func (h *Histogram) Record(latency time.Duration, isFailed bool) {
	microseconds := min(max(latency.Microseconds(), 0), maxLatencyMicroseconds)
	if isFailed {
		h.failureCount, h.maxFailedMicroseconds = h.failureCount+1, max(h.maxFailedMicroseconds, microseconds)
		return
	}
	h.maxMicroseconds = max(h.maxMicroseconds, microseconds)
	_ = h.microseconds.RecordValue(microseconds) // It fails only outside the range.
}

// Merge adds the requests of other.
func (h *Histogram) Merge(other *Histogram) {
	h.microseconds.Merge(other.microseconds)
	h.maxMicroseconds = max(h.maxMicroseconds, other.maxMicroseconds)
	h.maxFailedMicroseconds = max(h.maxFailedMicroseconds, other.maxFailedMicroseconds)
	h.failureCount += other.failureCount
}

func (h *Histogram) countSuccesses() int64 { return h.microseconds.TotalCount() }

// getQuantile returns the lowest latency that at least the given fraction of requests met.
func (h *Histogram) getQuantile(fraction float64) Milliseconds {
	successCount := h.countSuccesses()
	rank := math.Ceil(fraction * float64(successCount+h.failureCount))
	switch {
	case rank == 0:
		return 0
	case rank > float64(successCount):
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(min(h.microseconds.ValueAtPercentile(100*rank/float64(successCount)), h.maxMicroseconds)) / 1000
}

// Summarize returns the quantiles of a report.
func (h *Histogram) Summarize() Latency {
	return Latency{
		Count: h.countSuccesses() + h.failureCount, FailedCount: h.failureCount,
		P50: h.getQuantile(0.5), P99: h.getQuantile(0.99), P999: h.getQuantile(0.999), P9999: h.getQuantile(0.9999),
		Max: h.getQuantile(1), LongestWait: Milliseconds(max(h.maxMicroseconds, h.maxFailedMicroseconds)) / 1000,
	}
}

type encodedHistogram struct {
	DigitCount            int   `json:"digits"`
	MaxMicroseconds       int64 `json:"max_us"`
	FailureCount          int64 `json:"failures"`
	MaxFailedMicroseconds int64 `json:"max_failed_us,omitempty"`
	// Buckets holds pairs of a latency in microseconds and its count.
	Buckets [][2]int64 `json:"buckets"`
}

// MarshalJSON encodes the buckets that are not empty.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{
		int(h.microseconds.SignificantFigures()), h.maxMicroseconds, h.failureCount, h.maxFailedMicroseconds, nil,
	}
	for _, bar := range h.microseconds.Distribution() {
		if bar.Count > 0 {
			encoded.Buckets = append(encoded.Buckets, [2]int64{bar.From, bar.Count})
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	const maxCount = 1 << 44
	var encoded encodedHistogram
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	if err := checkRange("histogram digits", encoded.DigitCount, timelineDigits, reportDigits); err != nil {
		return err
	}
	*h = *newHistogram(encoded.DigitCount)
	h.maxMicroseconds = encoded.MaxMicroseconds
	h.failureCount = encoded.FailureCount
	h.maxFailedMicroseconds = encoded.MaxFailedMicroseconds
	for _, bucket := range encoded.Buckets {
		if bucket[0] < 0 || bucket[1] < 0 || bucket[1] > maxCount ||
			h.microseconds.RecordValues(bucket[0], bucket[1]) != nil {
			return fmt.Errorf("histogram bucket %v is out of range", bucket)
		}
	}
	return checkRange("histogram failures", h.failureCount, 0, maxCount)
}

// Milliseconds is a latency. Infinity is null in JSON.
type Milliseconds float64

// MarshalJSON encodes infinity as null.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// Latency holds the quantiles of Count requests.
type Latency struct {
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50"`
	P99   Milliseconds `json:"p99"`
	P999  Milliseconds `json:"p999"`
	P9999 Milliseconds `json:"p9999"`
	Max   Milliseconds `json:"max"`
	// FailedCount is a part of Count.
	FailedCount int64 `json:"failed,omitempty"`
	// LongestWait is Max, except that a failed request counts with the time until it failed.
	LongestWait Milliseconds `json:"longest_wait"`
}

func (l Latency) String() string {
	text := fmt.Sprintf("p50 %.2f  p99 %.2f  p99.9 %.2f  p99.99 %.2f  max %.2f ms",
		l.P50, l.P99, l.P999, l.P9999, l.Max)
	if l.FailedCount > 0 {
		text += fmt.Sprintf("; longest wait %.2f ms", l.LongestWait)
	}
	return text
}
