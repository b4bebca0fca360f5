package admission

import "time"

const (
	// A queue is standing if every reply of a window waited longer than targetDelay plus baseDelayFactor
	// times the shard's delay without load. Round trips can grow severalfold with traffic that still fits.
	targetDelay     = 20 * time.Millisecond
	baseDelayFactor = 5
	windowDuration  = 50 * time.Millisecond
	// A share is first set after onsetWindowCount such windows in a row, and only above onsetDelay. A load
	// beyond the capacity soon reaches any delay, but bursts and pauses drain.
	onsetWindowCount = 4
	onsetDelay       = 100 * time.Millisecond
	// Each such window multiplies the share by decreaseFactor, and each other one raises it by increaseStep.
	// After probeWindowCount of those in a row the steps grow, and after twice as many the limit ends.
	decreaseFactor   = 0.85
	increaseStep     = 0.015
	probeWindowCount = 20
	// The base delay closes 1/baseDriftDivisor of its distance to the present one in each window. A
	// delay that refusals do not reduce thus stops counting as a queue.
	baseDriftDivisor = 512

	// An account is never blamed for a queue while its cost is below 1/minShareDivisor of the node's,
	// or below minShareBytesPerSecond.
	minShareDivisor        = 16
	minShareBytesPerSecond = 4 << 20
	minShare               = minShareBytesPerSecond * float32(costPeriod) / float32(time.Second)
)

// Queue sets the share of each of a shard's accounts from how long the shard's replies wait. That
// covers the links and processors of the owner and its followers alike. The zero value admits all.
type Queue struct {
	// share is the highest cost that is admitted, or 0 for no limit.
	share float32
	// baseDelay is the delay without a queue, or 0 before the first reply.
	baseDelay time.Duration
	// The counts are of consecutive windows.
	standingCount, drainedCount int

	// The remaining fields describe the current window.
	startedAt, minDelay, totalDelay time.Duration
	maxCost                         float32
}

func (q *Queue) admit(accountCost, nodeCost float32) bool {
	q.maxCost = max(q.maxCost, accountCost)
	return q.share == 0 || accountCost <= max(q.share, nodeCost/minShareDivisor)
}

// RecordDelay adds the time that one reply waited.
func (q *Queue) RecordDelay(delay time.Duration) {
	if q.totalDelay == 0 || delay < q.minDelay {
		q.minDelay = delay
	}
	q.totalDelay += max(delay, 1)
}

// endWindow ends the current window if it is about over.
func (q *Queue) endWindow(now time.Duration) {
	duration := now - q.startedAt
	if duration < windowDuration/2 {
		return
	}
	if q.totalDelay > 0 {
		if q.baseDelay == 0 {
			q.baseDelay = q.minDelay
		}
		q.baseDelay = max(min(q.minDelay, q.baseDelay+(q.minDelay-q.baseDelay)/baseDriftDivisor), 1)
	}
	// By Little's law, totalDelay/duration requests waited on average. A single large one is slow without a queue.
	if q.totalDelay > 2*duration && q.minDelay > baseDelayFactor*q.baseDelay+targetDelay {
		q.decreaseShare()
	} else {
		q.increaseShare()
	}
	q.startedAt, q.totalDelay, q.maxCost = now, 0, 0
}

func (q *Queue) decreaseShare() {
	q.standingCount, q.drainedCount = q.standingCount+1, 0
	switch {
	case q.share > 0:
		q.share = max(q.share*decreaseFactor, minShare)
	case q.standingCount >= onsetWindowCount && q.minDelay > onsetDelay:
		q.share = max(q.maxCost*decreaseFactor, minShare)
	}
}

func (q *Queue) increaseShare() {
	q.standingCount, q.drainedCount = 0, q.drainedCount+1
	if q.share *= 1 + increaseStep*float32(max(q.drainedCount-probeWindowCount, 1)); q.drainedCount > 2*probeWindowCount {
		q.share = 0
	}
}
