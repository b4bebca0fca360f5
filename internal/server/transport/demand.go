package transport

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// Workers save the loop's time, but add two hand-offs to each request, and processor time. So they get connections only
// once the loop and the sockets take most of a processor, and iterations have several requests, which a caller that
// awaits each reply never causes. Few busy workers have warmer caches and fewer wake-ups than many idle ones.
const (
	// The first of each pair moves connections to workers, and the second keeps them there.
	startBusyPercent, keepBusyPercent               = 85, 60
	startFramesPerIteration, keepFramesPerIteration = 2, 1
	maxWorkerBusyPercent                            = 80
	// The count of holders rises after each demandInterval, and falls after holderCountPeriod.
	demandInterval, holderCountPeriod = 20 * time.Millisecond, 500 * time.Millisecond
)

// workerTimes are the workers' busy time, and the part of it in jobs.
type workerTimes struct{ busy, jobs time.Duration }

// demand decides how many workers hold connections.
type demand struct {
	// The first holderCount workers hold them. With 0, the event loop does.
	holderCount int
	// peakCount is the highest need since periodStartedAt.
	peakCount       int
	periodStartedAt time.Duration

	// The others count from intervalStartedAt. frameCount counts clients' frames.
	intervalStartedAt, loopBusyTime time.Duration
	earlier                         workerTimes
	frameCount, iterationCount      int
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
	times := p.sumTimes()
	neededCount := min(d.countNeededHolders(to-d.intervalStartedAt, times), len(p.links))
	d.holderCount, d.peakCount = max(d.holderCount, neededCount), max(d.peakCount, neededCount)
	if to-d.periodStartedAt >= holderCountPeriod {
		d.holderCount, d.peakCount, d.periodStartedAt = d.peakCount, 0, to
	}
	d.intervalStartedAt, d.earlier = to, times
	d.loopBusyTime, d.frameCount, d.iterationCount = 0, 0, 0
}

func (d *demand) countNeededHolders(elapsed time.Duration, times workerTimes) int {
	getPercent := func(part time.Duration) int { return int(100 * part / elapsed) }
	minPercent, minFrameCount := startBusyPercent, startFramesPerIteration*d.iterationCount
	if d.holderCount > 0 {
		minPercent, minFrameCount = keepBusyPercent, keepFramesPerIteration*d.iterationCount
	}
	workerTime, jobTime := times.busy-d.earlier.busy, times.jobs-d.earlier.jobs
	if getPercent(d.loopBusyTime+workerTime-jobTime) < minPercent || d.frameCount < minFrameCount {
		return 0
	}
	return 1 + getPercent(workerTime)/maxWorkerBusyPercent
}

func (p *workerPool) sumTimes() (times workerTimes) {
	for _, link := range p.links {
		usage := &link.worker.loop.usage
		jobTime := usage.getTime(status.ActivityLookups)
		times.busy += usage.getTime(status.ActivityInput) + jobTime + usage.getTime(status.ActivityOutput)
		times.jobs += jobTime
	}
	return times
}
