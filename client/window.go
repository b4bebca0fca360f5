package client

import (
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// See journal/client-overload.md for the measurements behind these.
const (
	// A window admits what its node answers in windowInterval plus the time for which it holds a
	// call, but at least minWindowBytes and minWindowCount.
	windowInterval = 100 * time.Millisecond
	minWindowBytes = 1 << 20
	minWindowCount = 16
	// With many clients, minWindowBytes of each exceed what a node queues for one account. A window whose
	// excess is refused lowers that floor, down to minFloorBytes. Each interval adds 1/floorGrowthDivisor again.
	minFloorBytes      = 64 << 10
	floorGrowthDivisor = 32
	// congestionDelay lets a burst through, and is long enough to tell a slow node from a silent one.
	congestionDelay = unresponsiveDelay + windowInterval
	// Each full interval adds to a window's full time, up to maxFullTime, and any other takes half as much off.
	// One pause of an overloaded node thus does not admit another burst.
	maxFullTime = 2 * congestionDelay
	// One in timingSampleInterval calls of a full window asks its node for that time.
	timingSampleInterval = 8
	// The backlog of a failover is finite. For backlogDrainTime after its last call, deferred calls go
	// first, and new ones wait but do not fail, up to backlogFactor times its size.
	backlogFactor    = 2
	backlogDrainTime = 5 * time.Second
	// A successor that keeps up drains a backlog faster than a failover builds it. Calls that would wait
	// longer than maxDeferralTime behind one therefore fail, as in any overload. See journal/storms.md.
	maxDeferralTime = 2500 * time.Millisecond
	// peakDecayFactor applies in each interval, so that a node's pause hardly lowers its estimated rate.
	peakDecayFactor = 0.95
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
	// shares divides pendingBytes by the hash of the account.
	shares [shareCount]share
	// largestShareBytes decays, to outlast the calls that were queued behind that share.
	largestShareBytes int
	// deferredCredit counts the answers since calls were deferred that have not yet admitted one.
	deferredCredit int

	// answeredBytes counts from intervalStart. limitBytes follows from the previous interval, and so does
	// heldBytes, its part for the calls that the node holds.
	answeredBytes, limitBytes, heldBytes int
	intervalStart                        time.Time
	// peakAnswersPerSecond is a decaying maximum of the rate of answeredCount.
	answeredCount        int
	peakAnswersPerSecond float64
	// heldTime sums what timedCount calls of this interval have waited for followers and the bucket.
	heldTime   time.Duration
	timedCount int
	fullTime   time.Duration
	wasFull    bool
	// floorReductionBytes is the difference between minWindowBytes and the floor.
	floorReductionBytes int
}

// share counts one of its accounts apart, so that a flooding account cannot get the others refused. That
// is the first to arrive while none is counted apart, and a flooding one then always has calls pending.
type share struct {
	totalBytes, trackedBytes int
	trackedHash              uint64
	// servedHash, unless 0, is the last account that the node has served in this interval.
	servedHash uint64
}

// estimateBytes returns an upper bound of an account's pending bytes.
func (s *share) estimateBytes(accountHash uint64) int {
	if accountHash == s.trackedHash {
		return s.totalBytes
	}
	return s.totalBytes - s.trackedBytes
}

// The low bits of the hash select the shard, and so vary little on one node.
func (w *window) getShare(r *request) *share { return &w.shares[r.shardHash>>32%shareCount] }

// account adds a call for a sign of 1, and removes it for -1.
func (w *window) account(s *slot, sign int) {
	share, sizeBytes := w.getShare(&s.request), sign*s.getWindowBytes()
	w.pendingCount, w.pendingBytes, share.totalBytes = w.pendingCount+sign, w.pendingBytes+sizeBytes, share.totalBytes+sizeBytes
	if sign > 0 && (share.trackedBytes == 0 || share.trackedHash == s.shardHash) {
		s.isTracked, share.trackedHash = true, s.shardHash
	}
	if s.isTracked {
		share.trackedBytes += sizeBytes
	}
}

func (w *window) getFloorBytes() int { return minWindowBytes - w.floorReductionBytes }

func (w *window) setFloorBytes(sizeBytes int) {
	w.floorReductionBytes = max(minWindowBytes-max(sizeBytes, minFloorBytes), 0)
}

// hasRoom lets an account queue only as much as is still free, so a flooding one stops at half of the queue.
// One with a fraction of the largest share is always admitted, since the first burst can exceed the window.
func (w *window) hasRoom(r *request) bool {
	shareBytes, freeBytes := w.getShare(r).estimateBytes(r.shardHash), max(w.limitBytes, w.getFloorBytes())-w.pendingBytes
	return w.pendingCount < minWindowCount || max(shareBytes-w.heldBytes, 0) < freeBytes || shareBytes < w.largestShareBytes/4
}

func (w *window) admit(r *request) bool {
	hasRoom := w.hasRoom(r)
	w.wasFull = w.wasFull || !hasRoom
	return hasRoom || !w.isCongested()
}

func (w *window) isCongested() bool { return w.fullTime >= congestionDelay }

// canDrain reports whether the node is expected to answer callCount calls within maxDeferralTime.
func (w *window) canDrain(callCount int) bool {
	return float64(callCount) <= w.peakAnswersPerSecond*maxDeferralTime.Seconds()
}

// needsTiming reports whether the next call should ask for its timing.
func (w *window) needsTiming() bool {
	return (w.wasFull || w.fullTime > 0) && rand.N(timingSampleInterval) == 0
}

func (w *window) recordAnswer(s *slot, answer *answeredCall) {
	// Refusals are quick, and would open the window for ever more of them.
	switch failure, share := answer.Failure, w.getShare(&s.request); {
	case failure == nil || failure.Code != record.CodeUnavailable && failure.Code != record.CodeBufferFull:
		w.answeredBytes, w.answeredCount = w.answeredBytes+s.getWindowBytes(), w.answeredCount+1
		if failure == nil {
			share.servedHash = s.shardHash
		}
	case failure.Code == record.CodeUnavailable && share.servedHash == s.shardHash && s.shardHash != 0:
		// The shard is available, so the account's queue on the node is full.
		w.setFloorBytes(w.pendingBytes)
	}
	w.deferredCredit++
	if answer.CallID&wire.TimedCallFlag != 0 {
		w.heldTime, w.timedCount = w.heldTime+answer.timing.Replicating+answer.timing.Bucket, w.timedCount+1
	}
}

// admitDeferred admits a deferred call if it cannot delay the new ones, or else to keep it from starving.
// With hasPriority, it takes any room before a new call can.
func (w *window) admitDeferred(r *request, hasPriority bool) bool {
	isAdmitted := w.pendingCount < minWindowCount/2 || w.pendingBytes < w.getFloorBytes()/2 || w.deferredCredit >= answersPerDeferredCall ||
		hasPriority && w.hasRoom(r)
	if isAdmitted {
		w.deferredCredit = max(w.deferredCredit-answersPerDeferredCall, 0)
	}
	return isAdmitted
}

// update is called at each tick of the monitor. Silence does not begin a congestion, because the calls
// then wait for the node's successor.
func (w *window) update(now time.Time, isSilent bool) {
	elapsed := now.Sub(w.intervalStart)
	if elapsed < windowInterval {
		return
	}
	switch {
	case isSilent && w.isCongested():
	case w.wasFull && !isSilent && elapsed < maxFullTime:
		w.fullTime = min(w.fullTime+windowInterval, maxFullTime)
	default:
		w.fullTime = max(w.fullTime-elapsed/2, 0)
	}
	// Slow followers or a slow bucket are no reason to send less. The bound is for followers that the calls slow down.
	heldTime, bytesPerSecond := min(w.heldTime/time.Duration(max(w.timedCount, 1)), unresponsiveDelay), float64(w.answeredBytes)/elapsed.Seconds()
	w.heldBytes, w.limitBytes = int(bytesPerSecond*heldTime.Seconds()), int(bytesPerSecond*(windowInterval+heldTime).Seconds())
	w.peakAnswersPerSecond, w.answeredCount = max(peakDecayFactor*w.peakAnswersPerSecond, float64(w.answeredCount)/elapsed.Seconds()), 0
	w.largestShareBytes = w.largestShareBytes * 3 / 4
	for index := range w.shares {
		w.largestShareBytes, w.shares[index].servedHash = max(w.largestShareBytes, w.shares[index].totalBytes), 0
	}
	w.setFloorBytes(w.getFloorBytes() + w.getFloorBytes()/floorGrowthDivisor)
	w.answeredBytes, w.heldTime, w.timedCount, w.intervalStart, w.wasFull = 0, 0, 0, now, false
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
