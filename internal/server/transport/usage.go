package transport

import (
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// usageCounters belong to one thread, and any other may read them.
type usageCounters struct {
	// times cover the thread's life up to chargedUntil.
	times        [status.ActivityCount]atomic.Int64
	chargedUntil time.Duration

	peerOutput, clientOutput outputCounters
}

type outputCounters struct{ writeCount, sizeBytes atomic.Int64 }

// chargeTime attributes the time since the previous call to activity, and returns the clock's reading.
func (l *Loop) chargeTime(activity status.Activity) (now time.Duration) {
	now = l.readClock()
	l.usage.times[activity].Add(int64(now - l.usage.chargedUntil))
	l.usage.chargedUntil = now
	return now
}

func (u *usageCounters) getTime(activity status.Activity) time.Duration {
	return time.Duration(u.times[activity].Load())
}

func (u *usageCounters) recordWrite(isClient bool, sizeBytes int) {
	output := &u.peerOutput
	if isClient {
		output = &u.clientOutput
	}
	output.writeCount.Add(1)
	output.sizeBytes.Add(int64(sizeBytes))
}

func (u *usageCounters) addTo(usage *status.ThreadUsage, times *[status.ActivityCount]time.Duration) {
	for activity := range status.ActivityCount {
		times[activity] += u.getTime(activity)
	}
	u.peerOutput.addTo(&usage.PeerOutput)
	u.clientOutput.addTo(&usage.ClientOutput)
}

func (c *outputCounters) addTo(output *status.SocketOutput) {
	output.WriteCount += c.writeCount.Load()
	output.SizeBytes += c.sizeBytes.Load()
}

// GetUsage returns what the loop and its workers have done since they started.
func (l *Loop) GetUsage() status.ThreadUsage {
	usage := status.ThreadUsage{IterationTime: l.iterationTime, HandoffTime: l.handoffTime}
	l.usage.addTo(&usage, &usage.LoopTimes)
	for _, link := range l.workers.links {
		link.worker.loop.usage.addTo(&usage, &usage.WorkerTimes)
	}
	return usage
}
