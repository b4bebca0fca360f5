package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A paused or cut-off node neither answers nor resets its connection. The longer it is silent while it
// delays a reply, the more the client does about it.
const (
	// After suspicionDelay, the client makes sure that another node would tell it of a failover.
	suspicionDelay = 250 * time.Millisecond
	// After pingDelay, a ping tells slow calls from a dead connection.
	pingDelay = time.Second
	// After SilenceTimeout, plus the time to upload what is unanswered, the connection is replaced.
	SilenceTimeout          = 3 * time.Second
	minUploadBytesPerSecond = 256 << 10

	// pingCallID is that of no attempt.
	pingCallID = 0
)

type phase uint8

const (
	disconnected phase = iota
	dialing
	connected
	// closing lasts from Driver.Disconnect to HandleDisconnected.
	closing
)

// connectionState is what a link knows about reaching its node.
type connectionState struct {
	phase phase
	// clusterID is from the last welcome.
	clusterID string
	// isRetired is set when the node has left the routes.
	isRetired bool
	// failure is why the link is not connected, or nil. It occurred at failedAt.
	failure  *record.Error
	failedAt time.Duration
	// failingSince is the first failure after the last reply, or Never. No dial begins before dialAt.
	failingSince, dialAt time.Duration
	// preconnectAt is when the link dials although it has no call, or Never.
	preconnectAt time.Duration
	// silentSince is when the node last sent a byte or a reply became due, or Never if none is. It
	// outlasts expired calls, so that short deadlines cannot hide a dead connection.
	silentSince time.Duration
	// isPinged is set once in each silence, when pinged is the last attempt.
	isPinged bool
	pinged   attempt
}

func (l *Link) expectReply() {
	if l.silentSince == Never {
		l.silentSince = l.dispatcher.now
		l.dispatcher.scheduleAdvance(l.silentSince + suspicionDelay)
	}
}

// getSilence is negative if no reply is outstanding.
func (l *Link) getSilence() time.Duration { return l.dispatcher.now - l.silentSince }

// IsSilent reports whether the node is unreachable, or has delayed a reply for longer than a busy node does.
func (l *Link) IsSilent() bool { return l.failure != nil || l.getSilence() > pingDelay }

// IsSuspect reports whether a request that any node can answer should go elsewhere. An old
// failure does not count, because a link that is avoided would never redial.
func (l *Link) IsSuspect() bool {
	return l.failure != nil && l.dispatcher.now-l.failedAt < pingDelay || l.getSilence() >= suspicionDelay
}

// Connect dials the node, unless it is connected or has just failed.
func (l *Link) Connect() {
	d := l.dispatcher
	if l.phase == disconnected && !l.isRetired && d.closeCause == nil && d.isDue(l.dialAt) {
		l.phase = dialing
		d.driver.Dial(l)
	}
}

func (l *Link) disconnect(cause error) {
	if l.phase == dialing || l.phase == connected {
		l.phase, l.creditLimit = closing, min(l.creditLimit, l.last.totalCost)
		l.dispatcher.driver.Disconnect(l, cause)
	}
}

// HandleConnected follows a handshake that agreed on minorVersion.
func (l *Link) HandleConnected(minorVersion int) {
	if l.phase != dialing {
		return
	}
	l.phase, l.failure, l.silentSince, l.isPinged, l.dispatcher.mismatch = connected, nil, Never, false, nil
	l.isLegacy = minorVersion < 1
	l.recordAnswer(attempt{})
	for _, call := range l.listCalls(func(s slot) bool { return s.call.Node != nil }) {
		l.transmit(call)
	}
	l.transmitQueued()
	if l.outstandingCount > 0 {
		l.expectReply()
	}
}

