package wire

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// TimedCallFlag in a call ID asks for a FrameTiming before the reply.
const TimedCallFlag uint64 = 1 << 63

// Timing says what a request waited for on its shard's owner.
type Timing struct {
	// Queued is the wait for the shard to serve or for admission.
	Queued time.Duration
	// Replicating is the wait for followers to hold a write or to confirm a read.
	Replicating time.Duration
	// Bucket is the wait for tables that were not in memory.
	Bucket time.Duration
}

// AppendTiming appends a FrameTiming if callID has TimedCallFlag.
func AppendTiming(dst []byte, callID uint64, timing Timing) []byte {
	if callID&TimedCallFlag == 0 {
		return dst
	}
	start := len(dst)
	dst = BeginRequest(dst, FrameTiming, callID)
	for _, duration := range [...]time.Duration{timing.Queued, timing.Replicating, timing.Bucket} {
		dst = codec.AppendUvarint(dst, uint64(max(duration, 0).Microseconds()))
	}
	return EndFrame(dst, start)
}

// ParseTiming decodes the payload of a FrameTiming.
func ParseTiming(payload []byte) (callID uint64, timing Timing, err error) {
	d := codec.NewDecoder(payload)
	readDuration := func() time.Duration { return time.Duration(d.ReadUvarint()) * time.Microsecond }
	callID = d.ReadUint64()
	timing = Timing{Queued: readDuration(), Replicating: readDuration(), Bucket: readDuration()}
	return callID, timing, d.Finish()
}
