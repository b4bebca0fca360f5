package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// newProbe uses an account that the workload does not, because P3 lets a shard refuse a flooding account.
func (c *Cluster) newProbe(shard record.ShardID) *Call {
	return c.NewPut(c.FindAccount(shard, maxShardAccountCount), "probe", "")
}

// availabilityProbe sends new writes to a shard until one is acknowledged.
type availabilityProbe struct {
	*Cluster
	shard              record.ShardID
	startedAt, timeout time.Duration
	onWritable         func()

	// lastFailure is nil once the shard counts as writable.
	lastFailure *record.Error
	// fullOwner, unless nil, has been refusing the probe since fullAt because its buffer or memory is full.
	fullOwner *Process
	fullAt    time.Duration
}

// acceptance is a process that has acknowledged a new write to a shard.
type acceptance struct {
	process *Process
	shard   record.ShardID
}

// startProbe calls onWritable once shard has accepted a write, or records a violation after timeout.
// It does not advance time.
func (c *Cluster) startProbe(shard record.ShardID, timeout time.Duration, onWritable func()) *availabilityProbe {
	p := &availabilityProbe{
		Cluster: c, shard: shard, startedAt: c.now, timeout: timeout, onWritable: onWritable, lastFailure: errNoReply,
	}
	p.sendWrite()
	c.After(timeout, p.checkDeadline)
	return p
}

func (p *availabilityProbe) sendWrite() {
	write := p.newProbe(p.shard)
	write.onDone = func() {
		if p.lastFailure == nil {
			return
		}
		if p.lastFailure = write.Failure; write.IsOK() {
			p.onWritable()
			return
		}
		if write.Failure.Code != record.CodeBufferFull || write.Failure.Cause != record.CauseNode {
			p.fullOwner = nil
		} else if owner := p.GetOwner(p.shard); owner != p.fullOwner {
			p.fullOwner, p.fullAt = owner, p.now
		}
		p.After(pollInterval/4, p.sendWrite)
	}
	p.client.Start(write, time.Second)
	if owner := p.GetOwner(p.shard); owner != nil && owner.hasRecentBrownoutFrame(p.now) {
		p.sendHeldWrite()
	}
}

// sendHeldWrite adds a new write whose timeout outlasts the hold of its acknowledgement in a brownout.
func (p *availabilityProbe) sendHeldWrite() {
	write := p.newProbe(p.shard)
	write.onDone = func() {
		if p.lastFailure != nil && write.IsOK() {
			p.lastFailure = nil
			p.onWritable()
		}
	}
	p.client.Start(write, maxHeldAge)
}

func (p *availabilityProbe) checkDeadline() {
	// A slow bucket frees the smallest buffers and memtables more slowly than the workload fills them.
	isOverloaded := p.fullOwner != nil && slices.Contains(p.rules, p.slowBucket)
	switch {
	case p.lastFailure == nil:
	case isOverloaded && p.hasLostToOtherWrite():
		p.lastFailure = nil
		p.onWritable()
	default:
		p.failf("P5", "shard %d is not writable after %v: %v", p.shard, p.now-p.startedAt, p.lastFailure)
	}
}

// hasLostToOtherWrite reports whether the owner has given its free space to a write of the workload, in whose place it
// would have accepted the probe. That is a write to the shard, or to any shard once only the node's limit remained.
func (p *availabilityProbe) hasLostToOtherWrite() bool {
	acceptedAt := p.checker.acceptedAt
	return acceptedAt[acceptance{p.fullOwner, p.shard}] > p.startedAt ||
		slices.ContainsFunc(p.listShards(), func(shard record.ShardID) bool {
			return acceptedAt[acceptance{p.fullOwner, shard}] > p.fullAt
		})
}
