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
	// httpURL is from the last handshake, and nil before the first.
	httpURL atomic.Pointer[string]
	// mismatch is the last dial's failure if it reached another cluster or protocol, and otherwise nil.
	mismatch atomic.Pointer[Error]
	budget   retryBudget
	polled   polledSlot
	// getNow is the clock of the windows, which tests replace.
	getNow func() time.Time
	// These are prepared, so that a refusal costs less than a call.
	errOverloaded, errMemoryFull *Error

	mutex sync.Mutex
	calls callLog
	// deferred has, for each window, the calls that it did not admit.
	deferred      [2]callHeap[oldestFirst]
	deferredBytes int
	backlog       backlog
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

func (c *Client) newLink(endpoint string) *link {
	l := &link{client: c, endpoint: endpoint, sendSignal: newSignal(), earliestDeadline: noDeadline, getNow: time.Now}
	l.errOverloaded = record.Errorf(record.CodeBufferFull, "calls arrive faster than %s answers them", endpoint)
	l.errMemoryFull = record.Errorf(record.CodeBufferFull, "calls pending on %s exceed MaxPendingBytes (%d)", endpoint, c.options.MaxPendingBytes)
	l.calls.chunks = map[uint64]*chunk{}
	return l
}

func (c *Client) startLink(endpoint string) *link {
	l := c.newLink(endpoint)
	l.lifetime, l.retire = context.WithCancel(c.lifetime)
	c.goroutines.Go(l.run)
	return l
}

// enqueue takes over a call, unless it was routed with a table that is no longer current.
func (l *link) enqueue(k *call, routedWith *routeTable) bool {
	l.mutex.Lock()
	if k.isBacklog {
		l.backlog.add(l.getNow(), k.getMemoryBytes())
		k.isBacklog = false
	}
	switch {
	case !k.isPinned && routedWith != l.client.routes.Load():
		l.mutex.Unlock()
		return false
	case l.isClosed:
		l.mutex.Unlock()
		l.failAfterClose(k)
	case !k.isPinned && !l.calls.windows[k.getWindowIndex()].admit(&k.request):
		failure := l.maybeDefer(k)
		if l.mutex.Unlock(); failure != nil {
			k.fail(failure, nil)
		}
	case l.calls.memoryBytes >= l.client.options.MaxPendingBytes && k.isAsynchronous():
		l.mutex.Unlock()
		k.fail(l.errMemoryFull, nil)
	default:
		isSenderNeeded := l.calls.unsentBytes == 0
		if l.hold(k); l.isDelayed && !l.shouldDelayBatch() {
			isSenderNeeded, l.isDelayed = true, false
		}
		l.mutex.Unlock()
		if isSenderNeeded {
			l.sendSignal.notify()
		}
	}
	return true
}

// maybeDefer takes over a call that its window has not admitted, or returns why it fails. It requires the mutex.
func (l *link) maybeDefer(k *call) *Error {
	queue, w := &l.deferred[k.getWindowIndex()], &l.calls.windows[k.getWindowIndex()]
	switch options := &l.client.options; {
	case options.FailFastWhenFull && !k.isAmbiguous && (!l.isDrainingBacklog() || !w.canDrain(queue.Len())):
		return l.errOverloaded
	case l.deferredBytes >= options.MaxPendingBytes && k.isAsynchronous():
		return l.errMemoryFull
	}
	l.watchDeadline(k.deadline)
	k.beginWaiting()
	queue.pushCall(k)
	l.deferredBytes += k.getMemoryBytes()
	return nil
}

// isDrainingBacklog reports whether a recent backlog explains the deferred calls. It requires the mutex.
func (l *link) isDrainingBacklog() bool {
	return l.deferredBytes < backlogFactor*l.backlog.getBytes(l.getNow())
}

// resumeDeferred must follow each removal of calls, so that calls are deferred only behind pending ones.
// It requires the mutex.
func (l *link) resumeDeferred() {
	for index := range l.deferred {
		queue, w := &l.deferred[index], &l.calls.windows[index]
		// With FailFastWhenFull, no calls but those of a backlog are deferred.
		hasPriority := queue.Len() > 0 && (l.client.options.FailFastWhenFull || l.isDrainingBacklog())
		for queue.Len() > 0 && w.admitDeferred(&(*queue)[0].request, hasPriority) {
			k := queue.popCall()
			l.deferredBytes -= k.getMemoryBytes()
			l.hold(k)
			l.sendSignal.notify()
		}
		if queue.Len() == 0 {
			*queue, w.deferredCredit = nil, 0
		}
	}
}

func (l *link) watchDeadline(deadline time.Time) {
	if deadline.Before(l.earliestDeadline) {
		l.earliestDeadline = deadline
	}
}

// hold takes over a call. It requires the mutex.
func (l *link) hold(k *call) {
	l.watchDeadline(k.deadline)
	if l.silentSince.IsZero() && !k.isLongPoll {
		l.silentSince = l.getNow()
		// The monitor does not inspect an idle link.
		l.updateWindows(l.silentSince, false)
		l.client.wakeMonitor()
	}
	l.calls.append(k)
}

func (l *link) updateWindows(now time.Time, isSilent bool) {
	for index := range l.calls.windows {
		l.calls.windows[index].update(now, isSilent)
	}
}

// extract removes and returns the calls that match. A late reply to any of them is ignored.
func (l *link) extract(matches func(r *request, isSent bool) bool) []*call {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.earliestDeadline = noDeadline
	isExtracted := func(r *request, isSent bool) bool {
		isMatch := matches(r, isSent)
		if !isMatch {
			l.watchDeadline(r.deadline)
		}
		return isMatch
	}
	extracted, canceledIDs := l.calls.extract(isExtracted)
	heldCount := len(extracted)
	for index := range l.deferred {
		extracted = l.deferred[index].extract(extracted, func(k *call) bool { return isExtracted(&k.request, false) })
	}
	for _, k := range extracted[heldCount:] {
		l.deferredBytes -= k.getMemoryBytes()
	}
	l.resumeDeferred()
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
		if failure != nil && !isTransient(failure) && !isCredentialFailure(failure) {
			// By itself that is transient: another process may have taken the address of a node that has left.
			l.mismatch.Store(failure)
			failure = record.Errorf(record.CodeUnavailable, "%s", failure.Message)
		} else {
			l.mismatch.Store(nil)
		}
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