// HandleDisconnected ends a dial or a connection. A failure that is not transient is that of a credential,
// or else says that the node has another cluster or protocol. Routed calls wait for the next connection.
func (l *Link) HandleDisconnected(failure *record.Error) {
	d := l.dispatcher
	d.batch.outstandingCount -= l.last.totalCount - l.answered.totalCount
	l.phase, l.failure, l.failedAt, l.stream = disconnected, failure, d.now, stream{}
	l.failingSince = min(l.failingSince, d.now)
	l.dialAt = d.now + d.drawBackoff(l.failingSince, 0)
	if d.search.source == l {
		d.search.source = nil
		d.revalidateRoutes(l)
	}
	if isCredentialFailure(failure) {
		l.failCalls(failure, nil)
	}
	for _, call := range l.listCalls(func(s slot) bool { return s.call.Node != nil || s.call.state == sent }) {
		if call.Node != nil {
			d.fail(call, l, nil)
			continue
		}
		l.abandonAttempt(call)
		l.addToBacklog(call, true)
		l.enqueue(call)
	}
	if l.HasCalls() {
		l.Connect()
	}
	if l.outstandingCount == 0 {
		l.silentSince = Never
		if l.HasCalls() {
			// Long polls cause no silence, which would start the search for their next owner.
			d.revalidateRoutes(l)
		}
	}
	d.detectReplacement(l)
}

func isCredentialFailure(failure *record.Error) bool {
	return failure.Code == record.CodeUnauthenticated || failure.Code == record.CodePermissionDenied
}

// detectReplacement fails all calls once an endpoint has answered for another cluster and a dial of every
// other node has failed. The first alone is transient: any process may take the address of a node that has left.
func (d *Dispatcher) detectReplacement(failed *Link) {
	isMismatch := !IsTransient(failed.failure) &&
		!isCredentialFailure(failed.failure) && slices.Contains(d.seeds, failed)
	isAnyConnected := slices.ContainsFunc(d.links, func(l *Link) bool { return l.phase == connected })
	if d.mismatch == nil && isMismatch && !isAnyConnected {
		d.mismatch, d.mismatchAt = failed.failure, d.now
		for _, l := range d.links {
			if l.failedAt < d.mismatchAt {
				l.dialAt = d.now
				l.Connect()
			}
		}
	}
	if d.mismatch == nil || slices.ContainsFunc(d.links, func(l *Link) bool { return l.failedAt < d.mismatchAt }) {
		return
	}
	d.driver.ReportReplacement(d.mismatch)
	d.failAll(record.Errorf(record.CodeUnavailable, "%s", d.mismatch.Message), nil)
	d.mismatch = nil
}

func (l *Link) watchConnection() {
	d := l.dispatcher
	if l.phase == disconnected && l.outstandingCount == 0 {
		l.silentSince = Never
	}
	if l.HasCalls() && l != d.unrouted || d.isDue(l.preconnectAt) {
		l.preconnectAt = Never
		l.Connect()
	}
	l.maybeProbeHolder()
	if l.silentSince == Never || !d.isDue(l.silentSince+suspicionDelay) {
		return
	}
	d.revalidateRoutes(l)
	d.scheduleAdvance(d.now + suspicionDelay)
	if l.phase != connected || !d.isDue(l.silentSince+pingDelay) {
		return
	}
	if !l.isPinged {
		l.sendPing()
	}
	uploadTime := time.Duration(l.pinged.totalBytes-l.answered.totalBytes) * time.Second / minUploadBytesPerSecond
	if d.isDue(l.silentSince + d.getReplyTimeout() + uploadTime) {
		l.disconnect(fmt.Errorf("no reply for %v", l.getSilence().Round(time.Millisecond)))
	}
}

// maybeProbeHolder pings a quiet node that holds calls. If it is also the source of the routes, nothing else would
// show that it has failed.
func (l *Link) maybeProbeHolder() {
	d := l.dispatcher
	if l.heldCost == 0 || l.phase != connected {
		return
	}
	if l.silentSince == Never && d.now >= l.receivingUntil-SilenceTimeout+pingDelay {
		l.expectReply()
		l.sendPing()
	}
	d.scheduleAdvance(d.now + pingDelay)
}

func (d *Dispatcher) getReplyTimeout() time.Duration {
	if d.config.GetPollDelay == nil {
		return SilenceTimeout
	}
	return SilenceTimeout + d.config.GetPollDelay()
}

func (l *Link) sendPing() {
	l.isPinged, l.pinged = true, l.last
	if l.isLegacy {
		l.sendControlFrame(wire.FrameRoutes, pingCallID)
	} else {
		l.sendControlFrame(wire.FramePing, pingCallID)
	}
}
