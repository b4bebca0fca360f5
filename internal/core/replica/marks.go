package replica

import (
	"math/bits"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Under the in-sync policy a commit needs both followers, unless two witnesses hold a mark saying
// that one of them lags. An unmarked follower therefore has every committed entry, and can recover
// the shard alone. See journal/commit-policy.md.

const (
	// latenessTimeout is how long a commit waits for the second follower before it is marked. With
	// the event loop's resolution of 1 ms, the wait is at most 10 ms.
	latenessTimeout = 9 * time.Millisecond
	// A mark is cleared as soon as the follower has caught up. One that is late again within its
	// next minTimelyCount replies is held, twice as long each time, so that it delays few writes.
	minTimelyCount  = 4
	initialMarkHold = 10 * time.Millisecond
	maxMarkHold     = 5 * time.Second
)

type markPhase uint8

// The follower is required for commit in every phase but phaseMarked.
const (
	phaseInSync markPhase = iota
	// phaseMarking waits for two witnesses to store the mark.
	phaseMarking
	phaseMarked
	// phaseCatchingUp waits for the follower to hold every committed entry. The mark is still stored.
	phaseCatchingUp
	// phaseClearing waits for two witnesses to store the clear. A new mark before that could leave
	// marks that never took effect on two witnesses, and block a recovery.
	phaseClearing
)

type markState struct {
	phase   markPhase
	counter uint32
	// storedBy has a bit for each witness that has stored counter.
	storedBy uint8
	// lateAt, unless 0, is when the follower must have reached targetIndex and targetRound.
	lateAt                   time.Duration
	targetIndex, targetRound uint64

	markedAt, hold time.Duration
	timelyCount    int
	// commitIndexAtTick is the owner's commit index one tick ago.
	commitIndexAtTick uint64
}

// latenessCheck is obsolete once the follower's lateAt differs from deadline.
type latenessCheck struct {
	owner    *owner
	follower *follower
	deadline time.Duration
}

// storedMarks is what a witness holds for one epoch: the highest counter of each follower.
type storedMarks struct {
	epoch    record.Epoch
	counters [2]uint32
}

func (o *owner) isRequired(f *follower) bool {
	return o.config.IsInSync() && f.link != nil && f.phase != phaseMarked
}

func (o *owner) getOther(f *follower) *follower {
	if f == &o.followers[0] {
		return &o.followers[1]
	}
	return &o.followers[0]
}

// updateMarks runs after a reply from f.
func (h *Host) updateMarks(o *owner, f *follower) {
	if !o.config.IsInSync() {
		return
	}
	if f.lateAt == 0 || f.matchIndex >= f.targetIndex && f.confirmedRound >= f.targetRound {
		f.lateAt = 0
		f.timelyCount++
	}
	if f.phase == phaseCatchingUp || quorum.IsMark(f.counter) && h.Executor.Now() >= f.markedAt+f.hold {
		h.maybeClear(o, f)
	}
	h.watchLateness(o, f)
	h.watchLateness(o, o.getOther(f))
}

// watchLateness starts f's timeout if f alone delays a commit or a confirmation.
func (h *Host) watchLateness(o *owner, f *follower) {
	other := o.getOther(f)
	if f.lateAt != 0 || !o.isRequired(f) || f.matchIndex >= other.matchIndex && f.confirmedRound >= other.confirmedRound {
		return
	}
	if !f.isReachable() {
		h.handleLateness(o, f)
		return
	}
	f.lateAt, f.targetIndex, f.targetRound = h.Executor.Now()+latenessTimeout, other.matchIndex, other.confirmedRound
	h.latenessChecks.push(latenessCheck{o, f, f.lateAt})
}

// runLatenessChecks returns the next deadline, or limit if that is earlier.
func (h *Host) runLatenessChecks(limit time.Duration) time.Duration {
	for h.latenessChecks.peek() != nil {
		check := *h.latenessChecks.peek()
		isCurrent := check.follower.lateAt == check.deadline && !check.owner.isEnded
		if isCurrent && check.deadline > h.Executor.Now() {
			return min(limit, check.deadline)
		}
		h.latenessChecks.pop()
		if isCurrent {
			check.follower.lateAt = 0
			h.handleLateness(check.owner, check.follower)
		}
	}
	return limit
}

func (h *Host) handleLateness(o *owner, f *follower) {
	switch f.phase {
	case phaseInSync:
		f.extendHold()
		if f.counter == 0 || f.timelyCount > minTimelyCount {
			f.hold = 0
		}
		f.markedAt = h.Executor.Now()
		h.Stats.MarkCount++
		h.storeNextCounter(o, f, phaseMarking)
	case phaseCatchingUp:
		h.Stats.MarkedTime += h.Executor.Now() - f.markedAt
		f.phase, f.markedAt = phaseMarked, h.Executor.Now()
		f.extendHold()
		h.advanceCommit(o)
	case phaseMarking, phaseMarked, phaseClearing:
	}
}

func (m *markState) extendHold() { m.hold = min(max(2*m.hold, initialMarkHold), maxMarkHold) }

// maybeClear clears the mark if the follower holds every committed entry. It is required from
// that instant, so the clear stays true.
func (h *Host) maybeClear(o *owner, f *follower) {
	if f.isReachable() && f.matchIndex >= max(o.commitIndex, f.targetIndex) && f.confirmedRound >= max(o.confirmedRound, f.targetRound) {
		h.endMark(f)
		f.timelyCount = 0
		h.storeNextCounter(o, f, phaseClearing)
	}
}

// endMark accounts for the time that f has been marked.
func (h *Host) endMark(f *follower) {
	if quorum.IsMark(f.counter) {
		h.Stats.MarkedTime += h.Executor.Now() - f.markedAt
	}
}

func (h *Host) storeNextCounter(o *owner, f *follower, phase markPhase) {
	f.phase, f.counter, f.storedBy = phase, f.counter+1, 0
	h.resendMarks(o)
}

// resendMarks sends each current counter to the witnesses that have not stored it. The third
// witness gets it too, so that any two can show that a follower is in sync.
func (h *Host) resendMarks(o *owner) {
	for slot := range o.followers {
		f := &o.followers[slot]
		for index, witness := range o.config.Witnesses {
			if f.counter > 0 && f.storedBy&(1<<index) == 0 {
				message := markMessage{o.getHeader(), slot, f.counter}
				h.Peers.Get(witness).Send(wire.FrameMark, message.appendTo)
			}
		}
	}
}

func (h *Host) handleMarkReply(o *owner, from *peer.Link, reply *markMessage) {
	f := &o.followers[reply.follower]
	witness := slices.Index(o.config.Witnesses[:], from.Incarnation)
	if witness < 0 || reply.counter != f.counter {
		return
	}
	if f.storedBy |= 1 << witness; bits.OnesCount8(f.storedBy) < quorum.WitnessQuorum {
		return
	}
	switch f.phase {
	case phaseMarking:
		f.phase, f.lateAt = phaseMarked, 0
		h.advanceCommit(o)
	case phaseClearing:
		f.phase = phaseInSync
		h.watchLateness(o, f)
	case phaseInSync, phaseMarked, phaseCatchingUp:
	}
}

func (h *Host) tickMarks(o *owner) {
	for slot := range o.followers {
		f := &o.followers[slot]
		switch {
		case f.phase == phaseMarking || f.phase == phaseClearing:
			h.resendMarks(o)
		case f.phase == phaseMarked && h.Executor.Now() >= f.markedAt+f.hold && f.isReachable() && f.matchIndex >= f.commitIndexAtTick:
			// On a busy shard the slower follower never quite reaches a commit index that moves without it.
			f.phase = phaseCatchingUp
			h.maybeClear(o, f)
			h.watchLateness(o, f)
		}
		f.commitIndexAtTick = o.commitIndex
	}
}

// handleMark stores a counter, as a witness.
func (h *Host) handleMark(s *shard, from *peer.Link, message *markMessage) {
	if h.isStopped || from.Incarnation != s.config.Owner() || !slices.Contains(s.config.Witnesses[:], h.Self) {
		return
	}
	if len(s.marks) == 0 || s.marks[len(s.marks)-1].epoch != s.config.Epoch {
		s.marks = append(s.marks, storedMarks{epoch: s.config.Epoch})
	}
	counter := &s.marks[len(s.marks)-1].counters[message.follower]
	*counter = max(*counter, message.counter)
	message.header = s.getHeader()
	from.Send(wire.FrameMarkReply, message.appendTo)
}
