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
// witnesses, and to which, affects only speed. See journal/decisions/commit-policy.md.

const (
	// A peer is late after the time that all but one in lateDivisor of its round trips take.
	lateDivisor = 32
	// A round trip above that estimate raises it by 1/estimateStepDivisor.
	estimateStepDivisor = 8
	// A peer that is always slow is late after outlierFactor times the estimate of the median peer,
	// among those that were measured within estimateLifetime.
	outlierFactor    = 3
	estimateLifetime = 5 * time.Second
	// Hedges for jitter may add one byte for every appendBytesPerHedgeByte.
	appendBytesPerHedgeByte = 32
	// Each tick expires 1/budgetDecayDivisor of the budget or deficit, so that a fault has no lasting effect.
	budgetDecayDivisor = 16
	// At the start of an epoch, followers get the time to receive the unflushed entries at
	// catchUpBytesPerSecond, up to maxCatchUpDelay.
	catchUpBytesPerSecond = 16 << 20
	maxCatchUpDelay       = 2 * time.Second
)

// roundTripEstimate follows a high quantile of one peer's round trips, by stochastic approximation.
type roundTripEstimate struct {
	quantile, lastSample, sampledAt time.Duration
	// isLate says that an owner has hedged for this peer, and that every reply since was far slower than
	// those of the median peer. Its shards then hedge without waiting.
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
		c.quantile -= c.quantile / (estimateStepDivisor * lateDivisor)
	}
	c.lastSample, c.sampledAt, c.isLate = roundTrip, now, c.isLate && roundTrip > t.maxHedgeDelay
}

// getRecentRoundTrip returns the last round trip, or 0 once the queue that it met has had time to drain.
func (e *roundTripEstimate) getRecentRoundTrip(now time.Duration) time.Duration {
	if now-e.sampledAt > e.lastSample {
		return 0
	}
	return e.lastSample
}

func (t *transmitter) updateMaxHedgeDelay() {
	quantiles := make([]time.Duration, 0, 64)
	for _, c := range t.channels {
		if c.quantile > 0 && t.Executor.Now()-c.sampledAt < estimateLifetime {
			quantiles = append(quantiles, c.quantile)
		}
	}
	slices.Sort(quantiles)
	if len(quantiles) > 0 {
		t.maxHedgeDelay = outlierFactor * quantiles[(len(quantiles)-1)/2]
	}
}

// getHedgeBudget returns the bytes that hedges for jitter may still use. lateDivisor does not bound
// them: a peer's pause is one slow sample, but it delays every entry that is sent meanwhile.
func (t *transmitter) getHedgeBudget() int64 {
	return int64(t.Stats.AppendBytes/appendBytesPerHedgeByte) - int64(t.Stats.HedgeBytes) - t.expiredBudgetBytes
}

func (t *transmitter) decayHedgeBudget() {
	t.expiredBudgetBytes += t.getHedgeBudget() / budgetDecayDivisor
}

// getHedgeDelay returns the round trip beyond which the peer of c is late. While the budget is
// exceeded, only an outlier is.
func (t *transmitter) getHedgeDelay(c *channel) time.Duration {
	if t.getHedgeBudget() < 0 {
		return t.maxHedgeDelay
	}
	return t.getTypicalRoundTrip(c)
}

func (t *transmitter) getTypicalRoundTrip(c *channel) time.Duration {
	return min(cmp.Or(c.quantile, t.maxHedgeDelay), t.maxHedgeDelay)
}

