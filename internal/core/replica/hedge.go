package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Under the in-sync policy an entry commits on three nodes: the owner and both followers or, if one
// follower is late, the other follower and a majority of the witnesses. When the owner turns to the
// witnesses, and to which, affects only speed. See journal/commit-policy.md.

const (
	// A peer is late after the time that all but one in lateOdds of its round trips take.
	lateOdds = 32
	// A round trip above that estimate raises it by 1/estimateStepDivisor.
	estimateStepDivisor = 8
	// A peer that is always slow is late after outlierFactor times the estimate of the median peer,
	// among those that were measured within estimateLifetime.
	outlierFactor    = 3
	estimateLifetime = 5 * time.Second
)

// roundTripEstimate follows a high quantile of one peer's round trips, by stochastic approximation.
type roundTripEstimate struct {
	quantile, sampledAt time.Duration
	// isLate says that the peer is overdue, or that its last round trip was far slower than those of
	// others. Its shards then hedge without waiting.
	isLate bool
}

func (t *transmitter) recordRoundTrip(c *channel, roundTrip time.Duration) {
	now := t.Executor.Now()
	switch {
	case c.sampledAt == now:
		// The replies of one batch are one sample.
	case c.quantile == 0:
		c.quantile = 2 * max(roundTrip, time.Microsecond)
	case roundTrip > c.quantile:
		c.quantile += c.quantile / estimateStepDivisor
	default:
		c.quantile -= c.quantile / (estimateStepDivisor * lateOdds)
	}
	c.sampledAt, c.isLate = now, t.maxHedgeDelay > 0 && roundTrip > t.maxHedgeDelay
}

func (t *transmitter) updateMaxHedgeDelay() {
	quantiles := make([]time.Duration, 0, 64)
	for _, c := range t.channels {
		if c.quantile > 0 && t.Executor.Now()-c.sampledAt < estimateLifetime {
			quantiles = append(quantiles, c.quantile)
		}
	}
	if slices.Sort(quantiles); len(quantiles) > 0 {
		t.maxHedgeDelay = outlierFactor * quantiles[(len(quantiles)-1)/2]
	}
}

// getHedgeDelay returns the round trip beyond which the peer of c is late.
func (t *transmitter) getHedgeDelay(c *channel) time.Duration {
	return min(cmp.Or(c.quantile, t.maxHedgeDelay), t.maxHedgeDelay)
}

// watch has the next advance check whether o must hedge.
func (t *transmitter) watch(o *owner) {
	if !o.isWatched && o.canHedge() {
		o.isWatched, t.watched = true, append(t.watched, o)
	}
}

// checkHedges returns the time of the next check, or limit if that is earlier.
func (t *transmitter) checkHedges(limit time.Duration) time.Duration {
	t.watched = slices.DeleteFunc(t.watched, func(o *owner) bool {
		limit, o.isWatched = o.maybeHedge(limit)
		return !o.isWatched
	})
	return limit
}

func (o *owner) canHedge() bool { return !o.isEnded && quorum.CountCommitWitnesses(&o.config) > 0 }

func (c *channel) isKnownLate() bool { return c.isLate || c.IsSuspected() || !c.IsConnected() }

// hasOneLateFollower is false if both are late. The cause is then likely this node or its own link,
// which hedges would load further.
func (o *owner) hasOneLateFollower() bool {
	return o.canHedge() && o.recipients[0].channel.isKnownLate() != o.recipients[1].channel.isKnownLate()
}

func (o *owner) maybeHedgeAtOnce() {
	if o.hasOneLateFollower() {
		o.host.transmitter.watch(o)
	}
}

