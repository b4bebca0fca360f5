package limiter

import "time"

// A FairQueue keeps up to maxIdleFlowCount ended flows, which have capacity for up to maxIdleRequestCount requests.
const maxIdleFlowCount, maxIdleRequestCount = 256, 4

// FairQueue holds requests in flows, which take turns by deficit round robin. It takes any burst, but
// once a backlog has lasted for BurstDuration, Check refuses what would wait longer than TargetDelay.
// The zero value with these three fields set is ready for use. It is not safe for concurrent use.
type FairQueue[Key comparable, Request any] struct {
	// Quantum is the cost that a flow may start in each turn.
	Quantum                    int
	TargetDelay, BurstDuration time.Duration
	// CanServe, unless nil, reports whether a resource that all flows share has capacity. Otherwise Serve ends as it
	// does with its budget.
	CanServe func() bool

	flows map[Key]*flow[Key, Request]
	// turns has all flows in round-robin order, except those that a running Serve has put in blocked.
	turns   FIFO[*flow[Key, Request]]
	blocked []*flow[Key, Request]
	size    int64
	// idleFlows spare a request that waits alone in its flow two allocations.
	idleFlows []*flow[Key, Request]
	// isBusy says that some flow has been waiting for its turn ever since turnRate began.
	isBusy   bool
	turnRate serviceRate
}

type flow[Key comparable, Request any] struct {
	key      Key
	requests FIFO[sized[Request]]
	size     int64
	// deficit is the cost that the flow may start before its turn ends.
	deficit     int
	requestRate serviceRate
	// A flow that was refused outlives its requests until lingerUntil. Otherwise a sender that obeys
	// the refusal for a moment would be granted another burst.
	lingerUntil time.Duration
}

type sized[Request any] struct {
	request Request
	size    int64
}

// serviceRate measures how fast a backlog is served.
type serviceRate struct {
	beganAt time.Duration
	// servedCount refers to the time since countedFrom.
	countedFrom time.Duration
	servedCount float64
}

func newServiceRate(now time.Duration) serviceRate {
	return serviceRate{beganAt: now, countedFrom: now}
}

// countOne halves the weight of the past whenever that exceeds period.
func (r *serviceRate) countOne(now, period time.Duration) {
	if elapsed := now - r.countedFrom; elapsed > period {
		r.countedFrom += elapsed / 2
		r.servedCount /= 2
	}
	r.servedCount++
}

func (r *serviceRate) estimateDelay(waitingCount int, now time.Duration) time.Duration {
	return time.Duration(float64(now-r.countedFrom) * float64(waitingCount) / max(r.servedCount, 1))
}

// Excess says what keeps a request out of a FairQueue.
type Excess uint8

// The results of Check and CheckSize.
const (
	NoExcess Excess = iota
	// FlowExcess is the backlog of the request's own flow.
	FlowExcess
	// QueueExcess is the backlog of all flows together.
	QueueExcess
)

// IsEmpty reports whether Serve has nothing to do.
func (q *FairQueue[Key, Request]) IsEmpty() bool { return len(q.flows) == 0 }

// HasFlow reports whether a request of key waits, or has recently been refused.
func (q *FairQueue[Key, Request]) HasFlow(key Key) bool { return !q.IsEmpty() && q.flows[key] != nil }

// CountFlows returns the number of flows that take turns.
func (q *FairQueue[Key, Request]) CountFlows() int { return len(q.flows) }

// GetSize returns the sum of the waiting requests' sizes.
func (q *FairQueue[Key, Request]) GetSize() int64 { return q.size }

// EstimateRoundDelay returns how long a new flow would wait for its first turn.
func (q *FairQueue[Key, Request]) EstimateRoundDelay(now time.Duration) time.Duration {
	if !q.isBusy {
		return 0
	}
	return q.turnRate.estimateDelay(len(q.flows), now)
}

