package record

import (
	"crypto/sha256"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// Derive returns an ID with the timestamp of id, whose other bits are a hash of id and parts. The zero ID stays zero.
// Nodes of different releases serve the attempts of one request, so the result must never change.
func (id RequestID) Derive(parts ...string) RequestID {
	if id == (RequestID{}) {
		return id
	}
	input := id[:]
	for _, part := range parts {
		input = codec.AppendBytes(input, part)
	}
	const timestampBytes = 6
	hash := sha256.Sum256(input)
	copy(id[timestampBytes:], hash[:])
	id[6], id[8] = id[6]&0x0f|0x70, id[8]&0x3f|0x80
	return id
}

// NewReuseError refuses a write whose ID the log has for a different write to the account.
func NewReuseError(isRejection bool) *Error {
	cause := CauseIDApplied
	if isRejection {
		cause = CauseIDRejected
	}
	return NewRefusal(CodeInvalidArgument, cause, 0,
		"the request ID was already used for a different write to this account")
}
