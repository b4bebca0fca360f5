package replica

import (
	"bytes"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// parkTimeout is how long a request waits for its shard's recovery or window before it is refused.
	parkTimeout = time.Second
	// maxParkedBytes keeps the backlog of a recovering shard with its clients, which pace it. Parked
	// requests are all handled in one iteration of the event loop.
	maxParkedBytes = 1 << 20
)

type parkedRequest struct {
	Call
	payload  []byte
	parkedAt time.Duration
}

// park holds a request until its shard has recovered, or refuses it.
func (h *Host) park(s *shard, call Call, payload []byte) {
	if s.parkedBytes >= maxParkedBytes {
		h.responder.fail(call, newRecoveringError(s))
	} else {
		h.appendParked(s, call, payload)
	}
}

func (h *Host) appendParked(s *shard, call Call, payload []byte) {
	if h.responder.reserve(call, len(payload)) {
		s.parked = append(s.parked, parkedRequest{call, bytes.Clone(payload), h.Executor.Now()})
		s.parkedBytes += int64(len(payload))
	}
}

func newRecoveringError(s *shard) *record.Error {
	return record.Errorf(record.CodeUnavailable, "shard %d is recovering", s.id)
}

// dispatchParked handles the parked requests again, now that the shard serves or has moved.
func (h *Host) dispatchParked(s *shard) {
	parked := s.parked
	s.parked, s.parkedBytes = nil, 0
	for _, request := range parked {
		h.responder.release(len(request.payload))
		request.isPaced = false
		h.HandleRequest(request.addWait(h.Executor.Now()-request.parkedAt, 0), request.payload)
	}
}

// popParked removes the oldest parked request.
func (h *Host) popParked(s *shard) parkedRequest {
	request := s.parked[0]
	s.parked[0] = parkedRequest{}
	s.parked, s.parkedBytes = s.parked[1:], s.parkedBytes-int64(len(request.payload))
	h.responder.release(len(request.payload))
	request.Call = request.addWait(h.Executor.Now()-request.parkedAt, 0)
	return request
}

func (h *Host) expireParked(s *shard) {
	for len(s.parked) > 0 && h.Executor.Now()-s.parked[0].parkedAt > parkTimeout {
		if request := h.popParked(s); request.isPaced && s.owner != nil {
			h.responder.fail(request.Call, admission.ErrCongested)
		} else {
			h.responder.fail(request.Call, newRecoveringError(s))
		}
	}
}
