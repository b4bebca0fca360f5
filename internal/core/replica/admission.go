package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// usageSlotCount is the number of counters over which accounts are hashed.
const usageSlotCount = 4096

// inheritancePeriod is long enough to checkpoint an inherited log on a slow bucket. That takes a
// flush and two more PUTs in sequence, and a quarter of the memtable limit is written at a time.
const inheritancePeriod = 30 * time.Second

const (
	// maxCommitDelay is the age of an uncommitted entry beyond which its shard refuses writes. They
	// would otherwise queue for as long as the buffer lasts, and all time out.
	maxCommitDelay = time.Second
	// A shard is congested while more than congestionBytes are uncommitted, the oldest for longer than
	// congestionDelay. It then refuses the accounts that have recently written as much, so that the
	// others never meet maxCommitDelay. See journal/overload.md.
	congestionBytes = 512 << 10
	congestionDelay = 100 * time.Millisecond
)

var (
	errCommitLate = record.Errorf(record.CodeUnavailable, "the shard's followers are more than %v behind", maxCommitDelay)
	errCongested  = record.Errorf(record.CodeUnavailable, "the account writes faster than its shard's followers accept")
	errBufferFull = record.Errorf(record.CodeBufferFull, "the node's unflushed buffer is full")
	errMemoryFull = record.Errorf(record.CodeBufferFull, "the node's memory is full until checkpoints catch up")
	errOverShare  = record.Errorf(record.CodeBufferFull, "the account has used its share of the node's unflushed buffer")
	errBufferOld  = record.Errorf(record.CodeBufferFull, "the bucket is too slow to flush a write within %v", logstream.FlushDeadline)
)

// admission decides whether a write may be appended. Refusal is the only backpressure.
type admission struct {
	clusterTimeMs int64
	refusal       *record.Error
	// unflushedBytes counts the entries of owned shards beyond their durable points.
	unflushedBytes int64
	// inheritedBytes of logs became memtables in takeovers, the last at inheritedAt.
	inheritedBytes int64
	inheritedAt    time.Duration
	unflushedAge   time.Duration
	// usage estimates the unflushed bytes of each account: it is halved at each flush.
	usage    [usageSlotCount]int64
	hasUsage bool
}

func (a *admission) checkRequestID(id record.RequestID) *record.Error {
	switch age := time.Duration(max(min(a.clusterTimeMs-id.TimeMs(), 1<<40), -1<<40)) * time.Millisecond; {
	case age > record.RequestIDLifetime:
		return record.Errorf(record.CodeRequestExpired, "the request ID is %v old, the limit is %v", age, record.RequestIDLifetime)
	case -age > record.MaxRequestIDLead:
		return record.Errorf(record.CodeInvalidArgument, "the request ID is %v ahead of the cluster's clock, the limit is %v", -age, record.MaxRequestIDLead)
	}
	return nil
}

// admit lets an account use at most as much as is still free. One flooding account therefore
// stops at about half of the buffer, and the others are refused only when it is full.
func (h *Host) admit(o *owner, accountHash uint64, sizeBytes int) *record.Error {
	a := &h.admission
	freeBufferBytes, freeMemoryBytes := h.Limits.BufferBytes-a.unflushedBytes, h.Engine.FreeBytes()+a.getInheritedBytes(h.Executor.Now())
	// The low bits of the hash select the shard, and so vary little on one node.
	usage := &a.usage[accountHash>>32%usageSlotCount]
	switch {
	case a.refusal != nil:
		return a.refusal
	case o.isCommitLate:
		return errCommitLate
	case *usage > congestionBytes && o.isCongested(h.Executor.Now()):
		return errCongested
	case a.unflushedAge > logstream.MaxUnflushedAge || h.Stream.IsTooSlow():
		return errBufferOld
	case freeBufferBytes <= 0:
		return errBufferFull
	case freeMemoryBytes <= 0 || !h.hasHeapRoom(sizeBytes):
		return errMemoryFull
	case *usage > min(freeBufferBytes, freeMemoryBytes):
		return errOverShare
	}
	*usage += int64(sizeBytes)
	a.hasUsage = true
	return nil
}

func (o *owner) isCongested(now time.Duration) bool {
	return o.log.countBytesAfter(max(o.commitIndex, o.startIndex)) > congestionBytes && o.getDelayAfter(o.commitIndex, now) > congestionDelay
}

func (h *Host) hasHeapRoom(sizeBytes int) bool {
	return h.HasHeapRoom == nil || h.HasHeapRoom(sizeBytes)
}

func (a *admission) decayUsage() {
	var remaining int64
	for slot := range a.usage {
		a.usage[slot] /= 2
		remaining |= a.usage[slot]
	}
	a.hasUsage = remaining != 0
}

// addInherited keeps a takeover from refusing writes for lack of memory. The node held these
// entries as a follower already, so they only move from one limit to another.
func (a *admission) addInherited(sizeBytes, maxBytes int64, now time.Duration) {
	a.inheritedBytes, a.inheritedAt = min(a.getInheritedBytes(now)+sizeBytes, maxBytes), now
}

func (a *admission) getInheritedBytes(now time.Duration) int64 {
	if now-a.inheritedAt > inheritancePeriod {
		return 0
	}
	return a.inheritedBytes
}
