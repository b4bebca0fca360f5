// Package admission decides which requests a node takes on. Refusal is the only backpressure.
package admission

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
	// MaxCommitDelay is the age of an uncommitted entry beyond which its shard refuses writes. They
	// would otherwise queue for as long as the buffer lasts, and all time out.
	MaxCommitDelay = time.Second
	// A shard is congested while more than congestionBytes are uncommitted, the oldest for longer than
	// congestionDelay. It then refuses the accounts that have recently written as much, so that the
	// others never meet MaxCommitDelay. See journal/overload.md.
	congestionBytes = 512 << 10
	congestionDelay = 100 * time.Millisecond
)

var (
	errCommitLate = record.Errorf(record.CodeUnavailable, "the shard's followers are more than %v behind", MaxCommitDelay)
	errCongested  = record.Errorf(record.CodeUnavailable, "the account writes faster than its shard's followers accept")
	errBufferFull = record.Errorf(record.CodeBufferFull, "the node's unflushed buffer is full")
	errMemoryFull = record.Errorf(record.CodeBufferFull, "the node's memory is full until checkpoints catch up")
	errOverShare  = record.Errorf(record.CodeBufferFull, "the account has used its share of the node's unflushed buffer")
	errBufferOld  = record.Errorf(record.CodeBufferFull, "the bucket is too slow to flush a write within %v", logstream.FlushDeadline)
)

// Load is the state of the resources that a write needs.
type Load struct {
	FreeBufferBytes, FreeMemoryBytes int64
	IsBucketSlow, IsHeapFull         bool
	// CommitDelay is the age of the oldest of the shard's UncommittedBytes.
	CommitDelay      time.Duration
	UncommittedBytes int64
}

// Controller tracks what each account uses.
type Controller struct {
	// inheritedBytes of logs became memtables in takeovers, the last at inheritedAt.
	inheritedBytes int64
	inheritedAt    time.Duration
	// usage estimates the unflushed bytes of each account: it is halved at each flush.
	usage    [usageSlotCount]int64
	hasUsage bool
}

// CheckRequestID refuses an ID whose timestamp is too far from clusterTimeMs.
func CheckRequestID(id record.RequestID, clusterTimeMs int64) *record.Error {
	switch age := time.Duration(max(min(clusterTimeMs-id.TimeMs(), 1<<40), -1<<40)) * time.Millisecond; {
	case age > record.RequestIDLifetime:
		return record.Errorf(record.CodeRequestExpired, "the request ID is %v old, the limit is %v", age, record.RequestIDLifetime)
	case -age > record.MaxRequestIDLead:
		return record.Errorf(record.CodeInvalidArgument, "the request ID is %v ahead of the cluster's clock, the limit is %v", -age, record.MaxRequestIDLead)
	}
	return nil
}

// AdmitWrite lets an account use at most as much as is still free. One flooding account therefore
// stops at about half of the buffer, and the others are refused only when it is full.
func (c *Controller) AdmitWrite(accountHash uint64, sizeBytes int, load Load, now time.Duration) *record.Error {
	freeMemoryBytes := load.FreeMemoryBytes + c.getInheritedBytes(now)
	// The low bits of the hash select the shard, and so vary little on one node.
	usage := &c.usage[accountHash>>32%usageSlotCount]
	switch {
	case load.CommitDelay > MaxCommitDelay:
		return errCommitLate
	case *usage > congestionBytes && load.UncommittedBytes > congestionBytes && load.CommitDelay > congestionDelay:
		return errCongested
	case load.IsBucketSlow:
		return errBufferOld
	case load.FreeBufferBytes <= 0:
		return errBufferFull
	case freeMemoryBytes <= 0 || load.IsHeapFull:
		return errMemoryFull
	case *usage > min(load.FreeBufferBytes, freeMemoryBytes):
		return errOverShare
	}
	*usage += int64(sizeBytes)
	c.hasUsage = true
	return nil
}

// DecayUsage halves the usage of every account.
func (c *Controller) DecayUsage() {
	if !c.hasUsage {
		return
	}
	var remaining int64
	for slot := range c.usage {
		c.usage[slot] /= 2
		remaining |= c.usage[slot]
	}
	c.hasUsage = remaining != 0
}

// AddInherited keeps a takeover from refusing writes for lack of memory. The node held these
// entries as a follower already, so they only move from one limit to another.
func (c *Controller) AddInherited(sizeBytes, maxBytes int64, now time.Duration) {
	c.inheritedBytes, c.inheritedAt = min(c.getInheritedBytes(now)+sizeBytes, maxBytes), now
}

func (c *Controller) getInheritedBytes(now time.Duration) int64 {
	if now-c.inheritedAt > inheritancePeriod {
		return 0
	}
	return c.inheritedBytes
}