// Check reports whether a request of key would wait too long behind a lasting backlog.
func (q *FairQueue[Key, Request]) Check(key Key, now time.Duration) Excess {
	isTooLong := func(rate *serviceRate, waitingCount int) bool {
		return now-rate.beganAt > q.BurstDuration && rate.estimateDelay(waitingCount, now) > q.TargetDelay
	}
	f := q.flows[key]
	switch {
	case f != nil && isTooLong(&f.requestRate, f.requests.Len()):
		f.lingerUntil = now + q.BurstDuration
		return FlowExcess
	case q.isBusy && isTooLong(&q.turnRate, len(q.flows)):
		return QueueExcess
	}
	return NoExcess
}

// CheckSize lets a flow hold only as much of limit as is still free, so that no flow can fill the queue.
func (q *FairQueue[Key, Request]) CheckSize(key Key, limit int64) Excess {
	f := q.flows[key]
	switch {
	case f != nil && f.size >= limit-q.size:
		return FlowExcess
	case q.size >= limit:
		return QueueExcess
	}
	return NoExcess
}

// Push appends request to the flow of key. It may be called during Serve.
func (q *FairQueue[Key, Request]) Push(key Key, request Request, size int64, now time.Duration) {
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[Key]*flow[Key, Request]{}
		}
		if last := len(q.idleFlows) - 1; last >= 0 {
			f, q.idleFlows[last], q.idleFlows = q.idleFlows[last], nil, q.idleFlows[:last]
		} else {
			f = new(flow[Key, Request])
		}
		*f = flow[Key, Request]{key: key, requests: f.requests, deficit: q.Quantum, requestRate: newServiceRate(now)}
		q.flows[key] = f
		q.turns.Push(f)
	}
	if !q.isBusy {
		q.isBusy, q.turnRate = true, newServiceRate(now)
	}
	f.requests.Push(sized[Request]{request, size})
	f.size += size
	q.size += size
}

// Serve offers the flows' oldest requests to start, until their costs reach budget, and reports whether
// any flow still awaits its turn. A request that start does not take blocks its flow until the next
// Serve. One that it takes at no cost was dropped, and does not count as served.
func (q *FairQueue[Key, Request]) Serve(
	now time.Duration, budget int, start func(Request) (cost int, isTaken bool),
) (isBusy bool) {
	for budget > 0 && q.turns.Len() > 0 && (q.CanServe == nil || q.CanServe()) {
		f := *q.turns.Peek()
		isBlocked := false
		if f.deficit > 0 && f.requests.Len() > 0 {
			oldest := *f.requests.Peek()
			cost, isTaken := start(oldest.request)
			isBlocked = !isTaken
			if isTaken {
				f.requests.Pop()
				f.size, q.size = f.size-oldest.size, q.size-oldest.size
				f.deficit, budget = f.deficit-cost, budget-cost
			}
			if cost > 0 {
				f.requestRate.countOne(now, q.BurstDuration)
			}
		}
		if isBlocked || f.deficit <= 0 || f.requests.Len() == 0 {
			q.endTurn(f, isBlocked, now)
		}
	}
	q.isBusy = q.turns.Len() > 0
	for _, f := range q.blocked {
		q.turns.Push(f)
	}
	clear(q.blocked)
	q.blocked = q.blocked[:0]
	return q.isBusy
}

func (q *FairQueue[Key, Request]) endTurn(f *flow[Key, Request], isBlocked bool, now time.Duration) {
	q.turns.Pop()
	q.turnRate.countOne(now, q.BurstDuration)
	switch {
	case f.requests.Len() == 0 && now >= f.lingerUntil:
		delete(q.flows, f.key)
		if len(q.idleFlows) < maxIdleFlowCount && cap(f.requests.items) <= maxIdleRequestCount {
			q.idleFlows = append(q.idleFlows, f)
		}
	case f.requests.Len() == 0 || isBlocked:
		q.blocked = append(q.blocked, f)
	default:
		f.deficit += q.Quantum
		q.turns.Push(f)
	}
}
