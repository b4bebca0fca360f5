package client

import (
	"slices"
	"time"
)

// See journal/client-overload.md for the measurements behind these.
const (
	// A window admits what its node answers in windowInterval, but at least minWindowBytes and minWindowCount.
	windowInterval = 100 * time.Millisecond
	minWindowBytes = 1 << 20
	minWindowCount = 16
	// congestionDelay lets a burst through, and is long enough to tell a slow node from a silent one.
	congestionDelay = unresponsiveDelay + windowInterval
	// The backlog of a failover is finite, so for backlogDrainTime it makes other calls wait but not fail,
	// up to backlogFactor times its size.
	backlogFactor    = 4
	backlogDrainTime = 5 * time.Second
	// callOverheadBytes is the size that costs a node as much as a call's fixed work.
	callOverheadBytes      = 1 << 10
	shareCount             = 64
	answersPerDeferredCall = 8
)

// window bounds the queue of a link's reads, or of its writes, once the node has been answering more
// slowly than they arrive. A call that stays on the client costs the node nothing, whereas a refusal
// costs a good part of a write. The link's mutex guards it.
type window struct {
	pendingCount, pendingBytes int
	// shareBytes divides pendingBytes by the hash of the account.
	shareBytes [shareCount]int
	// largestShareBytes decays, to outlast the calls that were queued behind that share.
	largestShareBytes int
	// deferredCredit counts the answers since calls were deferred that have not yet admitted one.
	deferredCredit int

	// answeredBytes counts from intervalStart. limitBytes follows from the previous interval.
	answeredBytes, limitBytes int
	intervalStart             time.Time
	// The window has been full in every interval from fullSince, which is zero if it was not in the last one.
	fullSince            time.Time
	wasFull, isCongested bool
}

// The low bits of the hash select the shard, and so vary little on one node.
func (w *window) getShare(r *request) *int { return &w.shareBytes[r.shardHash>>32%shareCount] }

// account adds a call for a sign of 1, and removes it for -1.
func (w *window) account(s *slot, sign int) {
	sizeBytes := sign * s.getWindowBytes()
	w.pendingCount, w.pendingBytes = w.pendingCount+sign, w.pendingBytes+sizeBytes
	*w.getShare(&s.request) += sizeBytes
}

// admit lets an account use only as much as is still free, so a flooding one stops at half of the window.
// One with a fraction of the largest share is always admitted, since the first burst can exceed the window.
func (w *window) admit(r *request) bool {
	limitBytes := max(w.limitBytes, minWindowBytes)
	hasRoom := w.pendingCount < minWindowCount || *w.getShare(r) < max(limitBytes-w.pendingBytes, w.largestShareBytes/4)
	w.wasFull = w.wasFull || !hasRoom
	return hasRoom || !w.isCongested
}

func (w *window) recordAnswer(s *slot) {
	w.answeredBytes += s.getWindowBytes()
	w.deferredCredit++
}

// admitDeferred admits a deferred call if it cannot delay the new ones, or else to keep it from starving.
func (w *window) admitDeferred() bool {
	isAdmitted := w.pendingCount < minWindowCount/2 || w.pendingBytes < minWindowBytes/2 || w.deferredCredit >= answersPerDeferredCall
	if isAdmitted {
		w.deferredCredit = max(w.deferredCredit-answersPerDeferredCall, 0)
	}
	return isAdmitted
}

// update is called at each tick of the monitor. The calls for a silent node are not limited, because
// they wait for its successor.
func (w *window) update(now time.Time, isSilent bool) {
	elapsed := now.Sub(w.intervalStart)
	if elapsed < windowInterval {
		return
	}
	if !w.wasFull || isSilent || elapsed > congestionDelay {
		w.fullSince = time.Time{}
	} else if w.fullSince.IsZero() {
		w.fullSince = now
	}
	w.isCongested = !w.fullSince.IsZero() && now.Sub(w.fullSince) >= congestionDelay-windowInterval
	w.limitBytes = int(float64(w.answeredBytes) * float64(windowInterval) / float64(elapsed))
	w.largestShareBytes = max(slices.Max(w.shareBytes[:]), w.largestShareBytes*3/4)
	w.answeredBytes, w.intervalStart, w.wasFull = 0, now, false
}

// backlog measures the calls that have recently reached a link after waiting for a failover or a silent node.
type backlog struct {
	lastArrival time.Time
	sizeBytes   int
}

func (b *backlog) getBytes(now time.Time) int {
	if now.Sub(b.lastArrival) > backlogDrainTime {
		return 0
	}
	return b.sizeBytes
}

func (b *backlog) add(now time.Time, sizeBytes int) { *b = backlog{now, b.getBytes(now) + sizeBytes} }
