package logstream

import (
	"slices"
	"time"
)

const (
	// FlushDeadline is how long an acknowledged write may stay outside the bucket.
	FlushDeadline = 5 * time.Second
	// MaxUnflushedAge is the age of the oldest unflushed write beyond which writes are refused, except in a brownout.
	MaxUnflushedAge = 4 * time.Second
	// followerDeadline leaves slack for timer granularity.
	followerDeadline = FlushDeadline - 250*time.Millisecond

	// PlannedDeadline leaves slack for the shortest delay and for timer granularity. A node whose
	// last flush took longer refuses writes.
	PlannedDeadline  = FlushDeadline - minDelay - 50*time.Millisecond
	maxOwnerDelay    = time.Second
	maxFollowerDelay = 3 * time.Second
	minDelay         = 550 * time.Millisecond

	// maxTransferTime is how long a segment should need on its connection, unless it has under undividedBytes. Those
	// are a flush at the spike, whose latency in a brownout says nothing about the speed of connections.
	maxTransferTime = time.Second
	undividedBytes  = 2 << 20
)

// Policy decides when entries are flushed, from the latency of recent PUTs.
type Policy struct {
	latencies [8]time.Duration
	count     int
	// speeds has the size of each PUT over its latency, in bytes a second.
	speeds [8]float64
}

// RecordLatency adds the time that a segment took to store, retries included.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.latencies[p.count%len(p.latencies)] = latency
	p.count++
}

func (p *Policy) recordPut(sizeBytes int64, latency time.Duration) {
	p.speeds[p.count%len(p.speeds)] = float64(sizeBytes) / max(latency, time.Millisecond).Seconds()
	p.RecordLatency(latency)
}

// getTransferBytes returns what one connection is known to carry within maxTransferTime. TCP's acknowledgements
// do not show that, because the receiver's buffer takes megabytes at once.
func (p *Policy) getTransferBytes() int64 {
	return int64(slices.Max(p.speeds[:]) * maxTransferTime.Seconds())
}

func (p *Policy) estimateLatency() time.Duration { return slices.Max(p.latencies[:]) }

// GetOwnerDelay returns how long an owner collects entries for one segment. It leaves time for
// two PUTs in sequence: the owner's, and a follower's if the owner's does not arrive.
func (p *Policy) GetOwnerDelay() time.Duration {
	return min(max(PlannedDeadline-2*p.estimateLatency(), minDelay), maxOwnerDelay)
}

// GetFollowerDelay returns how long a follower waits for the owner's flush before it starts its own.
func (p *Policy) GetFollowerDelay() time.Duration {
	return min(max(followerDeadline-p.estimateLatency(), minDelay), maxFollowerDelay)
}

func (p *Policy) getLastLatency() time.Duration {
	return p.latencies[(p.count+len(p.latencies)-1)%len(p.latencies)]
}

// IsTooSlow reports whether the last PUT took so long that a new write would miss the deadline.
func (p *Policy) IsTooSlow() bool { return p.getLastLatency() > PlannedDeadline }
