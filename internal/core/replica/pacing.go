package replica

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A request is refused at once if the oldest of its flow has waited maxPacingDelay, or if requests
	// take over 1/pacingMemoryDivisor of the memory for them.
	maxPacingDelay      = parkTimeout / 2
	pacingMemoryDivisor = 2
	// A read waits while its flow's results and its connection's backlog exceed maxUnsentReplyBytes. With
	// much more, the connection would no longer be read, for any account.
	maxUnsentReplyBytes = 2 << 20
	// resumedCost bounds the requests that one iteration of the event loop resumes.
	resumedCost = 1 << 20
)

// pacer holds the requests of heavy accounts for which their shard's admission.Window or their
// connection has no room, and resumes them as earlier ones complete. A backlog thus drains at the shard's capacity
// without a retry, while other accounts pass it. See journal/admission.md.
type pacer struct {
	*environment
	responder *responder
	// turns has the values of flows, in round-robin order.
	flows map[flowKey]*flow
	turns queue[*flow]
}

type flowKey struct {
	owner  *owner
	client wire.Sender
}

// flow is the heavy accounts' requests from one connection to one shard.
type flow struct {
	flowKey
	parked queue[parkedRequest]
	// unconfirmedBytes sums its results that wait for followers.
	unconfirmedBytes int
}

func (f *flow) hasRoom(isWrite bool) bool {
	return f.owner.load.HasRoom() && (isWrite || f.unconfirmedBytes+f.client.Backlog() < maxUnsentReplyBytes)
}

func (p *pacer) getFlow(key flowKey) *flow {
	f := p.flows[key]
	if f == nil {
		f = &flow{flowKey: key}
		p.flows[key] = f
		p.turns.push(f)
	}
	return f
}

// maybeHold parks or refuses a request that may not start now, and reports whether it did.
func (p *pacer) maybeHold(o *owner, call *Call, request admission.Request, payload []byte) bool {
	if call.flow != nil || !request.IsHeavy() {
		return false
	}
	f, now := p.getFlow(flowKey{o, call.Client}), p.Executor.Now()
	call.flow = f
	switch oldest := f.parked.peek(); {
	case oldest == nil && !o.load.HasWaitingRequests && f.hasRoom(call.IsWrite):
		return false
	case oldest != nil && now-oldest.parkedAt > maxPacingDelay, p.responder.heldBytes > p.Limits.BufferBytes/pacingMemoryDivisor:
		p.responder.fail(*call, request.RefuseAsCongested())
	case p.responder.reserve(*call, len(payload)):
		request.KeepHeavy()
		f.parked.push(parkedRequest{*call, bytes.Clone(payload), now})
	}
	return true
}

// advance gives the flows a request each in turn, and reports whether more could start at once.
func (p *pacer) advance() bool {
	for _, f := range p.flows {
		f.owner.load.HasWaitingRequests = false
	}
	remainingCost := resumedCost
	var blocked []*flow
	for remainingCost > 0 && p.turns.peek() != nil {
		f := *p.turns.peek()
		p.turns.pop()
		switch cost := p.resumeOldest(f); {
		case cost > 0:
			remainingCost -= cost
			p.turns.push(f)
		case f.parked.peek() == nil && f.unconfirmedBytes == 0:
			delete(p.flows, f.flowKey)
		default:
			blocked = append(blocked, f)
		}
	}
	for _, f := range blocked {
		p.turns.push(f)
	}
	for _, f := range p.flows {
		if f.parked.peek() != nil && (remainingCost <= 0 || !f.owner.load.HasRoom()) {
			f.owner.load.HasWaitingRequests = true
		}
	}
	return remainingCost <= 0
}

// resumeOldest starts or expires a request of f, and returns its cost. It returns 0 if none is ready.
func (p *pacer) resumeOldest(f *flow) (cost int) {
	if f.parked.peek() == nil {
		return 0
	}
	o, request := f.owner, *f.parked.peek()
	wait, isReady := p.Executor.Now()-request.parkedAt, o.isEnded || f.hasRoom(request.IsWrite)
	if !isReady && wait <= parkTimeout {
		return 0
	}
	f.parked.pop()
	p.responder.release(len(request.payload))
	pendingCost := o.load.GetPendingCost()
	if isReady {
		o.host.HandleRequest(request.addWait(wait, 0), request.payload)
	} else {
		p.responder.fail(request.addWait(wait, 0), admission.ErrCongested)
	}
	return max(o.load.GetPendingCost()-pendingCost, admission.RequestCostBytes)
}
