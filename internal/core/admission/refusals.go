package admission

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The refusals of requests that would wait too long.
var (
	ErrAccountBacklog = newQueueRefusal(record.CauseAccount,
		"the account has used its share of a congested node's links and processors")
	ErrNodeBacklog   = newQueueRefusal(record.CauseNode, "the node has more requests than it can serve")
	ErrRecovering    = newQueueRefusal(record.CauseShard, "the shard is recovering")
	ErrFollowersLate = newQueueRefusal(record.CauseShard, "the shard's followers are behind")
)

var (
	errBufferFull = newMemoryRefusal(record.CauseNode, "the node's unflushed buffer is full")
	errMemoryFull = newMemoryRefusal(record.CauseNode, "the node's memory is full until checkpoints catch up")
	errOverShare  = newMemoryRefusal(record.CauseAccount,
		"the account has used its share of the node's unflushed buffer or memory")
	errOverStalledShare = newMemoryRefusal(record.CauseAccount,
		"the write exceeds the account's share of the node's memory until the shard's merges catch up")
	errBufferOld = newMemoryRefusal(record.CauseNode,
		fmt.Sprintf("the bucket is too slow to flush a write within %v", logstream.FlushDeadline))
)

// newQueueRefusal asks for a retry when half of the backlog is left, so that the node does not run idle.
func newQueueRefusal(cause record.Cause, message string) *record.Error {
	return record.NewRefusal(record.CodeUnavailable, cause, TargetDelay/2, message)
}

func newMemoryRefusal(cause record.Cause, message string) *record.Error {
	return record.NewRefusal(record.CodeBufferFull, cause, TargetDelay, message)
}
