package wire

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// Clients and nodes must agree on these.
const (
	// CallCostBytes stands for the processor time and the memory of a call, besides its payload.
	CallCostBytes = 1 << 10
	// FullWindowBytes is how far a client may run ahead of a node that keeps up, or that grants no credit.
	FullWindowBytes = 1 << 20
	// MaxAdmissionDelay is the longest that a node queues a request.
	MaxAdmissionDelay = time.Second
)

// GetCreditCost returns the credit that a frame uses. Only writes and queries use any.
func GetCreditCost(frameType FrameType, payloadBytes int) int64 {
	if frameType != FrameWrite && frameType != FrameQuery {
		return 0
	}
	return int64(payloadBytes + CallCostBytes)
}

// AppendNumberFrame appends a frame whose payload is one u64: a FrameCredit, FrameMapVersion, FrameCancel or FramePing.
func AppendNumberFrame(dst []byte, frameType FrameType, number uint64) []byte {
	return EndFrame(codec.AppendUint64(BeginFrame(dst, frameType), number), len(dst))
}

// ParseNumberFrame is the inverse of AppendNumberFrame for a payload.
func ParseNumberFrame(payload []byte) (uint64, error) {
	d := codec.NewDecoder(payload)
	number := d.ReadUint64()
	return number, d.Finish()
}

// MarkCredit returns the payload of a FrameCredit: limit, lowered by at most 1 so that it is odd exactly if the
// node is overloaded.
func MarkCredit(limit int64, isOverloaded bool) int64 {
	if IsOverloadCredit(limit) != isOverloaded {
		return max(limit-1, 0)
	}
	return limit
}

// IsOverloadCredit reports whether a credit limit comes from an overloaded node.
func IsOverloadCredit(limit int64) bool { return limit%2 == 1 }
