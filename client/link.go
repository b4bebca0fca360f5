package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/record"
)

// link holds the calls for one node, across any number of connections to it. Callers only append to
// its queue, and its own goroutines do all I/O, so a stalled node blocks nobody.
type link struct {
	client   *Client
	endpoint string
	// lifetime ends when the node leaves the routes or the Client closes.
	lifetime context.Context
	retire   context.CancelFunc
	// sendSignal wakes the goroutine that dials and sends.
	sendSignal       signal
	announcedVersion atomic.Uint64

	mutex sync.Mutex
	// queued[queueStart:] have not been sent on the current connection.
	queued     []*call
	queueStart int
	// inFlight have been, by call ID.
	inFlight    map[uint64]*call
	lastCallID  uint64
	memoryBytes int
	// earliestDeadline is a lower bound, which spares the monitor a scan on most ticks.
	earliestDeadline time.Time
	// silentSince is when the node last sent a byte or began to owe one, or zero if it owes none.
	// It outlasts expired calls, so that short deadlines cannot hide a dead connection.
	silentSince time.Time
	isProbed    bool
	// disconnect ends the current connection, and is nil if there is none.
	disconnect context.CancelCauseFunc
	// largestFrameBytes is the longest request sent on the current connection.
	largestFrameBytes int
	// failure is why the link is not connected, or nil.
	failure  *Error
	isClosed bool
}

func (c *Client) startLink(endpoint string) *link {
	l := &link{client: c, endpoint: endpoint, sendSignal: newSignal(), inFlight: map[uint64]*call{}, earliestDeadline: noDeadline}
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
	case l.memoryBytes >= limit && k.isAsynchronous():
		l.mutex.Unlock()
		k.fail(record.Errorf(record.CodeBufferFull, "calls pending on %s exceed MaxPendingBytes (%d)", l.endpoint, limit), nil)
	default:
		isFirst := len(l.queued) == 0
		l.hold(k)
		l.mutex.Unlock()
		if isFirst {
			l.sendSignal.notify()
		}
	}
	return true
}

// hold appends a call to the queue. It requires the mutex.
func (l *link) hold(k *call) {
	l.queued = append(l.queued, k)
	l.memoryBytes += k.getMemoryBytes()
	if k.deadline.Before(l.earliestDeadline) {
		l.earliestDeadline = k.deadline
	}
	if l.silentSince.IsZero() {
		l.silentSince = time.Now()
		l.client.wakeMonitor()
	}
}

// extract removes and returns the calls that match. It drops those whose caller has
// left. A late reply to any of them is ignored.
func (l *link) extract(matches func(*call) bool) (extracted []*call) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.earliestDeadline = noDeadline
	remove := func(k *call) bool {
		switch {
		case k.hasCallerLeft():
		case matches(k):
			extracted = append(extracted, k)
		default:
			if k.deadline.Before(l.earliestDeadline) {
				l.earliestDeadline = k.deadline
			}
			return false
		}
		l.memoryBytes -= k.getMemoryBytes()
		return true
	}
	maps.DeleteFunc(l.inFlight, func(_ uint64, k *call) bool { return remove(k) })
	l.compactQueue()
	l.queued = slices.DeleteFunc(l.queued, remove)
	return extracted
}

// compactQueue discards the sent prefix of the queue. It requires the mutex.
func (l *link) compactQueue() {
	l.queued, l.queueStart = slices.Delete(l.queued, 0, l.queueStart), 0
}

// connect dials the node even if no call is waiting.
func (l *link) connect() { l.sendSignal.notify() }

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disconnect != nil
}

func (l *link) isUnresponsive(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure != nil || !l.silentSince.IsZero() && now.Sub(l.silentSince) > unresponsiveDelay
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
	failed := l.extract(func(k *call) bool { return k.isPinned || isLasting })
	l.mutex.Lock()
	l.failure, l.disconnect = failure, nil
	for _, callID := range slices.Sorted(maps.Keys(l.inFlight)) {
		l.inFlight[callID].recordInterruption(nil)
		l.queued = append(l.queued, l.inFlight[callID])
	}
	clear(l.inFlight)
	now := time.Now()
	for _, k := range l.queued {
		k.maybeRenewRequestID(now)
	}
	hasCalls := len(l.queued) > 0
	if !hasCalls {
		l.silentSince = time.Time{}
	}
	l.mutex.Unlock()
	if hasCalls {
		l.sendSignal.notify()
		l.client.refreshSignal.notify()
	}
	for _, k := range failed {
		k.fail(failure, nil)
	}
}

func (l *link) close() {
	l.mutex.Lock()
	l.isClosed, l.disconnect, l.silentSince = true, nil, time.Time{}
	l.mutex.Unlock()
	for _, k := range l.extract(func(*call) bool { return true }) {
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
