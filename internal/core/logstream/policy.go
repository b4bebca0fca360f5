package logstream

import (
	"slices"
	"time"
)

const (
	// FlushDeadline is how long an acknowledged write may stay outside the bucket.
	FlushDeadline = 5 * time.Second
	// MaxUnflushedAge is the age of the oldest unflushed write beyond which writes are refused.
	MaxUnflushedAge = 4 * time.Second

	// PlannedDeadline leaves slack for the shortest delay and for timer granularity. A node whose
	// last flush took longer refuses writes.
	PlannedDeadline  = FlushDeadline - minDelay - 50*time.Millisecond
	maxOwnerDelay    = time.Second
	maxFollowerDelay = 3 * time.Second
	minDelay         = 550 * time.Millisecond
)

// Policy decides when entries are flushed, from the latency of recent PUTs.
type Policy struct {
	latencies [8]time.Duration
	count     int
}

// RecordLatency adds the time that a segment took to store, retries included.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.latencies[p.count%len(p.latencies)] = latency
	p.count++
}

func (p *Policy) estimateLatency() time.Duration { return slices.Max(p.latencies[:]) }

// GetOwnerDelay returns how long an owner collects entries for one segment. It leaves time for
// two PUTs in sequence: the owner's, and a follower's if the owner's does not arrive.
func (p *Policy) GetOwnerDelay() time.Duration {
	return min(max(PlannedDeadline-2*p.estimateLatency(), minDelay), maxOwnerDelay)
}

// GetFollowerDelay returns how long a follower waits for the owner's flush before it starts its own.
func (p *Policy) GetFollowerDelay() time.Duration {
	return min(max(FlushDeadline-250*time.Millisecond-p.estimateLatency(), minDelay), maxFollowerDelay)
}

// IsTooSlow reports whether the last PUT took so long that a new write would miss the deadline.
func (p *Policy) IsTooSlow() bool {
	return p.count > 0 && p.latencies[(p.count-1)%len(p.latencies)] > PlannedDeadline
}
