package dispatch

import "time"

const (
	// A frame is held back for at most as long as the fastest call of the last samplePeriod took, within these
	// bounds. Unlike a mean, that latency includes neither the bucket nor this delay.
	minBatchInterval, maxBatchInterval = time.Millisecond, 8 * time.Millisecond
	samplePeriod                       = 100 * time.Millisecond
	// A batch lasts minBatchInterval less than that, since so much of a call is spent in busy nodes and not on the
	// network, but at least minHoldTime. See journal/decisions/read-latency.md.
	minHoldTime = 250 * time.Microsecond
	// Up to fewCallsCount outstanding calls, a batch takes only half of them, since more would save little.
	fewCallsCount = 8
	// Beyond maxBatchBytes on one connection, a larger write saves nothing.
	maxBatchBytes = 64 << 10
	// MaxIdleBufferBytes bounds each buffer of a connection that has nothing to write and no incomplete frame.
	MaxIdleBufferBytes = 256 << 10
)

// batch collects the frames of all links, so that they share system calls and wake-ups.
//
// It ends once it has 7/8 of the calls that were recently outstanding at once. So a lone call never
// waits, and callers that each wait for their reply end a batch by themselves. Calls that arrive
// regardless of replies make each batch larger than the last, until it lasts the whole interval. A client with
// few calls in an interval holds none, however many are outstanding: a batch would save it almost nothing.
type batch struct {
	// links have held output.
	links []*Link
	// The batch ends when callCount reaches targetCount, or at endsAt.
	callCount, targetCount int64
	endsAt                 time.Duration
	// outstandingCount counts the attempts after the last answered one of each connection. That leaves out slow
	// calls that later ones have passed. peakCount is its maximum during this batch.
	outstandingCount, peakCount int64

	// replyCount and minLatency describe the successes since sampledSince. They give the next interval.
	replyCount                         int
	minLatency, sampledSince, interval time.Duration
	isDense                            bool
	// drainedAt is when a leaky bucket, which drains fewCallsCount calls in each minBatchInterval, is empty.
	drainedAt time.Duration
}

func (d *Dispatcher) recordLatency(latency time.Duration) {
	b := &d.batch
	if b.replyCount == 0 || latency < b.minLatency {
		b.minLatency = latency
	}
	b.replyCount++
	elapsed := d.now - b.sampledSince
	if elapsed < samplePeriod {
		return
	}
	// It grows slowly, because all calls of one period may have waited for the bucket.
	b.interval = min(b.minLatency, b.interval+minBatchInterval/2, maxBatchInterval)
	// A longer interval pays only if it gives most connections a call, so that some share a packet.
	b.isDense = int(time.Duration(b.replyCount)*b.interval/elapsed) >= len(d.nodes)
	b.replyCount, b.sampledSince = 0, d.now
}

func (b *batch) recordArrivals(callCount int64, now time.Duration) {
	drainTime := time.Duration(callCount) * minBatchInterval / fewCallsCount
	b.drainedAt = min(max(b.drainedAt, now)+drainTime, now+maxBatchInterval)
}

// hasHighCallRate reports whether calls arrive fast enough to share system calls or packets.
func (b *batch) hasHighCallRate(now time.Duration) bool {
	return b.isDense || b.drainedAt-now > minBatchInterval
}

// holdOutput adds the link's output, with callCount new calls, to the batch.
func (l *Link) holdOutput(callCount int64) {
	b := &l.dispatcher.batch
	b.recordArrivals(callCount, l.dispatcher.now)
	b.callCount += callCount
	b.outstandingCount += callCount
	b.peakCount = max(b.peakCount, b.outstandingCount)
	if !l.isInBatch {
		l.isInBatch, b.links = true, append(b.links, l)
	}
	if len(l.output) >= maxBatchBytes || !l.hasCredit() {
		l.releaseOutput()
	}
	l.dispatcher.maybeEndBatch()
}

// expireBatch ends a batch that has waited in vain, because the load has fallen or a node is silent.
func (d *Dispatcher) expireBatch() {
	if b := &d.batch; len(b.links) > 0 && d.isDue(b.endsAt) {
		callCount := b.callCount
		d.maybeEndBatch()
		b.targetCount = min(b.targetCount, callCount)
	}
}

func (d *Dispatcher) maybeEndBatch() {
	b := &d.batch
	if len(b.links) == 0 || b.callCount < b.targetCount && b.hasHighCallRate(d.now) && !d.isDue(b.endsAt) {
		return
	}
	for _, l := range b.links {
		l.isInBatch = false
		l.releaseOutput()
	}
	targetCount := b.peakCount * 7 / 8
	if b.peakCount <= fewCallsCount {
		targetCount = b.peakCount / 2
	}
	b.targetCount = max(min(targetCount, 2*b.callCount), b.targetCount*7/8)
	b.links, b.callCount, b.peakCount = b.links[:0], 0, 0
	b.endsAt = d.now + minHoldTime
	if b.isDense {
		b.endsAt = max(b.endsAt, d.now+b.interval-minBatchInterval)
	}
}

func (l *Link) releaseOutput() {
	l.isOutputDue = len(l.output) > 0
	if l.isOutputDue && !l.isFlushing {
		l.isFlushing = true
		l.dispatcher.driver.Flush(l)
	}
}

// TakeOutput returns the frames to write, or nil, and in the first case takes over spare for the next ones.
// With isForced it does not wait for the end of the batch.
func (l *Link) TakeOutput(spare []byte, isForced bool) []byte {
	if len(l.output) == 0 || !isForced && !l.isOutputDue {
		l.isFlushing, l.output = false, DropLargeBuffer(l.output)
		return nil
	}
	output := l.output
	l.output, l.isOutputDue = spare[:0], false
	return output
}

// DropLargeBuffer returns buffer, or nil if it is empty and too large for an idle connection to keep.
func DropLargeBuffer(buffer []byte) []byte {
	if len(buffer) == 0 && cap(buffer) > MaxIdleBufferBytes {
		return nil
	}
	return buffer
}

// HasOutput reports whether any frame waits for TakeOutput.
func (l *Link) HasOutput() bool { return len(l.output) > 0 }
