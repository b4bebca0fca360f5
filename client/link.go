package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// link holds the calls for one node, across any number of connections to it. Callers only append to
// its log, and its own goroutines do all I/O, so a stalled node blocks nobody.
type link struct {
	client   *Client
	endpoint string
	// lifetime ends when the node leaves the routes or the Client closes.
	lifetime context.Context
	retire   context.CancelFunc
	// sendSignal wakes the goroutine that dials and sends.
	sendSignal       signal
	announcedVersion atomic.Uint64
	budget           retryBudget
	polled           polledSlot

	mutex sync.Mutex
	calls callLog
	// isDelayed is set while the sender waits for a larger batch.
	isDelayed     bool
	lastBatchTime time.Time
	// earliestDeadline is a lower bound, which spares the monitor a scan on most ticks.
	earliestDeadline time.Time
	// silentSince is when the node last sent a byte or began to owe one, or zero if it owes none.
	// It outlasts expired calls, so that short deadlines cannot hide a dead connection.
	silentSince time.Time
	isProbed    bool
	// disconnect ends the current connection, and is nil if there is none.
	disconnect context.CancelCauseFunc
	// largestBatchBytes is the longest write on the current connection.
	largestBatchBytes int
	// failure is why the link is not connected, or nil.
	failure     *Error
	failureTime time.Time
	isClosed    bool
}

func (c *Client) startLink(endpoint string) *link {
	l := &link{client: c, endpoint: endpoint, sendSignal: newSignal(), earliestDeadline: noDeadline}
	l.calls.chunks = map[uint64]*chunk{}
	l.lifetime, l.retire = context.WithCancel(c.lifetime)
	c.goroutines.Go(l.run)
	return l
}

// enqueue takes over a call, unless it was routed with a table that is no longer current.
func (l *link) enqueue(k *call, routedWith *routeTable) bool {
	l.mutex.Lock()
	switch limit := l.client.options.MaxPendingBytes; {
	case !k.isPinned && routedWith != l.client.routes.Load():
		l.mutex.Unlock()
		return false
	case l.isClosed:
		l.mutex.Unlock()
		l.failAfterClose(k)
	case l.calls.memoryBytes >= limit && k.isAsynchronous():
		l.mutex.Unlock()
		k.fail(record.Errorf(record.CodeBufferFull, "calls pending on %s exceed MaxPendingBytes (%d)", l.endpoint, limit), nil)
	default:
		isSenderNeeded := l.calls.unsentBytes == 0
		if l.hold(k); l.isDelayed && !l.isBatchWorthWaitingFor() {
			isSenderNeeded, l.isDelayed = true, false
		}
		l.mutex.Unlock()
		if isSenderNeeded {
			l.sendSignal.notify()
		}
	}
	return true
}

// hold takes over a call. It requires the mutex.
func (l *link) hold(k *call) {
	if k.deadline.Before(l.earliestDeadline) {
		l.earliestDeadline = k.deadline
	}
	if l.silentSince.IsZero() && !k.isLongPoll {
		l.silentSince = time.Now()
		l.client.wakeMonitor()
	}
	l.calls.append(k)
}

// extract removes and returns the calls that match. A late reply to any of them is ignored.
func (l *link) extract(matches func(r *request, isSent bool) bool) []*call {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.earliestDeadline = noDeadline
	extracted, canceledIDs := l.calls.extract(func(r *request, isSent bool) bool {
		isMatch := matches(r, isSent)
		if !isMatch && r.deadline.Before(l.earliestDeadline) {
			l.earliestDeadline = r.deadline
		}
		return isMatch
	})
	// The end of a connection cancels all of its calls.
	if l.disconnect != nil && len(canceledIDs) > 0 {
		for _, callID := range canceledIDs {
			l.calls.append(newCancellation(callID))
		}
		l.sendSignal.notify()
	}
	return extracted
}

func newCancellation(callID uint64) *call {
	k := callPool.Get().(*call)
	k.frame = wire.EndFrame(wire.BeginRequest(k.frame[:0], wire.FrameCancel, callID), 0)
	k.isOneWay, k.isPinned, k.deadline = true, true, noDeadline
	return k
}

// sweep drops the calls whose caller has left. It leaves that to the monitor, which then needs one pass
// for any number of them. The monitor does not watch long polls.
func (l *link) sweep(isLongPoll bool) {
	if isLongPoll {
		l.extract(func(*request, bool) bool { return false })
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.earliestDeadline = time.Time{}
}

// connect dials the node even if no call is waiting.
func (l *link) connect() { l.sendSignal.notify() }

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disconnect != nil
}

// isUnresponsive ignores an old failure, because a link that is avoided would never redial.
func (l *link) isUnresponsive(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure != nil && now.Sub(l.failureTime) < probeDelay || !l.silentSince.IsZero() && now.Sub(l.silentSince) > unresponsiveDelay
}

// isSilent reports whether the node is unreachable, or has owed a reply for longer than a busy node does.
func (l *link) isSilent(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure != nil || !l.silentSince.IsZero() && now.Sub(l.silentSince) > probeDelay
}

func (l *link) explainDelay() *Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil && l.failure.Code == record.CodeUnavailable {
		return l.failure
	}
	return record.Errorf(record.CodeUnavailable, "%s has not replied", l.endpoint)
}

// run dials whenever there is something to send, until the link's lifetime ends.
func (l *link) run() {
	defer l.close()
	for failureCount := 0; ; failureCount++ {
		select {
		case <-l.sendSignal:
		case <-l.lifetime.Done():
			return
		}
		connection, failure := l.client.dial(l.lifetime, l.endpoint)
		if failure == nil {
			failure, failureCount = l.serve(connection), 0
		}
		if l.lifetime.Err() != nil {
			return
		}
		l.handleDisconnect(failure)
		sleep(l.lifetime, dialBackoff.getDelay(failureCount))
	}
}

// handleDisconnect keeps the routed calls for the next connection. They move elsewhere only when the
// routes name another owner.
func (l *link) handleDisconnect(failure *Error) {
	isLasting := isCredentialFailure(failure)
	l.mutex.Lock()
	l.failure, l.failureTime, l.disconnect = failure, time.Now(), nil
	l.mutex.Unlock()
	for _, k := range l.extract(func(r *request, isSent bool) bool { return isSent || r.isPinned || isLasting }) {
		if k.isPinned || isLasting {
			k.fail(failure, nil)
		} else {
			k.recordInterruption(nil)
			l.client.scheduleResend(k)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.calls.hasCalls() {
		l.sendSignal.notify()
		l.client.refreshSignal.notify()
	} else {
		l.silentSince = time.Time{}
	}
}

func (l *link) close() {
	l.mutex.Lock()
	l.isClosed, l.disconnect, l.silentSince = true, nil, time.Time{}
	l.mutex.Unlock()
	for _, k := range l.extract(func(*request, bool) bool { return true }) {
		l.failAfterClose(k)
	}
}

func (l *link) failAfterClose(k *call) {
	if l.client.lifetime.Err() != nil {
		k.fail(nil, ErrClosed)
	} else {
		// Only pinned calls remain on a link that has left the routes.
		k.fail(record.Errorf(record.CodeUnavailable, "%s has left the cluster", l.endpoint), nil)
	}
}
