package dispatch

import (
	"bytes"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// With one leader, a read that finds it in flight would wait half a round trip on average.
	maxLeaderCount = 2
	// Earlier leaders may wait for the bucket although a new read would not. So a read that none of them can answer
	// becomes an additional one after maxSharingDelay.
	maxSharingDelay = 250 * time.Millisecond
)

// sharedReads lets equal reads share a request, so that a popular page costs its node and the network at most
// maxLeaderCount replies in each round trip. A leader is an ordinary call. A read that finds no free role as one
// waits, and takes only the reply to an attempt that was sent after its own submission. It therefore sees every
// write that it would have seen alone. See journal/decisions/shared-reads.md.
type sharedReads struct {
	// leaderCounts and the lanes of waiting have the hash of Request.Identity as their key.
	leaderCounts map[uint64]int
	// waiting never connects.
	waiting *Link
}

// admitRead makes a new call with an Identity a leader on link, or lets it wait for one.
func (d *Dispatcher) admitRead(call *Call, link *Link) {
	s := &d.sharedReads
	call.identityHash = record.HashAccount(call.Identity)
	if call.IsTimed {
		// Only a timed leader has a Timing to share.
		call.identityHash++
	}
	switch {
	case s.leaderCounts[call.identityHash] < maxLeaderCount:
		s.leaderCounts[call.identityHash]++
		call.isLeader = true
		link.admit(call)
	case call.IsBounded && s.waiting.costs[sharing] >= d.config.MaxPendingBytes:
		call.lastFailure = record.Errorf(record.CodeBufferFull,
			"the reads that wait for an equal one exceed MaxPendingBytes (%d)", d.config.MaxPendingBytes)
		d.fail(call, link, nil)
	default:
		s.waiting.attach(call)
		s.waiting.setState(call, sharing)
		s.waiting.setDueTime(call, min(d.now+maxSharingDelay, call.Deadline))
		s.waiting.queue.push(call, call.identityHash, d.now)
	}
}

// endSharingDelay makes a leader of a waiting read, unless one has been promoted since its submission.
func (d *Dispatcher) endSharingDelay(call *Call) {
	d.sharedReads.waiting.setDueTime(call, call.Deadline)
	if call.sequence > call.lane.promotionSequence {
		d.sharedReads.leaderCounts[call.identityHash]++
		d.appointLeader(call)
	}
}

// replaceLeader passes the result of a finished leader to the reads that it answers, and its role to the next one.
func (d *Dispatcher) replaceLeader(leader *Call) {
	s, key := &d.sharedReads, leader.identityHash
	for waiting := s.waiting.queue.lanes[key]; waiting != nil && len(waiting.calls) > 0; {
		call := waiting.getFirstCall()
		if !leader.answers(call) {
			if s.leaderCounts[key] > maxLeaderCount && call.sequence > waiting.promotionSequence {
				// The role was an additional one, and every waiting read has endSharingDelay ahead.
				break
			}
			d.promoteRead(waiting, leader)
			return
		}
		if !leader.IsShared {
			leader.Body, leader.IsShared = bytes.Clone(leader.Body), true
		}
		call.Result = leader.Result
		if leader.Failure != nil {
			call.Failure = new(*leader.Failure)
		}
		call.Timing.Queued = max(call.Timing.Queued-(call.submittedAt-leader.submittedAt), 0)
		d.finish(call)
	}
	if s.leaderCounts[key] == 1 {
		delete(s.leaderCounts, key)
	} else {
		s.leaderCounts[key]--
	}
}

// promoteRead makes a leader of a waiting read, usually a late one: after an outage, the oldest ones would each end
// before its reply. If a late leader was given up, the oldest follows, so that short-lived reads starve no other.
func (d *Dispatcher) promoteRead(waiting *lane, previous *Call) {
	call, isOldestDue := waiting.getFirstCall(), previous.isLateLeader && previous.Cause != nil
	if later := waiting.getLateCall(); !isOldestDue && bytes.Equal(later.Identity, call.Identity) {
		call, later.isLateLeader = later, true
	}
	d.appointLeader(call)
}

func (d *Dispatcher) appointLeader(call *Call) {
	call.lane.promotionSequence = d.lastSequence
	d.sharedReads.waiting.detach(call)
	call.isLeader = true
	owner := d.findLink(call)
	owner.attach(call)
	owner.enqueue(call)
}

// answers reports whether the result of a finished leader is also right for a waiting read.
func (call *Call) answers(waiting *Call) bool {
	switch failure := call.Failure; {
	case call.Cause != nil || call.lastFailure == errBoundClusterLeft || !bytes.Equal(call.Identity, waiting.Identity):
		return false
	case failure != nil && IsTransient(failure):
		return waiting.IsFailFast
	default:
		return waiting.sequence <= call.attempt.lastSequence || failure != nil && isCredentialFailure(failure)
	}
}
