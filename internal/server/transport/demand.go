package transport

import "time"

// demand decides whether connections belong on workers. They save the loop's time, but add two hand-offs to each
// request. So they take over once the node uses half of a processor and its iterations have several requests, which
// a caller that awaits each reply never causes. They hand back at half of either.
type demand struct {
	isHigh bool
	// The others count from intervalStartedAt. frameCount counts clients' frames.
	intervalStartedAt, loopBusyTime, earlierWorkerBusyTime time.Duration
	frameCount, iterationCount                             int
}

const minFramesPerIteration = 2

// recordIteration takes the start and the end of an iteration of the event loop.
func (p *workerPool) recordIteration(from, to time.Duration) {
	d := &p.demand
	d.iterationCount++
	d.loopBusyTime += to - from
	elapsed := to - d.intervalStartedAt
	// A single worker is busy enough with the lookups.
	if elapsed < saturationInterval || len(p.links) < 2 {
		return
	}
	workerBusyTime := p.sumBusyTime()
	busyTime, frameCount := d.loopBusyTime+workerBusyTime-d.earlierWorkerBusyTime, d.frameCount
	if d.isHigh {
		busyTime, frameCount = 2*busyTime, 2*frameCount
	}
	*d = demand{
		isHigh:            busyTime > elapsed/2 && frameCount >= minFramesPerIteration*d.iterationCount,
		intervalStartedAt: to, earlierWorkerBusyTime: workerBusyTime,
	}
}
