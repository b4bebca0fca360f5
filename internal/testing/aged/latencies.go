package aged

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	latencyTarget = 20 * time.Millisecond
	// minBucketWait tells a wait for the bucket from one for the disk, which nodes report together. It is below
	// the stand-in's least latency of 50 ms, since a call can join a GET that has begun.
	minBucketWait = 20 * time.Millisecond
)

// outcome describes one call.
type outcome struct {
	latency, bucketWait time.Duration
	// queueWait and replicationWait are what the owner reports.
	queueWait, replicationWait time.Duration
	failure                    error
}

// histogram has HdrHistogram's compressed encoding as its text form.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() *histogram {
	return &histogram{hdrhistogram.New(10, requestTimeout.Microseconds(), 2)}
}

func (h *histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}

// latencies counts from the scheduled time of each request, and a failure as requestTimeout. The zero value is empty.
type latencies struct {
	Count           int64      `json:"count"`
	FailureCount    int64      `json:"failed"`
	SlowCount       int64      `json:"over_20_ms"`
	BucketWaitCount int64      `json:"waited_for_bucket"`
	Microseconds    *histogram `json:"histogram_us"`
}

func (l *latencies) record(o outcome) {
	l.Count++
	if l.Microseconds == nil {
		l.Microseconds = newHistogram()
	}
	if o.failure != nil {
		l.FailureCount++
		o.latency = requestTimeout
	}
	if o.latency > latencyTarget {
		l.SlowCount++
	}
	if o.bucketWait >= minBucketWait {
		l.BucketWaitCount++
	}
	_ = l.Microseconds.RecordValue(min(o.latency, requestTimeout).Microseconds()) // It fails only outside the range.
}

func (l *latencies) add(other *latencies) {
	if other == nil || other.Microseconds == nil {
		return
	}
	if l.Microseconds == nil {
		l.Microseconds = newHistogram()
	}
	l.Microseconds.Merge(other.Microseconds.Histogram)
	l.Count += other.Count
	l.FailureCount += other.FailureCount
	l.SlowCount += other.SlowCount
	l.BucketWaitCount += other.BucketWaitCount
}

func (l *latencies) getPercentileMs(percentile float64) float64 {
	if l.Microseconds == nil {
		return 0
	}
	return float64(l.Microseconds.ValueAtPercentile(percentile)) / 1000
}

func (l *latencies) getPercentage(count int64) float64 {
	return 100 * float64(count) / float64(max(l.Count, 1))
}

const latenciesHeader = "                               count   p50 ms    p99 ms  max ms  " +
	"over 20 ms  bucket wait   failed"

func (l *latencies) formatRow(name string) string {
	return fmt.Sprintf("  %-24s %9d %8.2f %9.2f %7.0f %10.3f%% %11.3f%% %8d", name, l.Count,
		l.getPercentileMs(50), l.getPercentileMs(99), l.getPercentileMs(100),
		l.getPercentage(l.SlowCount), l.getPercentage(l.BucketWaitCount), l.FailureCount)
}
