package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const latencyTarget = 20 * time.Millisecond

// latencies counts a failure as requestTimeout. The zero value is empty.
type latencies struct {
	microseconds            *hdrhistogram.Histogram
	failureCount, slowCount int64
}

func (l *latencies) record(latency time.Duration, isFailed bool) {
	if l.microseconds == nil {
		l.microseconds = hdrhistogram.New(10, requestTimeout.Microseconds(), 2)
	}
	if isFailed {
		l.failureCount++
		latency = requestTimeout
	}
	if latency > latencyTarget {
		l.slowCount++
	}
	_ = l.microseconds.RecordValue(min(latency, requestTimeout).Microseconds()) // It fails only outside the range.
}

// summary has latencies from the scheduled time of each request.
type summary struct {
	Count        int64   `json:"count"`
	FailureCount int64   `json:"failed"`
	SlowCount    int64   `json:"over_20_ms"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
}

func (l *latencies) summarize() summary {
	if l.microseconds == nil {
		return summary{}
	}
	getMs := func(percentile float64) float64 { return float64(l.microseconds.ValueAtPercentile(percentile)) / 1000 }
	return summary{l.microseconds.TotalCount(), l.failureCount, l.slowCount, getMs(50), getMs(99)}
}

func (s summary) String() string {
	return fmt.Sprintf("%9d requests, p50 %8.2f ms, p99 %8.2f ms, %6.2f%% over %v, %d failed",
		s.Count, s.P50Ms, s.P99Ms, 100*float64(s.SlowCount)/float64(s.Count), latencyTarget, s.FailureCount)
}

// period holds the requests that were scheduled in a phase, or in one second of it.
type period struct{ writes, reads, movedReads latencies }

type periodSummary struct {
	Writes summary `json:"writes"`
	Reads  summary `json:"reads"`
	// MovedReads are the reads of the shards that a killed node owned.
	MovedReads summary `json:"moved_reads,omitzero"`
}

func (p *period) summarize() periodSummary {
	return periodSummary{p.writes.summarize(), p.reads.summarize(), p.movedReads.summarize()}
}

// recorder collects the latencies of one phase.
type recorder struct {
	startedAt   time.Time
	duration    time.Duration
	movedShards map[int]bool
	// sendDelays belongs to the sending goroutine. It shows whether the generator was the limit.
	sendDelays latencies

	mutex   sync.Mutex
	total   period
	seconds []period
	kinds   [kindCount]latencies
}

func (r *recorder) record(kind requestKind, shard int, scheduledAt time.Time, isFailed bool) {
	latency, second := time.Since(scheduledAt), int(scheduledAt.Sub(r.startedAt)/time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for second >= len(r.seconds) {
		r.seconds = append(r.seconds, period{})
	}
	r.kinds[kind].record(latency, isFailed)
	for _, p := range []*period{&r.total, &r.seconds[second]} {
		if kind == kindWrite {
			p.writes.record(latency, isFailed)
		} else if p.reads.record(latency, isFailed); r.movedShards[shard] {
			p.movedReads.record(latency, isFailed)
		}
	}
}

// phaseResult is one line of the JSON output.
type phaseResult struct {
	Phase     string    `json:"phase"`
	StartedAt time.Time `json:"started_at"`
	Seconds   float64   `json:"seconds"`
	periodSummary
	Kinds     map[string]summary `json:"kinds"`
	SendDelay summary            `json:"send_delay"`
	// ReadsSlowUntil is the end of the last whole second whose read p99 missed latencyTarget, on the moved shards if there are any.
	ReadsSlowUntil int `json:"reads_slow_until_s"`
	// Bucket counts all requests of the nodes, also those of background work.
	Bucket   *bucketStats    `json:"bucket,omitempty"`
	Timeline []periodSummary `json:"timeline"`
}

func (r *recorder) summarize(phase string) *phaseResult {
	result := &phaseResult{Phase: phase, StartedAt: r.startedAt, Seconds: r.duration.Seconds(), periodSummary: r.total.summarize(), Kinds: map[string]summary{}}
	result.SendDelay = r.sendDelays.summarize()
	for kind, name := range kindNames {
		result.Kinds[name] = r.kinds[kind].summarize()
	}
	for second := range min(len(r.seconds), int(r.duration/time.Second)) {
		s := r.seconds[second].summarize()
		if result.Timeline = append(result.Timeline, s); r.movedShards != nil {
			s.Reads = s.MovedReads
		}
		if s.Reads.SlowCount > s.Reads.Count/100 {
			result.ReadsSlowUntil = second + 1
		}
	}
	return result
}

// print assumes that each of partCount generators has sent as many reads as this one.
func (r *phaseResult) print(partCount int) {
	report("%s: the last second with a read p99 over %v was number %d of %d", r.Phase, latencyTarget, r.ReadsSlowUntil, len(r.Timeline))
	printRow := func(name string, s summary) {
		if s.Count > 0 {
			report("  %-12s %v", name, s)
		}
	}
	for _, name := range kindNames {
		printRow(name, r.Kinds[name])
	}
	printRow("all reads", r.Reads)
	printRow("moved reads", r.MovedReads)
	printRow("send delay", r.SendDelay)
	if b := r.Bucket; b != nil {
		seconds := time.Since(r.StartedAt).Seconds() // Includes the wait for the last replies.
		report("  bucket: %.2f GETs for 100 reads, %.0f GETs/s, %.0f MB/s read, %.1f write-class requests/s, %d throttled",
			100*float64(b.Get)/float64(r.Reads.Count)/float64(partCount), float64(b.Get)/seconds, float64(b.BytesOut)/1e6/seconds,
			float64(b.Put+b.List+b.Delete)/seconds, b.Throttled)
	}
}
