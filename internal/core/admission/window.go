package admission

import (
	"math"
	"math/bits"
	"time"
)

const (
	// A paced window admits what the shard completes in baseDelayGain times its base delay plus
	// targetDelay, and minWindowCost more. The gain lets the rate grow until a queue forms.
	baseDelayGain = 2
	targetDelay   = 5 * time.Millisecond
	minWindowCost = 256 << 10
	// Any other window admits what the shard completes in costPeriod, and burstCost more. Queries are so
	// small that one read from a socket could otherwise occupy the event loop with their results.
	burstCost = 2 << 20
	// A window is paced for whole pacingPeriods. It drains to measure the base delay, which leaves the link
	// idle for that long, so drains are at least baseDelaysPerDrain apart.
	pacingPeriod       = 250 * time.Millisecond
	baseDelaysPerDrain = 8
	// maxBaseDelay keeps the delay of a full window below MaxCommitDelay.
	maxBaseDelay = MaxCommitDelay / (2 * baseDelayGain)
	// The base delay loses 1/baseDecayDivisor in each period in which a request was faster.
	baseDecayDivisor = 64
)

// Window bounds the cost of the requests of a shard's heavy accounts that wait for followers. That
// covers the links and processors of the owner and its followers alike.
//
// A delay alone does not show who causes it. The base delay is that of a request with no heavy one ahead
// of it, so it has all that these accounts cannot remove: distance, slow machines and other load. A window
// above rate × base delay therefore never lowers their throughput. The zero value is ready for use.
type Window struct {
	// HasWaitingRequests is set by the caller while any wait for room.
	HasWaitingRequests bool

	pendingCost int
	// completedCost decays with the time constant costPeriod, and was last updated at tickedAt.
	completedCost       float64
	tickedAt, baseDelay time.Duration
	// hadSlack says that a paced window would have been idle in part at some time of this period.
	isPaced, hadSlack, hadFasterRequest bool
	// The request that ends a drain is a probe, and the next to complete.
	isDraining, isProbing bool
}

func (w *Window) isBelowPacedLimit() bool {
	return float64(w.pendingCost-minWindowCost) < w.completedCost*float64(baseDelayGain*w.baseDelay+targetDelay)/float64(costPeriod)
}

// HasRoom reports whether a request of a heavy account may start.
func (w *Window) HasRoom() bool {
	switch {
	case w.isDraining:
		return w.pendingCost == 0
	case w.isPaced:
		return w.isBelowPacedLimit()
	}
	return float64(w.pendingCost-burstCost) < w.completedCost
}

// GetPendingCost returns the cost of the requests that have started and not completed.
func (w *Window) GetPendingCost() int { return w.pendingCost }

func (w *Window) start(cost int) {
	if w.isDraining && w.pendingCost == 0 {
		w.isDraining, w.isProbing = false, true
	}
	w.pendingCost += cost
}

// Complete ends the oldest request, for which Request.Start returned cost, after a wait of delay.
func (w *Window) Complete(cost int, delay time.Duration) {
	if w.isProbing {
		w.isProbing, w.baseDelay = false, (w.baseDelay+min(delay, maxBaseDelay))/2
	}
	w.pendingCost, w.completedCost = w.pendingCost-cost, w.completedCost+float64(cost)
	w.hadSlack, w.hadFasterRequest = w.hadSlack || w.isBelowPacedLimit(), w.hadFasterRequest || delay < w.baseDelay
}

// tick paces the window for a period if requests wait for it, or if its queue has stood throughout the last one.
func (w *Window) tick(now time.Duration) {
	if w.completedCost > 0 {
		w.completedCost = math.Floor(w.completedCost * math.Exp(float64(w.tickedAt-now)/float64(costPeriod)))
	}
	if now/pacingPeriod != w.tickedAt/pacingPeriod {
		// The shards of a node drain together, or each would take the others' queues for its base delay.
		drainPeriod := pacingPeriod << bits.Len64(uint64(baseDelaysPerDrain*w.baseDelay/pacingPeriod))
		isDrainDue, hasSlack := !w.isPaced || now/drainPeriod != w.tickedAt/drainPeriod, w.isBelowPacedLimit()
		w.isPaced = w.HasWaitingRequests || !hasSlack && !w.hadSlack
		w.isDraining, w.hadSlack = w.isPaced && (w.isDraining || isDrainDue), hasSlack
		if w.hadFasterRequest {
			w.baseDelay, w.hadFasterRequest = w.baseDelay-w.baseDelay/baseDecayDivisor, false
		}
	}
	w.tickedAt = now
}
