package nodereport

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// Health is the part of a Report from which status is derived.
type Health struct {
	// Failures has the first of the node's FailureCount failures.
	Failures     []status.Failure `json:",omitzero"`
	FailureCount int              `json:",omitzero"`
	// ReadOnlyShards lists every shard that refuses writes because of a failure.
	ReadOnlyShards []record.ShardID `json:",omitzero"`
	// IsFlushOverdue and IsFlushTooSlow each make the node refuse all writes: the first for the age of
	// an unflushed one, and the second for the latency of the last flush.
	IsFlushOverdue, IsFlushTooSlow bool `json:",omitzero"`
	// IsBucketUnconfirmed says that the bucket has not just answered both a PUT and a GET of the node.
	IsBucketUnconfirmed bool `json:",omitzero"`
	// PutLatency and GetLatency are those of the node's last urgent requests, if they were recent.
	PutLatency, GetLatency time.Duration `json:",omitzero"`
	Recent                 Calls         `json:",omitzero"`
	// Standby is nil unless the sender's map is that of a standby.
	Standby *Standby `json:",omitzero"`
}

// Calls counts calls by their outcome.
type Calls struct {
	WriteCount, ReadCount             uint64 `json:",omitzero"`
	FailedWriteCount, FailedReadCount uint64 `json:",omitzero"`
	// ReadAttemptCount counts the replies to reads, and ColdReadCount those that waited for the bucket.
	ReadAttemptCount, ColdReadCount uint64 `json:",omitzero"`
	// BufferFullCount counts attempts, which a client may retry without telling its caller.
	BufferFullCount uint64 `json:",omitzero"`
}
