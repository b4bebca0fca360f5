package logstream

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// FlushDeadline is how long an acknowledged write may stay outside the bucket.
	FlushDeadline = 5 * time.Second
	// MaxUnflushedAge is the age of the oldest unflushed write beyond which writes are refused, except in a brownout.
	MaxUnflushedAge = 4 * time.Second
	// MaxBrownoutAge leaves slack for timer granularity.
	MaxBrownoutAge = FlushDeadline - 250*time.Millisecond

	// PlannedDeadline leaves slack for the shortest delay and for timer granularity. A node whose
	// last flush took longer refuses writes.
	PlannedDeadline  = FlushDeadline - minDelay - 50*time.Millisecond
	maxOwnerDelay    = time.Second
	maxFollowerDelay = 3 * time.Second
	minDelay         = 550 * time.Millisecond
	// DeliveryDelay is the age by which an owner in a brownout has announced that the bucket has received an entry.
	DeliveryDelay = minDelay + 250*time.Millisecond
	// brownoutLatency is the highest that leaves time for a follower's PUT after the owner's.
	brownoutLatency = (MaxBrownoutAge - minDelay) / 2

	// maxTransferTime is how long a segment should need on its connection, unless it has under undividedBytes. Those
	// are a flush at the spike, whose latency in a brownout says nothing about the speed of connections.
	maxTransferTime = time.Second
	undividedBytes  = 2 << 20
)

// Policy decides when entries are flushed, from the latency of recent PUTs.
type Policy struct {
	latencies [8]time.Duration
	count     int
	// misses has a bit for each PUT, the newest lowest, which is set if it exceeded PlannedDeadline.
	misses uint64
	// speeds has the size of each PUT over its latency, in bytes a second.
	speeds [8]float64
}

// RecordLatency adds the time that a segment took to store, retries included.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.latencies[p.count%len(p.latencies)] = latency
	p.count++
	p.misses <<= 1
	if latency > PlannedDeadline {
		p.misses |= 1
	}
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
	return min(max(MaxBrownoutAge-p.estimateLatency(), minDelay), maxFollowerDelay)
}

// IsBrownout reports whether PUTs are too slow for two in sequence. Followers would then flush every entry before the
// owner's PUT can end. See journal/brownouts.md.
func (p *Policy) IsBrownout() bool { return p.estimateLatency() > brownoutLatency }

// GetMaxUnflushedAge returns the age of the oldest unflushed write beyond which writes are refused. In a brownout,
// MaxUnflushedAge is no sign that the bucket has failed.
func (p *Policy) GetMaxUnflushedAge() time.Duration {
	if p.IsBrownout() {
		return MaxBrownoutAge
	}
	return MaxUnflushedAge
}

// IsTooSlow reports whether a new write is likely to miss the deadline: the last PUT has, or two of the last four
// have and the last does not show the end of the brownout.
func (p *Policy) IsTooSlow() bool {
	return p.misses&1 != 0 ||
		bits.OnesCount64(p.misses&0b1111) > 1 && p.latencies[(p.count-1)%len(p.latencies)] > brownoutLatency
}