// getHedgeTime returns when slower is late with a request that other has answered. A standing queue
// slows both followers, and a hedge would only copy it to the witnesses' links.
func (t *transmitter) getHedgeTime(slower, other *channel, askedAt time.Duration) time.Duration {
	if slower.lastSample <= outlierFactor*other.lastSample {
		// The slower follower keeps pace with the other follower, so it is late only once its replies stop.
		askedAt = max(askedAt, slower.sampledAt)
	}
	if other.lastSample > t.getTypicalRoundTrip(other) {
		return askedAt + outlierFactor*other.lastSample
	}
	return askedAt + t.getHedgeDelay(slower)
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

// isKnownLate includes a degraded peer. Many of its replies are on time, so isLate alone would let each burst of
// slow ones delay commits by maxHedgeDelay. See journal/measurements/where-the-time-goes.md.
func (c *channel) isKnownLate() bool { return c.isLate || c.isDegraded || !c.isUsable() }

func (c *channel) isUsable() bool { return c.IsConnected() && !c.IsSuspected() }

// hasOneLateFollower is false if both are late. The cause is then likely this node or a general
// overload, which hedges would make worse.
func (o *owner) hasOneLateFollower() bool {
	return o.canHedge() && o.recipients[0].channel.isKnownLate() != o.recipients[1].channel.isKnownLate()
}

func (o *owner) maybeHedgeAtOnce() {
	if o.hasOneLateFollower() {
		o.host.transmitter.watch(o)
	}
}

// findSlowerFollower returns the follower that alone delays the next commit or confirmation, or nil, the other
// follower, and when both were asked.
func (o *owner) findSlowerFollower() (slower, other *channel, askedAt time.Duration) {
	index, w := max(o.commitIndex+1, o.startIndex), o.waiters.Peek()
	for slot, r := range o.recipients[:firstWitnessSlot] {
		slower = o.recipients[1-slot].channel
		switch {
		case r.matchIndex >= index:
			return slower, r.channel, o.log.GetArrival(index)
		case w != nil && w.round > o.confirmedRound && r.channel.confirmedRound >= w.round:
			return slower, r.channel, w.createdAt
		}
	}
	return nil, nil, 0
}

// awaitsResend reports whether the slower follower lacks durable entries, which wait for its link. It replies as
// often as the other, but the shard's turns among all that resend their logs can take seconds.
func (o *owner) awaitsResend(slower *channel) bool {
	return slower.resending.Len() > 0 && min(o.recipients[0].matchIndex, o.recipients[1].matchIndex) < o.durable.Index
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
	t, now := &o.host.transmitter, o.getNow()
	slower, other, askedAt := o.findSlowerFollower()
	if slower == nil {
		if o.hasOneLateFollower() {
			o.hedge(0, limit)
		}
		return limit, false
	}
	if !slower.isKnownLate() && !o.awaitsResend(slower) {
		if lateAt := t.getHedgeTime(slower, other, askedAt); lateAt > now {
			return min(limit, lateAt), true
		}
		slower.isLate = true
	}
	return o.hedge(now-askedAt, limit), true
}

// selectWitnesses appends witnesses until enough for a commit are not overdue. It skips those that
// would take longer than the commit has waited, so that hedges add nothing to congested links. It
// also returns when the next of them will be overdue, if that is before limit.
func (o *owner) selectWitnesses(selected []*recipient, waited, limit time.Duration) ([]*recipient, time.Duration) {
	witnesses, now := o.recipients[firstWitnessSlot:][:o.config.CountWitnesses()], o.getNow()
	neededCount := quorum.CountCommitWitnesses(&o.config)
	for offset := 0; offset < len(witnesses) && neededCount > 0; offset++ {
		// Shards with the same witnesses prefer different ones, which spreads a late node's load.
		r := witnesses[(int(o.id)+offset)%len(witnesses)]
		if !r.channel.isUsable() || r.channel.getRecentRoundTrip(now) > max(o.host.transmitter.maxHedgeDelay, waited) {
			continue
		}
		selected = append(selected, r)
		if lateAt := r.getLateTime(); lateAt > now && !r.channel.isKnownLate() {
			neededCount, limit = neededCount-1, min(limit, lateAt)
		}
	}
	return selected, limit
}

// getCatchUpEnd returns when the start of the epoch may be hedged. Each witness would need all unflushed
// entries too, and their copies would delay the followers' and the flush on the owner's own link.
func (o *owner) getCatchUpEnd() time.Duration {
	if o.commitIndex >= o.startIndex || o.durable.Index >= o.startIndex ||
		!o.recipients[0].channel.isUsable() || !o.recipients[1].channel.isUsable() {
		return 0
	}
	inheritedBytes := o.log.CountBytes(o.durable.Index, o.startIndex)
	return o.epochStartedAt + min(time.Duration(inheritedBytes)*(time.Second/catchUpBytesPerSecond), maxCatchUpDelay)
}

// hedge gives all that is outstanding to witnesses. It returns the time of the next check, if that is before limit.
func (o *owner) hedge(waited, limit time.Duration) time.Duration {
	if end := o.getCatchUpEnd(); end > o.getNow() {
		return min(limit, end)
	}
	selected, limit := o.selectWitnesses(make([]*recipient, 0, len(o.config.Witnesses)), waited, limit)
	isNew := false
	for _, r := range selected {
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

// getLateTime returns when a witness is overdue with a pending reply, or with a request made now.
func (r *recipient) getLateTime() time.Duration {
	askedAt := r.owner.getNow()
	if r.hasPendingReply() {
		askedAt = r.progressAt
	}
	if r.isConfirming && r.channel.hasPendingConfirmation() {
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
	message := protocol.Hedge{
		Header: o.getHeader(), Round: r.sentRound, Base: o.log.GetPosition(base), Durable: o.durable,
		Fragment: o.log.GetFragment(r.sentIndex, r.sentIndex),
	}
	if r.sentIndex < r.hedgedIndex {
		t := &o.host.transmitter
		earlierBytes := t.Stats.HedgeBytes
		message.Fragment = r.takeFragment(&t.Stats.HedgeBytes)
		if o.recipients[0].channel.isDegraded || o.recipients[1].channel.isDegraded {
			// These are no hedges for jitter, and would leave the other shards none.
			t.expiredBudgetBytes -= int64(t.Stats.HedgeBytes - earlierBytes)
		}
	}
	r.channel.Send(wire.FrameHedge, message.AppendTo)
}
