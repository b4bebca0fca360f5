package replica

import (
	"bytes"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// parkTimeout is how long a request waits for its shard's recovery before it is refused.
	parkTimeout = time.Second
	// maxParkedBytes keeps the backlog of a busy shard with its clients, which pace it. Parked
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
	} else if h.responder.reserve(call, len(payload)) {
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
		h.HandleRequest(request.addWait(h.Executor.Now()-request.parkedAt, 0), request.payload)
	}
}

func (h *Host) expireParked(s *shard) {
	for len(s.parked) > 0 && h.Executor.Now()-s.parked[0].parkedAt > parkTimeout {
		h.responder.release(len(s.parked[0].payload))
		h.responder.fail(s.parked[0].Call, newRecoveringError(s))
		s.parkedBytes -= int64(len(s.parked[0].payload))
		s.parked[0] = parkedRequest{}
		s.parked = s.parked[1:]
	}
}
