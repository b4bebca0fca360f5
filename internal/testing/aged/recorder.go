package main

import (
	"slices"
	"sync"
	"time"
)

// recorder collects the latencies of one phase, and keeps an interval only until its last reply.
type recorder struct {
	phase          *phase
	startedAt      time.Time
	intervalLength time.Duration

	mutex sync.Mutex
	// open is in time order.
	open  []*interval
	kinds [kindCount]latencies

	// The other fields belong to the caller of takeFinished.
	total interval
	// readsSlowUntil is the end of the last interval whose read p99 missed latencyTarget, on the moved shards if there are any.
	readsSlowUntil time.Duration
}

// recordRequest returns the interval of a request that is about to be sent. Intervals follow the wall
// clock, so that those of several generators can be merged.
func (r *recorder) recordRequest(scheduledAt time.Time) *interval {
	start := scheduledAt.Truncate(r.intervalLength)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.open) == 0 || start.After(r.open[len(r.open)-1].Time) {
		r.open = append(r.open, &interval{Phase: r.phase.name, Time: start})
	}
	current := r.open[len(r.open)-1]
	current.SendDelays.record(time.Since(scheduledAt), false)
	return current
}

func (r *recorder) recordReply(sent *request, isFailed bool) {
	latency := time.Since(sent.scheduledAt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sent.kind == kindWrite {
		sent.interval.Writes.record(latency, isFailed)
		return
	}
	r.kinds[sent.kind].record(latency, isFailed)
	if sent.interval.Reads.record(latency, isFailed); r.phase.movedShards[sent.shard] {
		sent.interval.MovedReads.record(latency, isFailed)
	}
}

// takeFinished removes and returns the intervals that have all replies. The last one stays while isSending.
func (r *recorder) takeFinished(isSending bool) []*interval {
	r.mutex.Lock()
	count := 0
	for count < len(r.open) && r.open[count].countPending() == 0 && (count+1 < len(r.open) || !isSending) {
		count++
	}
	finished := slices.Clone(r.open[:count])
	r.open = slices.Delete(r.open, 0, count)
	r.mutex.Unlock()

	for _, next := range finished {
		r.total.addRequests(next)
		reads := next.Reads
		if r.phase.movedShards != nil {
			reads = next.MovedReads
		}
		if reads.SlowCount > max(reads.Count/100, minSlowCount) {
			r.readsSlowUntil = next.Time.Add(r.intervalLength).Sub(r.startedAt)
		}
	}
	return finished
}

// minSlowCount keeps a few reads of history from deciding the p99 of a phase's partial last interval.
const minSlowCount = 10

func (r *recorder) printSummary() {
	report("%s, %.0f s: the read p99 was within %v after %.1f s", r.phase.name, time.Since(r.startedAt).Seconds(), latencyTarget, r.readsSlowUntil.Seconds())
	r.total.printSummary()
	for kind, name := range kindNames {
		r.kinds[kind].printSummary(name)
	}
}
