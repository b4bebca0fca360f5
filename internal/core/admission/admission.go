// Package admission decides which requests a node takes on. Refusal is the only backpressure.
//
// There is one rule. Each resource sets a share, which shrinks as the resource runs out, and an
// account is refused while its recent usage exceeds a share. The heaviest accounts are therefore refused
// first, and only as far as needed. The buffer and the memtables set their shares by free bytes, and
// links and processors by queueing delay. See journal/admission.md.
package admission

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// MaxCommitDelay is the age of an uncommitted entry beyond which its shard refuses all writes. They
	// would otherwise queue for as long as the buffer lasts, and all time out.
	MaxCommitDelay = time.Second
	// maxReadBurstBytes bounds the results of one round trip for a shard's heavy accounts. Queries are so
	// small that one read from a socket could otherwise occupy the event loop before any delay is measured.
	maxReadBurstBytes = 2 << 20
	// An account's share of a resource's reserve is 1/reserveShareDivisor of what is left of it.
	reserveShareDivisor = 16
	// inheritancePeriod is long enough to checkpoint an inherited log on a slow bucket. That takes a
	// flush and two more PUTs in sequence, and a quarter of the memtable limit is written at a time.
	inheritancePeriod = 30 * time.Second
)

var (
	errCommitLate = record.Errorf(record.CodeUnavailable, "the shard's followers are more than %v behind", MaxCommitDelay)
	errCongested  = record.Errorf(record.CodeUnavailable, "the account has used its share of a congested node's links and processors")
	errBufferFull = record.Errorf(record.CodeBufferFull, "the node's unflushed buffer is full")
	errMemoryFull = record.Errorf(record.CodeBufferFull, "the node's memory is full until checkpoints catch up")
	errOverShare  = record.Errorf(record.CodeBufferFull, "the account has used its share of the node's unflushed buffer or memory")
	errBufferOld  = record.Errorf(record.CodeBufferFull, "the bucket is too slow to flush a write within %v", logstream.FlushDeadline)
)

// Load is the state of the resources that a write needs.
type Load struct {
	BufferBytes, FreeBufferBytes int64
	// FreeMemtableBytes may fall to -OverdraftBytes, which followers' logs give up.
	FreeMemtableBytes, OverdraftBytes int64
	IsBucketSlow, IsHeapFull          bool
	// CommitDelay is the age of the shard's oldest uncommitted entry.
	CommitDelay time.Duration
}

// Controller holds the usage of a node's busiest accounts. The zero value is ready for use.
type Controller struct {
	accounts accountTable
	total    usage
	// inheritedBytes of logs became memtables in takeovers, the last at inheritedAt.
	inheritedBytes int64
	inheritedAt    time.Duration
}

// Shard is the usage and the queue of one shard. The zero value is ready for use.
type Shard struct {
	Queue
	usage usage
}

// Tick must be called about every 50 ms.
func (s *Shard) Tick(now time.Duration) {
	s.usage.decay(now)
	s.endWindow(now)
}

// GetRates returns the shard's recent traffic.
func (s *Shard) GetRates(now time.Duration) status.Rates { return s.usage.getRates(now) }

// Request is one request of an account to a shard.
type Request struct {
	controller *Controller
	shard      *Shard
	account    *usage
}

// BeginRequest returns a Request that is valid until the next call.
func (c *Controller) BeginRequest(shard *Shard, account []byte, accountHash uint64, now time.Duration) Request {
	c.total.decay(now)
	return Request{c, shard, c.accounts.findUsage(account, accountHash, now)}
}

func (r Request) charge(used usage) {
	r.account.add(&used)
	r.shard.usage.add(&used)
	r.controller.total.add(&used)
}

func (r Request) refuse(failure *record.Error) *record.Error {
	r.charge(usage{refusalCount: 1})
	return failure
}

func (r Request) causesQueue() bool { return !r.shard.admit(r.account.cost, r.controller.total.cost) }

// getShareBytes lets an account use as much as is free, but only a small part of the reserve. Heavy
// accounts thus leave the reserve to the others, also while nothing drains for seconds.
func getShareBytes(freeBytes, reserveBytes int64) int64 {
	return max(freeBytes-reserveBytes, 0) + min(freeBytes, reserveBytes)/reserveShareDivisor
}

// GetWrittenBytes returns how much the account has written recently.
func (r Request) GetWrittenBytes() int { return int(r.account.writtenBytes) }

// AdmitWrite charges the account for a write, or returns why it is refused.
func (r Request) AdmitWrite(sizeBytes int, load *Load) *record.Error {
	// Inherited logs only moved from the followers' limit to the memtables'. Half of the rest is the reserve.
	inheritedBytes := min(r.controller.getInheritedBytes(r.account.updatedAt), load.OverdraftBytes)
	reserveBytes := (load.OverdraftBytes - inheritedBytes) / 2
	freeMemoryBytes := load.FreeMemtableBytes + inheritedBytes + reserveBytes
	switch {
	case load.CommitDelay > MaxCommitDelay:
		return r.refuse(errCommitLate)
	case load.IsBucketSlow:
		return r.refuse(errBufferOld)
	case load.FreeBufferBytes <= 0:
		return r.refuse(errBufferFull)
	case freeMemoryBytes <= 0 || load.IsHeapFull:
		return r.refuse(errMemoryFull)
	case int64(r.account.writtenBytes) > min(getShareBytes(load.FreeBufferBytes, load.BufferBytes/4), getShareBytes(freeMemoryBytes, reserveBytes)):
		return r.refuse(errOverShare)
	case r.causesQueue():
		return r.refuse(errCongested)
	}
	r.charge(usage{writeCount: 1, writtenBytes: float32(sizeBytes), cost: float32(requestCostBytes + writeCopyCount*sizeBytes)})
	return nil
}

// AdmitRead charges the account for a read, or returns why it is refused. waitingBytes is the size of
// the shard's results that wait for their confirmation.
func (r Request) AdmitRead(waitingBytes int) *record.Error {
	if r.causesQueue() || waitingBytes > maxReadBurstBytes && r.account.cost > minShare {
		return r.refuse(errCongested)
	}
	r.charge(usage{readCount: 1, cost: requestCostBytes})
	return nil
}

// ChargeReply charges the account for the result of a read.
func (r Request) ChargeReply(sizeBytes int) {
	r.charge(usage{readBytes: float32(sizeBytes), cost: float32(sizeBytes)})
}

// AddInherited keeps a takeover of sizeBytes from refusing writes for lack of memory.
func (c *Controller) AddInherited(sizeBytes int64, now time.Duration) {
	c.inheritedBytes, c.inheritedAt = c.getInheritedBytes(now)+sizeBytes, now
}

func (c *Controller) getInheritedBytes(now time.Duration) int64 {
	if now-c.inheritedAt > inheritancePeriod {
		return 0
	}
	return c.inheritedBytes
}
