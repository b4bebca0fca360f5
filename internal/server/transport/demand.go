package transport

import "time"

// Workers save the loop's time, but add two hand-offs to each request. So they get connections once the node uses half
// of a processor and its iterations have several requests, which a caller that awaits each reply never causes. They
// keep them down to half of either. Few busy workers have warmer caches and fewer wake-ups than many idle ones.
const (
	minFramesPerIteration = 2
	maxWorkerBusyPercent  = 80
	// The count of holders rises after each demandInterval, and falls after holderCountPeriod.
	demandInterval, holderCountPeriod = 20 * time.Millisecond, 500 * time.Millisecond
)

// demand decides how many workers hold connections.
type demand struct {
	// The first holderCount workers hold them. With 0, the event loop does.
	holderCount int
	// peakCount is the highest need since periodStartedAt.
	peakCount       int
	periodStartedAt time.Duration

	// The others count from intervalStartedAt. frameCount counts clients' frames.
	intervalStartedAt, loopBusyTime, earlierWorkerBusyTime time.Duration
	frameCount, iterationCount                             int
}

// recordIteration takes the start and the end of an iteration of the event loop.
func (p *workerPool) recordIteration(from, to time.Duration) {
	d := &p.demand
	d.iterationCount++
	d.loopBusyTime += to - from
	// A single worker is busy enough with the lookups.
	if to-d.intervalStartedAt < demandInterval || len(p.links) < 2 {
		return
	}
	workerBusyTime := p.sumBusyTime()
	neededCount := min(d.countNeededHolders(to-d.intervalStartedAt, workerBusyTime-d.earlierWorkerBusyTime), len(p.links))
	d.holderCount, d.peakCount = max(d.holderCount, neededCount), max(d.peakCount, neededCount)
	if to-d.periodStartedAt >= holderCountPeriod {
		d.holderCount, d.peakCount, d.periodStartedAt = d.peakCount, 0, to
	}
	d.intervalStartedAt, d.earlierWorkerBusyTime = to, workerBusyTime
	d.loopBusyTime, d.frameCount, d.iterationCount = 0, 0, 0
}

func (d *demand) countNeededHolders(elapsed, workerBusyTime time.Duration) int {
	busyTime, frameCount := d.loopBusyTime+workerBusyTime, d.frameCount
	if d.holderCount > 0 {
		busyTime, frameCount = 2*busyTime, 2*frameCount
	}
	if busyTime <= elapsed/2 || frameCount < minFramesPerIteration*d.iterationCount {
		return 0
	}
	return 1 + int(100*workerBusyTime/elapsed)/maxWorkerBusyPercent
}
