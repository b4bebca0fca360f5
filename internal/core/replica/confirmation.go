package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A read may be answered only if no later epoch had started when it arrived. A later epoch needs the
// answers of processes that have adopted it, and those meet every set that satisfies the commit rule.
// So the owner asks such a set, after the read has arrived, whether their map is newer than its own.
//
// That is a fact about a process, not about a shard or an epoch. One exchange with each peer therefore
// serves all reads of an iteration of the event loop, and stays valid when the owner's epoch rises.

// confirmations is the state of that exchange with one peer.
type confirmations struct {
	// The peer's map was no newer than this process's at some time after confirmedRound began.
	confirmedRound, requestedRound uint64
	// requestedAt is the time of the last request, and awaitedSince that of the oldest unanswered one
	// or of the last reply, whichever is later.
	requestedAt, awaitedSince time.Duration
	isRequestDue              bool
	// confirming lists the recipients whose awaitedRound is above confirmedRound.
	confirming []*recipient
}

func (c *confirmations) hasPendingConfirmation() bool { return c.confirmedRound < c.requestedRound }

func (r *recipient) getConfirmedRound() uint64 { return r.channel.confirmedRound }

// requestConfirmation returns a round that peers can confirm only by a message sent after this call.
func (o *owner) requestConfirmation() uint64 {
	o.awaitedRound = o.host.transmitter.round
	for _, r := range o.recipients[:firstWitnessSlot] {
		if r != nil {
			r.requestConfirmation()
		}
	}
	o.maybeHedgeAtOnce()
	return o.awaitedRound
}

func (r *recipient) requestConfirmation() {
	c := r.channel
	r.awaitedRound = r.owner.awaitedRound
	if r.awaitedRound > c.confirmedRound && !r.isConfirming {
		r.isConfirming, c.confirming = true, append(c.confirming, r)
	}
	if r.awaitedRound > c.requestedRound {
		r.owner.host.transmitter.scheduleConfirmation(c)
	}
}

func (o *owner) advanceConfirmation() {
	o.confirmedRound = max(o.confirmedRound, o.applyCommitRule((*recipient).getConfirmedRound))
	o.releaseWaiters()
}

func (t *transmitter) scheduleConfirmation(c *channel) {
	if !c.isRequestDue {
		c.isRequestDue, t.unconfirmed = true, append(t.unconfirmed, c)
	}
}

// repeatConfirmation asks again if a reply still waits for the peer.
func (t *transmitter) repeatConfirmation(c *channel) {
	c.pruneConfirming()
	if len(c.confirming) > 0 {
		t.scheduleConfirmation(c)
	}
}

func (c *channel) pruneConfirming() {
	c.confirming = slices.DeleteFunc(c.confirming, func(r *recipient) bool {
		r.isConfirming = r.isCurrent() && r.awaitedRound > max(c.confirmedRound, r.owner.confirmedRound)
		return !r.isConfirming
	})
}

func (t *transmitter) sendConfirmations() {
	if len(t.unconfirmed) == 0 {
		return
	}
	request := protocol.Confirmation{Round: t.round, SentAt: t.Executor.Now()}
	for _, c := range t.unconfirmed {
		if !c.hasPendingConfirmation() {
			c.awaitedSince = request.SentAt
		}
		c.requestedRound, c.requestedAt, c.isRequestDue = request.Round, request.SentAt, false
		c.Send(wire.FrameConfirm, request.AppendTo)
	}
	t.round++
	clear(t.unconfirmed)
	t.unconfirmed = t.unconfirmed[:0]
}

func (t *transmitter) handleConfirmation(from *peer.Link, reply *protocol.Confirmation) {
	c := t.byProcess[from.Incarnation]
	// A peer sends its map before any frame that depends on it, so a newer one has been lost.
	if c == nil || reply.Round <= c.confirmedRound ||
		reply.Round > c.requestedRound || reply.MapVersion > t.current.Version {
		return
	}
	c.confirmedRound, c.awaitedSince = reply.Round, t.Executor.Now()
	t.recordRoundTrip(c, t.Executor.Now()-reply.SentAt)
	for _, r := range c.confirming {
		if r.isCurrent() {
			r.owner.advanceConfirmation()
		}
	}
	c.pruneConfirming()
}
