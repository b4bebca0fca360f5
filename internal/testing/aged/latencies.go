package main

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const latencyTarget = 20 * time.Millisecond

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
	Count        int64      `json:"count"`
	FailureCount int64      `json:"failed"`
	SlowCount    int64      `json:"over_20_ms"`
	Microseconds *histogram `json:"histogram_us"`
}

func (l *latencies) record(latency time.Duration, isFailed bool) {
	if l.Count++; l.Microseconds == nil {
		l.Microseconds = newHistogram()
	}
	if isFailed {
		l.FailureCount++
		latency = requestTimeout
	}
	if latency > latencyTarget {
		l.SlowCount++
	}
	_ = l.Microseconds.RecordValue(min(latency, requestTimeout).Microseconds()) // It fails only outside the range.
}

func (l *latencies) add(other latencies) {
	if other.Microseconds == nil {
		return
	}
	if l.Microseconds == nil {
		l.Microseconds = newHistogram()
	}
	l.Microseconds.Merge(other.Microseconds.Histogram)
	l.Count, l.FailureCount, l.SlowCount = l.Count+other.Count, l.FailureCount+other.FailureCount, l.SlowCount+other.SlowCount
}

func (l *latencies) getPercentileMs(percentile float64) float64 {
	if l.Microseconds == nil {
		return 0
	}
	return float64(l.Microseconds.ValueAtPercentile(percentile)) / 1000
}

func (l *latencies) printSummary(name string) {
	if l.Count > 0 {
		report("  %-12s %9d requests, p50 %8.2f ms, p99 %8.2f ms, max %5.0f ms, %6.2f%% over %v, %d failed", name, l.Count,
			l.getPercentileMs(50), l.getPercentileMs(99), l.getPercentileMs(100), 100*float64(l.SlowCount)/float64(l.Count), latencyTarget, l.FailureCount)
	}
}

// interval is a line of the JSON output. It has either the requests that were scheduled from Time on,
// or the stand-in's counts at Time.
type interval struct {
	Phase  string    `json:"phase,omitempty"`
	Time   time.Time `json:"time"`
	Writes latencies `json:"writes,omitzero"`
	Reads  latencies `json:"reads,omitzero"`
	// MovedReads are the reads of the shards that a killed node owned.
	MovedReads latencies `json:"moved_reads,omitzero"`
	// SendDelays shows whether the generator was the limit.
	SendDelays latencies    `json:"send_delays,omitzero"`
	Bucket     *bucketStats `json:"bucket,omitempty"`
}

func (i *interval) countPending() int64 { return i.SendDelays.Count - i.Writes.Count - i.Reads.Count }

func (i *interval) addRequests(other *interval) {
	i.Writes.add(other.Writes)
	i.Reads.add(other.Reads)
	i.MovedReads.add(other.MovedReads)
	i.SendDelays.add(other.SendDelays)
}

func (i *interval) printSummary() {
	i.Writes.printSummary("writes")
	i.Reads.printSummary("reads")
	i.MovedReads.printSummary("moved reads")
	i.SendDelays.printSummary("send delay")
}

func (i *interval) formatRow() string {
	return fmt.Sprintf("%s %10d %9.1f %10d %8.1f %8.1f %8d", i.Time.UTC().Format(time.TimeOnly), i.Writes.Count, i.Writes.getPercentileMs(99),
		i.Reads.Count, i.Reads.getPercentileMs(99), i.SendDelays.getPercentileMs(99), i.Writes.FailureCount+i.Reads.FailureCount)
}

const rowHeader = "UTC          writes write p99      reads read p99 send p99   failed"