// findLaggard returns the follower that alone delays the next commit or confirmation, or nil, and
// when it was asked.
func (o *owner) findLaggard() (laggard *channel, askedAt time.Duration) {
	index, w := max(o.commitIndex+1, o.startIndex), o.waiters.peek()
	for slot, r := range o.recipients[:firstWitnessSlot] {
		switch other := o.recipients[1-slot].channel; {
		case r.matchIndex >= index:
			return other, o.log.GetArrival(index)
		case w != nil && w.round > o.confirmedRound && r.channel.confirmedRound >= w.round:
			return other, w.createdAt
		}
	}
	return nil, 0
}

// maybeHedge returns the time of the next check if that is before limit, and whether one is needed.
func (o *owner) maybeHedge(limit time.Duration) (_ time.Duration, isPending bool) {
	if !o.canHedge() {
		return limit, false
	}
	if o.confirmedRound < o.awaitedRound {
		// The witnesses may have confirmed the round for other shards.
		o.advanceConfirmation()
	}
	laggard, askedAt := o.findLaggard()
	if laggard == nil && !o.hasOneLateFollower() {
		return limit, false
	}
	if laggard != nil && !laggard.isKnownLate() {
		if lateAt := askedAt + o.host.transmitter.getHedgeDelay(laggard); lateAt > o.getNow() {
			return min(limit, lateAt), true
		}
		laggard.isLate = true
	}
	return o.hedge(limit), laggard != nil
}

// hedge gives all that is outstanding to as many timely witnesses as a commit needs, or to all if too
// few are timely. It returns when the first of them will be late, if that is before limit.
func (o *owner) hedge(limit time.Duration) time.Duration {
	witnesses, now := o.recipients[firstWitnessSlot:][:o.config.CountWitnesses()], o.getNow()
	chosen, neededCount := make([]*recipient, 0, len(o.config.Witnesses)), quorum.CountCommitWitnesses(&o.config)
	for offset := range witnesses {
		// Shards with the same witnesses prefer different ones, which spreads a late node's load.
		if r := witnesses[(int(o.id)+offset)%len(witnesses)]; len(chosen) < neededCount && !r.channel.isKnownLate() && r.getLateTime() > now {
			chosen, limit = append(chosen, r), min(limit, r.getLateTime())
		}
	}
	if len(chosen) < neededCount {
		chosen = witnesses
	}
	isNew := false
	for _, r := range chosen {
		if end := o.log.End().Index; o.commitIndex < end && r.hedgedIndex < end {
			r.hedgedIndex, isNew = end, true
			o.host.transmitter.markDirty(o)
		}
		if o.confirmedRound < o.awaitedRound && r.awaitedRound < o.awaitedRound {
			r.requestConfirmation()
			isNew = true
		}
	}
	if isNew {
		o.host.Stats.HedgeCount++
	}
	return limit
}

// getLateTime returns when a witness is overdue with what it owes, or with a request made now.
func (r *recipient) getLateTime() time.Duration {
	askedAt := r.owner.getNow()
	if r.owesReply() {
		askedAt = r.progressAt
	}
	if r.isConfirming && r.channel.owesConfirmation() {
		askedAt = min(askedAt, r.channel.awaitedSince)
	}
	return askedAt + r.owner.host.transmitter.getHedgeDelay(r.channel)
}

// sendHedge sends a witness its base, and the next entries that it is to get. Whichever follower
// answers a recovery holds the log through the base, or finds it in the bucket. The base must also be
// committed, or a later owner could have truncated it there.
func (r *recipient) sendHedge() {
	o := r.owner
	base := max(o.durable.Index, min(o.recipients[0].matchIndex, o.recipients[1].matchIndex, o.commitIndex))
	r.sentIndex = max(r.sentIndex, base)
	message := protocol.Hedge{Header: o.getHeader(), Round: r.sentRound, Base: o.log.GetPosition(base), Run: o.log.GetRun(r.sentIndex, r.sentIndex)}
	if r.sentIndex < r.hedgedIndex {
		message.Run = r.takeRun(&o.host.Stats.HedgeBytes)
	}
	r.channel.Send(wire.FrameHedge, message.AppendTo)
}
