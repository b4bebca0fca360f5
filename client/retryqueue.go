package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// tokenPollInterval separates the checks of a retry budget that calls wait for.
	tokenPollInterval = 5 * time.Millisecond
	// maxSweepInterval bounds how long such a call outlasts its caller.
	maxSweepInterval = time.Second
)

// retryQueue holds the calls that no link holds.
type retryQueue struct {
	// changed is notified when the earliest retry time moves forward.
	changed signal

	mutex sync.Mutex
	calls callHeap[byRetryTime]
	// postponed has, for each node, the calls that are due but wait for its retry budget.
	postponed   map[*link]*fairQueue
	memoryBytes int
	isClosed    bool
}

// popDue returns the calls that may be sent or are over, and when to call it again.
func (q *retryQueue) popDue(now time.Time) (due []*call, nextTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.calls) > 0 && !q.calls[0].retryTime.After(now) {
		if k := q.calls.popCall(); k.refusedBy == nil || k.isOver(now) || q.postponed[k.refusedBy] == nil && k.refusedBy.budget.takeToken(now) {
			due = append(due, k)
		} else {
			q.postponeCall(k)
		}
	}
	nextTime = noDeadline
	for node, waiting := range q.postponed {
		due = waiting.maybeSweep(due, now)
		for len(waiting.turns) > 0 && node.budget.takeToken(now) {
			due = append(due, waiting.popCall())
		}
		if nextTime = now.Add(tokenPollInterval); len(waiting.turns) == 0 {
			delete(q.postponed, node)
		}
	}
	if len(q.calls) > 0 {
		nextTime = getEarlier(nextTime, q.calls[0].retryTime)
	}
	return q.releaseMemory(due), nextTime
}

func (q *retryQueue) postponeCall(k *call) {
	if q.postponed == nil {
		q.postponed = map[*link]*fairQueue{}
	}
	if q.postponed[k.refusedBy] == nil {
		q.postponed[k.refusedBy] = &fairQueue{byAccount: map[uint64]*callHeap[oldestFirst]{}}
	}
	q.postponed[k.refusedBy].pushCall(k)
}

// releaseMemory requires the mutex, and returns removed.
func (q *retryQueue) releaseMemory(removed []*call) []*call {
	for _, k := range removed {
		q.memoryBytes -= k.getMemoryBytes()
	}
	return removed
}

// extract removes and returns the calls that match.
func (q *retryQueue) extract(matches func(*call) bool) []*call {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	extracted := q.calls.extract(nil, matches)
	for _, waiting := range q.postponed {
		extracted = waiting.extract(extracted, matches)
	}
	return q.releaseMemory(extracted)
}

func (q *retryQueue) close() []*call {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	return q.extract(func(*call) bool { return true })
}

// fairQueue serves accounts round-robin, and the oldest call of each first. The backlog of a hot account
// thus delays no other, and none of its calls is passed for long. See journal/storms.md.
type fairQueue struct {
	// turns has the keys of byAccount, whose heaps are never empty.
	byAccount map[uint64]*callHeap[oldestFirst]
	turns     []uint64
	// sweepTime is no later than the deadline of any call.
	sweepTime time.Time
}

func (q *fairQueue) pushCall(k *call) {
	if q.byAccount[k.shardHash] == nil {
		q.byAccount[k.shardHash], q.turns = new(callHeap[oldestFirst]), append(q.turns, k.shardHash)
	}
	q.byAccount[k.shardHash].pushCall(k)
	q.sweepTime = getEarlier(q.sweepTime, k.deadline)
}

func (q *fairQueue) popCall() *call {
	k := q.byAccount[q.turns[0]].popCall()
	if q.turns = q.turns[1:]; !q.maybeRemoveAccount(k.shardHash) {
		q.turns = append(q.turns, k.shardHash)
	}
	return k
}

// maybeRemoveAccount reports whether the account had no calls left.
func (q *fairQueue) maybeRemoveAccount(accountHash uint64) bool {
	isEmpty := q.byAccount[accountHash].Len() == 0
	if isEmpty {
		delete(q.byAccount, accountHash)
	}
	return isEmpty
}

// extract removes the calls that match, and appends them to extracted.
func (q *fairQueue) extract(extracted []*call, matches func(*call) bool) []*call {
	q.turns = slices.DeleteFunc(q.turns, func(accountHash uint64) bool {
		extracted = q.byAccount[accountHash].extract(extracted, matches)
		return q.maybeRemoveAccount(accountHash)
	})
	return extracted
}

// maybeSweep extracts the calls that are over, once sweepTime has come.
func (q *fairQueue) maybeSweep(extracted []*call, now time.Time) []*call {
	if now.Before(q.sweepTime) {
		return extracted
	}
	q.sweepTime = now.Add(maxSweepInterval)
	return q.extract(extracted, func(k *call) bool {
		isOver := k.isOver(now)
		if !isOver {
			q.sweepTime = getEarlier(q.sweepTime, k.deadline)
		}
		return isOver
	})
}

func (k *call) isOver(now time.Time) bool { return !now.Before(k.deadline) || k.hasCallerLeft() }

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
