// Package admission decides which requests a node takes on, by the recent usage of their account.
//
// The buffer and the memtables each set a share, which shrinks with their free bytes, and an account is
// refused while its usage exceeds a share. Links and processors have no count of free bytes, so heavy
// accounts wait for their shard's Window instead. Either way the heaviest accounts are slowed first, and
// only as far as needed. See journal/admission.md.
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
	// An account is heavy while its cost exceeds heavyCostPerSecond. No other waits for a Window.
	heavyCostPerSecond = 4 << 20
	heavyCost          = heavyCostPerSecond * float32(costPeriod) / float32(time.Second)
	// An account's share of a resource's reserve is 1/reserveShareDivisor of what is left of it.
	reserveShareDivisor = 16
	// inheritancePeriod is long enough to checkpoint an inherited log on a slow bucket. That takes a
	// flush and two more PUTs in sequence, and a quarter of the memtable limit is written at a time.
	inheritancePeriod = 30 * time.Second
)

// ErrCongested refuses a request of a heavy account that would wait too long.
var ErrCongested = record.Errorf(record.CodeUnavailable, "the account has used its share of a congested node's links and processors")

var (
	errCommitLate = record.Errorf(record.CodeUnavailable, "the shard's followers are more than %v behind", MaxCommitDelay)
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
	// inheritedBytes of logs became memtables in takeovers, the last at inheritedAt.
	inheritedBytes int64
	inheritedAt    time.Duration
}

// Shard is the usage and the window of one shard. The zero value is ready for use.
type Shard struct {
	Window
	usage usage
}

// Tick must be called about every 50 ms.
func (s *Shard) Tick(now time.Duration) {
	s.usage.decay(now)
	s.tick(now)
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
	return Request{c, shard, c.accounts.findUsage(account, accountHash, now)}
}

func (r Request) charge(used usage) {
	r.account.add(&used)
	r.shard.usage.add(&used)
}

func (r Request) refuse(failure *record.Error) *record.Error {
	r.charge(usage{refusalCount: 1})
	return failure
}

// IsHeavy reports whether the request needs room in its shard's Window.
func (r Request) IsHeavy() bool { return r.account.cost > heavyCost }

// KeepHeavy is for a request that waits. Later ones of its account would pass it once the usage had decayed.
func (r Request) KeepHeavy() { r.account.cost = max(r.account.cost, 2*heavyCost) }

// RefuseAsCongested counts a refusal, and returns ErrCongested.
func (r Request) RefuseAsCongested() *record.Error { return r.refuse(ErrCongested) }

// Start adds a request that begins to wait for followers to its shard's Window, if its account is heavy.
// Unless the result is 0, the caller must pass it to Window.Complete.
func (r Request) Start(writeBytes, replyBytes int) (cost int) {
	if r.IsHeavy() {
		cost = RequestCostBytes + writeCopyCount*writeBytes + replyBytes
		r.shard.start(cost)
	}
	return cost
}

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
	}
	r.charge(usage{writeCount: 1, writtenBytes: float32(sizeBytes), cost: float32(RequestCostBytes + writeCopyCount*sizeBytes)})
	return nil
}

// ChargeRead charges the account for a read.
func (r Request) ChargeRead() { r.charge(usage{readCount: 1, cost: RequestCostBytes}) }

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
