package client

import (
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// A paused or cut-off node neither answers nor resets its connection. The longer it is silent while
// it owes a reply, the more the monitor does about it.
const (
	// monitorInterval is also the precision of asynchronous deadlines.
	monitorInterval = 10 * time.Millisecond
	// After pollDelay, routes are polled, in case no connected node can announce them.
	pollDelay = 50 * time.Millisecond
	// After unresponsiveDelay, requests that any node can answer go to other nodes first.
	unresponsiveDelay = 250 * time.Millisecond
	// After probeDelay, a request that needs no work tells a slow call from a dead connection.
	probeDelay = time.Second
	// After silenceTimeout, plus the time to upload the largest batch, the connection is replaced.
	silenceTimeout          = 3 * time.Second
	minUploadBytesPerSecond = 256 << 10
)

func (c *Client) wakeMonitor() {
	if c.isMonitorIdle.Load() {
		c.monitorSignal.notify()
	}
}

// runMonitor ticks while any node owes a reply.
func (c *Client) runMonitor() {
	for sleep(c.lifetime, monitorInterval) {
		// The flag is set before the inspection, so a call that the inspection misses sees it.
		c.isMonitorIdle.Store(true)
		isBusy := false
		for _, node := range c.routes.Load().linkList {
			isBusy = node.inspect(time.Now()) || isBusy
		}
		if !isBusy {
			select {
			case <-c.monitorSignal:
			case <-c.lifetime.Done():
			}
		}
		c.isMonitorIdle.Store(false)
	}
}

// inspect expires calls and acts on silence. It reports whether the link needs further inspections.
func (l *link) inspect(now time.Time) bool {
	l.mutex.Lock()
	if l.silentSince.IsZero() {
		l.mutex.Unlock()
		return false
	}
	silence, hasCalls, hasExpiredCalls := now.Sub(l.silentSince), l.calls.owedCount > 0, !now.Before(l.earliestDeadline)
	if silence > probeDelay && !l.calls.windows[0].isCongested() && !l.calls.windows[1].isCongested() {
		l.backlog = backlog{now, l.calls.memoryBytes}
	}
	l.updateWindows(now, silence > unresponsiveDelay)
	switch uploadTime := time.Duration(l.largestBatchBytes) * time.Second / minUploadBytesPerSecond; {
	case l.disconnect == nil:
	case silence > silenceTimeout+uploadTime:
		l.disconnect(fmt.Errorf("no reply for %v", silence.Round(time.Millisecond)))
	case silence > probeDelay && !l.isProbed:
		l.isProbed = true
		probe := newPinnedCall(wire.FrameRoutes, nil, false)
		probe.deadline = noDeadline
		l.hold(probe)
		l.sendSignal.notify()
	}
	l.mutex.Unlock()
	if silence > pollDelay && hasCalls {
		l.client.refreshSignal.notify()
	}
	if hasExpiredCalls {
		for _, k := range l.extract(func(r *request, _ bool) bool { return !now.Before(r.deadline) }) {
			l.client.expire(k, l)
		}
	}
	return true
}
