package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/limiter"
)

// channel is what the owners of all shards share of the link to one peer.
type channel struct {
	*peer.Link
	roundTripEstimate
	confirmations
	// isDegraded is that of the peer in the current map.
	isDegraded bool
	// blocked lists the recipients that wait for the link's backlog to drain. Those that lack durable entries
	// are in resending instead, because their shards can commit without them.
	blocked, resending limiter.FIFO[*recipient]
}

func (c *channel) isCongested() bool { return c.blocked.Len()+c.resending.Len() > 0 }

func (c *channel) enqueueRecipient(r *recipient) {
	r.isBlocked = true
	if !r.isWitness() && r.sentIndex < r.owner.durable.Index && !r.shouldSkipDurableLog() {
		c.resending.Push(r)
	} else {
		c.blocked.Push(r)
	}
}

// transmitter sends what all owners have produced in an iteration of the event loop.
type transmitter struct {
	*environment
	// channels has the values of byProcess in a deterministic order.
	channels  []*channel
	byProcess map[clustermap.Incarnation]*channel

	// dirty owners have something to send, and watched ones may have to hedge.
	dirty, watched []*owner
	// congested channels have blocked recipients, and unconfirmed ones a confirmation to request.
	congested, unconfirmed []*channel
	queue                  sendQueue
	// round is the next confirmation round. No request for it has been sent.
	round uint64
	// maxHedgeDelay bounds the hedge delay of every channel. It is 0 until a round trip was measured.
	maxHedgeDelay time.Duration
	// expiredBudgetBytes is the part of the hedge budget, or of the deficit, that no longer counts.
	expiredBudgetBytes int64
}

func (t *transmitter) getChannel(process clustermap.Incarnation) *channel {
	c := t.byProcess[process]
	if c == nil {
		c = &channel{Link: t.Peers.Get(process)}
		t.byProcess[process], t.channels = c, append(t.channels, c)
	}
	return c
}

func (t *transmitter) markDirty(o *owner) {
	if !o.isDirty {
		o.isDirty, t.dirty = true, append(t.dirty, o)
	}
}

func (t *transmitter) tick() {
	t.channels = slices.DeleteFunc(t.channels, func(c *channel) bool {
		member := t.current.FindMember(c.Incarnation)
		if member == nil {
			delete(t.byProcess, c.Incarnation)
			return true
		}
		c.isDegraded = member.IsDegraded
		return false
	})
	t.updateMaxHedgeDelay()
	t.decayHedgeBudget()
	for _, c := range t.channels {
		if t.Executor.Now()-c.requestedAt > protocol.ResendInterval {
			t.repeatConfirmation(c)
		}
	}
}

func (t *transmitter) handleConnected(link *peer.Link) {
	c := t.byProcess[link.Incarnation]
	if c == nil {
		return
	}
	t.repeatConfirmation(c)
	for _, s := range t.held {
		if s.owner == nil {
			continue
		}
		for _, r := range s.owner.recipients {
			if r != nil && r.channel == c && (r.hasPendingReply() || r.hasUnsent()) {
				r.probe()
			}
		}
	}
}

// advance sends all that is due, and returns the time of the next hedge if that is before limit.
func (t *transmitter) advance(limit time.Duration) time.Duration {
	limit = t.checkHedges(limit)
	t.sendConfirmations()
	t.serveWaiting()
	t.congested = slices.DeleteFunc(t.congested, t.serveBlocked)
	for _, o := range t.dirty {
		o.isDirty = false
		for _, r := range o.recipients {
			if r != nil {
				t.sendPending(r)
			}
		}
	}
	clear(t.dirty)
	t.dirty = t.dirty[:0]
	return limit
}

func (t *transmitter) isFull(c *channel) bool {
	return c.IsConnected() && int64(c.Backlog()) >= t.Limits.TransferBytes
}

// sendPending streams entries until the link's backlog is full.
func (t *transmitter) sendPending(r *recipient) {
	for c := r.channel; !r.isBlocked && r.hasUnsent(); {
		if !t.isFull(c) {
			t.queue.sendOrEnqueue(r)
			continue
		}
		if !c.isCongested() {
			t.congested = append(t.congested, c)
		}
		c.enqueueRecipient(r)
	}
}

// serveBlocked sends one message for each waiting recipient, round-robin, so that neither a busy shard
// nor hedges can starve the others on a link. It reports whether none is left.
func (t *transmitter) serveBlocked(c *channel) (isEmpty bool) {
	// A link that new entries keep full still resends one message in each iteration.
	if c.resending.Len() > 0 && !t.isFull(c) {
		t.serveNext(c, &c.resending)
		if c.blocked.Len() > 0 {
			t.serveNext(c, &c.blocked)
		}
	}
	for c.isCongested() && !t.isFull(c) {
		if c.blocked.Len() > 0 {
			t.serveNext(c, &c.blocked)
		} else {
			t.serveNext(c, &c.resending)
		}
	}
	return !c.isCongested()
}

func (t *transmitter) serveNext(c *channel, queue *limiter.FIFO[*recipient]) {
	r := *queue.Peek()
	queue.Pop()
	if r.isCurrent() && r.hasUnsent() && t.queue.sendOrEnqueue(r) {
		return
	}
	r.isBlocked = false
	if r.isCurrent() && r.hasUnsent() {
		c.enqueueRecipient(r)
	}
}
