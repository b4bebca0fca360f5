package record

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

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

// WithTimeMs returns id with another timestamp.
func (id RequestID) WithTimeMs(timeMs int64) RequestID {
	binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16|uint64(binary.BigEndian.Uint16(id[6:])))
	return id
}

// NewHorizonError refuses an ID with the timestamp timeMs, which precedes the horizonMs of a promoted standby's shard.
func NewHorizonError(timeMs, horizonMs int64) *Error {
	return NewRefusal(CodeRequestExpired, CauseIDBeforeHorizon, time.Duration(horizonMs-timeMs)*time.Millisecond,
		"the shard has writes of its source without their request IDs, and accepts only IDs from "+
			time.UnixMilli(horizonMs).UTC().Format(time.RFC3339Nano)+" on")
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
