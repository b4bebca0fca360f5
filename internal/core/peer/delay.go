package peer

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	// A link is slow while a heartbeat's echo takes longer than slowRoundTrip. That includes up to
	// two heartbeat intervals, and so is reached before owners refuse writes and bound the queue.
	slowRoundTrip = time.Second
	// slowHold is how long a link counts as slow after its last late frame.
	slowHold = time.Second
	// A heartbeat is delayed if it takes maxNormalDelay longer than the fastest recent one. That is the aim for a
	// write.
	maxNormalDelay = 20 * time.Millisecond
	// clockDriftDivisor bounds the drift between two monotonic clocks to 0.1%.
	clockDriftDivisor = 1000
)

// linkDelay measures how long frames wait on a link, with no common clock.
type linkDelay struct {
	// echoedAt is when the last heartbeat that the peer has echoed was sent.
	echoedAt time.Duration
	// minOffset is the least recent difference between a heartbeat's arrival and its sentAt.
	// inboundDelay is the last one's excess over that.
	minOffset, inboundDelay, measuredAt time.Duration

	inboundSlowUntil, outboundSlowUntil, delayedUntil time.Duration
	// lastFrameAt is when the last complete frame arrived.
	lastFrameAt, blockedUntil time.Duration
}

func (d *linkDelay) recordHeartbeat(message *heartbeat, now time.Duration) {
	d.echoedAt = max(d.echoedAt, min(message.echo, now))
	offset := now - message.sentAt
	if d.measuredAt == 0 {
		d.minOffset = offset
	}
	d.minOffset = min(d.minOffset+(now-d.measuredAt)/clockDriftDivisor, offset)
	d.inboundDelay, d.measuredAt = offset-d.minOffset, now
	if d.inboundDelay > maxNormalDelay {
		d.delayedUntil = now + slowHold
	}
}

// RecordLateEntries notes that log entries have waited about slowRoundTrip for the peer. On a full
// link they queue in their logs, where heartbeats pass them.
func (t *Table) RecordLateEntries(link *Link) { link.outboundSlowUntil = t.executor.Now() + slowHold }

// RecordPartialFrame notes that a part of a frame has arrived on link. The link is then not silent, but it is blocked
// if it has completed no frame for SilenceTimeout.
func (t *Table) RecordPartialFrame(link *Link) {
	link.lastReceivedAt = t.executor.Now()
	if link.lastReceivedAt-link.lastFrameAt > SilenceTimeout {
		link.blockedUntil = link.lastReceivedAt + slowHold
	}
}

// updateSlowness counts silence too. A link that passes only the first frames of each connection
// is never suspected for long.
func (t *Table) updateSlowness(link *Link) {
	now := t.executor.Now()
	roundTrip := now - link.echoedAt
	if !link.IsConnected() || roundTrip <= slowRoundTrip {
		return
	}
	if link.inboundDelay+now-link.measuredAt > roundTrip/3 {
		link.inboundSlowUntil = now + slowHold
	} else {
		link.outboundSlowUntil = now + slowHold
	}
}

// IsSlow reports whether the link's frames wait for about a second or more, in either direction.
// Such a link need not be silent, and so may never be suspected.
func (t *Table) IsSlow(link *Link) bool {
	return t.executor.Now() < max(link.inboundSlowUntil, link.outboundSlowUntil)
}

// ListSlow returns the peers whose frames arrive late, those that get this node's frames late, and those whose links
// to this node are blocked. A caller that asks once every interval misses none.
func (t *Table) ListSlow(interval time.Duration) (from, to, blocked []clustermap.Incarnation) {
	since := t.getHoldStart(interval)
	for _, link := range t.links {
		if since < link.inboundSlowUntil {
			from = append(from, link.Incarnation)
		}
		if since < link.outboundSlowUntil {
			to = append(to, link.Incarnation)
		}
		if since < link.blockedUntil {
			blocked = append(blocked, link.Incarnation)
		}
	}
	return from, to, blocked
}

// ListDelayed returns the peers from which a heartbeat was delayed, on the link or before this node read it.
func (t *Table) ListDelayed(interval time.Duration) (from []clustermap.Incarnation) {
	since := t.getHoldStart(interval)
	for _, link := range t.links {
		if since < link.delayedUntil {
			from = append(from, link.Incarnation)
		}
	}
	return from
}

// getHoldStart returns the time after which a hold must end to be reported.
func (t *Table) getHoldStart(interval time.Duration) time.Duration {
	return max(t.executor.Now()-max(interval-slowHold, 0), 0)
}

// AppendSlowSenders adds to from the peers whose heartbeats say that their frames to this node are late. Only
// the sender sees entries wait in its logs, and its own report of that can queue on a link that is as slow.
func (t *Table) AppendSlowSenders(from []clustermap.Incarnation) []clustermap.Incarnation {
	for _, link := range t.links {
		if link.remote.isSlow && link.IsConnected() && !slices.Contains(from, link.Incarnation) {
			from = append(from, link.Incarnation)
		}
	}
	return from
}
