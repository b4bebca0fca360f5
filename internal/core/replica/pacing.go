package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
)

// The requests of heavy accounts that do not fit their shard's admission.Window are parked, and resume in
// order of arrival as earlier ones complete. A backlog thus drains at the shard's capacity without a
// retry, while other accounts pass it. See journal/admission.md.

const (
	// A heavy account's request is refused at once if the oldest parked one has waited maxPacingDelay,
	// or if requests take over 1/pacingMemoryDivisor of the memory for them.
	maxPacingDelay      = parkTimeout / 2
	pacingMemoryDivisor = 2
	// A heavy account's read is refused on a connection with over maxUnsentReplyBytes. With much more,
	// the connection would no longer be read, for any account.
	maxUnsentReplyBytes = 1 << 20
	// In one iteration, a shard resumes up to resumedRequestCount requests or resumedCost.
	resumedRequestCount = 256
	resumedCost         = 512 << 10
)

// maybePace parks or refuses a request that may not start now, and reports whether it did.
func (h *Host) maybePace(o *owner, call *Call, request admission.Request, payload []byte) bool {
	if call.isPaced {
		return false
	}
	if call.isPaced = true; !request.IsHeavy() {
		return false
	}
	switch {
	case !call.IsWrite && h.responder.isBehind(call.Client):
	case len(o.parked) == 0 && o.load.HasRoom():
		return false
	case len(o.parked) > 0 && o.getNow()-o.parked[0].parkedAt > maxPacingDelay:
	case h.responder.heldBytes <= h.Limits.BufferBytes/pacingMemoryDivisor:
		if t := &h.transmitter; !slices.Contains(t.paced, o) {
			t.paced = append(t.paced, o)
		}
		request.KeepHeavy()
		h.appendParked(o.shard, *call, payload)
		return true
	}
	h.responder.fail(*call, request.RefuseAsCongested())
	return true
}

// resumePaced starts the parked requests that fit their windows. It returns the time at which it must
// be called again, if that is before limit.
func (t *transmitter) resumePaced(limit time.Duration) time.Duration {
	for _, o := range t.paced {
		if o.resumeRequests(); o.canResume() {
			limit = t.Executor.Now()
		}
	}
	t.paced = slices.DeleteFunc(t.paced, func(o *owner) bool { return o.isEnded || len(o.parked) == 0 })
	return limit
}

func (o *owner) canResume() bool {
	return !o.isEnded && o.isIndexed() && len(o.parked) > 0 && o.load.HasRoom()
}

func (o *owner) resumeRequests() {
	h, maxCost := o.host, o.load.GetPendingCost()+resumedCost
	for count := 0; count < resumedRequestCount && o.load.GetPendingCost() < maxCost && o.canResume(); count++ {
		if request := h.popParked(o.shard); !request.IsWrite && h.responder.isBehind(request.Client) {
			h.responder.fail(request.Call, admission.ErrCongested)
		} else {
			h.HandleRequest(request.Call, request.payload)
		}
	}
}
