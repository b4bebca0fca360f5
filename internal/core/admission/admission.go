// Package admission has a node's rules for taking on requests: what each costs, and what share of a
// resource an account gets. The requests that must wait are in package replica's admission queue.
//
// There is one rule of fairness: an account may hold only as much of a resource as is still free. The
// heaviest accounts therefore stop first, and always leave capacity for the others.
// See journal/decisions/flow-control.md.
package admission

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// MaxDelay is the longest that a request waits for admission. It is also the age of an uncommitted
	// entry beyond which its shard refuses all writes, which would otherwise all time out.
	MaxDelay = wire.MaxAdmissionDelay
	// TargetDelay is the wait for admission under a lasting overload.
	TargetDelay = 100 * time.Millisecond

	// RequestCost stands for a request's processor time. The rest of its cost is the bytes that the node
	// sends for it. A write goes to two followers and the bucket.
	RequestCost    = wire.CallCostBytes
	writeCopyCount = 3
	// An account's share of a reserve of memory is 1/reserveShareDivisor of what is left of it. Memory
	// drains for seconds at a time, during which the account's usage decays.
	reserveShareDivisor = 16
	// A result moves the account's mean size by 1/replySmoothingDivisor of their difference.
	replySmoothingDivisor = 8
)

// Controller holds the usage of a node's busiest accounts. The zero value is ready for use.
type Controller struct{ accounts accountTable }

// Request is one request of an account to a shard.
type Request struct {
	shard   *Shard
	account *account
}

// BeginRequest returns a Request that is valid until the next call.
func (c *Controller) BeginRequest(shard *Shard, account []byte, accountHash uint64, now time.Duration) Request {
	return Request{shard, c.accounts.findAccount(account, accountHash, now)}
}

func (r Request) charge(used usage) {
	r.account.add(&used)
	r.shard.usage.add(&used)
}

// GetAccountHash returns the argument of BeginRequest.
func (r Request) GetAccountHash() uint64 { return r.account.hash }

// Refuse counts a refusal, and returns failure.
func (r Request) Refuse(failure *record.Error) *record.Error {
	r.charge(usage{refusalCount: 1})
	return failure
}

// Start charges the shard for a request that begins to wait for followers. The caller must release the result.
func (r Request) Start(writeBytes, replyBytes int) Grant {
	return r.shard.start(r.account.hash, RequestCost+writeCopyCount*writeBytes+replyBytes)
}

// Memory is a kind of memory that writes take. Its last ReserveBytes are for the lighter accounts.
type Memory struct{ FreeBytes, ReserveBytes int64 }

func (m Memory) getShareBytes() int64 {
	return max(m.FreeBytes-m.ReserveBytes, 0) + min(m.FreeBytes, m.ReserveBytes)/reserveShareDivisor
}

// Load is the state of the resources that a write needs.
type Load struct {
	Buffer, Memtables Memory
	IsBucketSlow      bool
	// CommitDelay is the age of the shard's oldest uncommitted entry.
	CommitDelay time.Duration
	// IsStalled says that the shard's checkpoints wait, so that its writes stay in memory after their usage decays.
	IsStalled bool
}

// AdmitWrite charges the account for a write, or returns why it is refused.
func (r Request) AdmitWrite(sizeBytes int, load *Load) *record.Error {
	if !load.IsStalled {
		r.shard.stalledBytesByAccount = nil
	}
	switch {
	case load.CommitDelay > MaxDelay:
		return r.Refuse(ErrFollowersLate)
	case load.IsBucketSlow:
		return r.Refuse(errBufferOld)
	case load.Buffer.FreeBytes <= 0:
		return r.Refuse(errBufferFull)
	case load.Memtables.FreeBytes <= 0:
		return r.Refuse(errMemoryFull)
	case int64(r.account.writtenBytes) > min(load.Buffer.getShareBytes(), load.Memtables.getShareBytes()):
		return r.Refuse(errOverShare)
	case load.IsStalled && !r.shard.chargeStalledWrite(r.account.hash, int64(sizeBytes), load.Memtables.FreeBytes):
		return r.Refuse(errOverStalledShare)
	}
	r.charge(usage{writeCount: 1, writtenBytes: float32(sizeBytes)})
	return nil
}

// ChargeRead charges the account for a read.
func (r Request) ChargeRead() { r.charge(usage{readCount: 1}) }

// ChargeReply charges the account for the result of a read.
func (r Request) ChargeReply(sizeBytes int) {
	mean := &r.account.meanReplyBytes
	if r.account.readBytes == 0 {
		*mean = float32(sizeBytes)
	}
	*mean += (float32(sizeBytes) - *mean) / replySmoothingDivisor
	r.charge(usage{readBytes: float32(sizeBytes)})
}

// EstimateReplyBytes returns the size of the account's recent results, or 0.
func (r Request) EstimateReplyBytes() int { return int(r.account.meanReplyBytes) }
