package peer

import (
	"time"

	"github.com/wuhollow/qshard/internal/clustermap"
)

const (
	// A link is slow while a heartbeat's echo takes longer than slowRoundTrip. That includes up to
	// two heartbeat intervals, and so is reached before owners refuse writes and bound the queue.
	slowRoundTrip = time.Second
	// A link stays slow for slowHold, or for repeatedSlowHold if it was slow again within
	// recurrenceWindow, because backpressure makes its queue rise and fall.
	slowHold, repeatedSlowHold = 2 * time.Second, 5 * time.Second
	recurrenceWindow           = 5 * time.Second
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

	inbound, outbound slowPeriod
}

// slowPeriod is the time in which one direction of a link counts as slow.
type slowPeriod struct{ until, hold time.Duration }

func (p *slowPeriod) extend(now time.Duration) {
	switch {
	case now < p.until:
	case p.until > 0 && now-p.until < recurrenceWindow:
		p.hold = repeatedSlowHold
	default:
		p.hold = slowHold
	}
	p.until = now + p.hold
}

func (d *linkDelay) recordHeartbeat(message *heartbeat, now time.Duration) {
	d.echoedAt = max(d.echoedAt, min(message.echo, now))
	offset := now - message.sentAt
	if d.measuredAt == 0 {
		d.minOffset = offset
	}
	d.minOffset = min(d.minOffset+(now-d.measuredAt)/clockDriftDivisor, offset)
	d.inboundDelay, d.measuredAt = offset-d.minOffset, now
}

// RecordLateEntries notes that log entries have waited about slowRoundTrip for the peer. On a full
// link they queue in their logs, where heartbeats pass them.
func (t *Table) RecordLateEntries(link *Link) { link.outbound.extend(t.executor.Now()) }

// updateSlowness leaves silent links to suspicion.
func (t *Table) updateSlowness(link *Link) {
	now := t.executor.Now()
	roundTrip := now - link.echoedAt
	if !link.IsConnected() || roundTrip <= slowRoundTrip || t.isSilent(link) || link.remote.isSilent {
		return
	}
	if link.inboundDelay+now-link.measuredAt > roundTrip/3 {
		link.inbound.extend(now)
	} else {
		link.outbound.extend(now)
	}
}

// IsSlow reports whether the link's frames wait for about a second or more, in either direction.
// Such a link need not be silent, and so may never be suspected.
func (t *Table) IsSlow(link *Link) bool {
	return t.executor.Now() < max(link.inbound.until, link.outbound.until)
}

// ListSlow returns the peers whose frames arrive late, and those that get this node's frames late.
func (t *Table) ListSlow() (from, to []clustermap.Incarnation) {
	for _, link := range t.links {
		if t.executor.Now() < link.inbound.until {
			from = append(from, link.Incarnation)
		}
		if t.executor.Now() < link.outbound.until {
			to = append(to, link.Incarnation)
		}
	}
	return from, to
}
