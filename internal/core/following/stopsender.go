package following

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxCountedInterval bounds what one observation adds to a timeout, so that a pause of this process does not pass for
// the source's silence.
const maxCountedInterval = progressTimeout / 3

// stopTarget is one address of the source, to which a promotion sends its stop.
type stopTarget struct {
	isPending bool
	dueAt     time.Duration
	// silenceTime has passed without an answer, as of countedAt.
	silenceTime, countedAt time.Duration
}

// sendStops asks every node of the source to stop, again and again until the promotion. The requests have no cursors,
// so they need neither capacity in the standby nor an owner in the source, and their answers show which nodes run.
func (p *Puller) sendStops() {
	p.sendStop(pull.AllEndpoints)
	if p.routes != nil {
		for _, node := range p.routes.Nodes {
			p.sendStop(node.Address)
		}
	}
}

func (p *Puller) sendStop(address string) {
	now, target := p.config.Executor.Now(), p.stopTargets[address]
	if target == nil {
		target = &stopTarget{countedAt: now}
		p.stopTargets[address] = target
	}
	target.silenceTime, target.countedAt = target.silenceTime+min(now-target.countedAt, maxCountedInterval), now
	if target.isPending || now < target.dueAt {
		return
	}
	m := p.config.GetMap()
	request := &pull.Request{SourceID: m.Source.ClusterID, StandbyID: m.ClusterID, Handover: m.Source.Handover}
	target.isPending = true
	p.config.Executor.Spawn(func(ctx context.Context) func() {
		_, err := p.config.Link.Pull(ctx, address, request)
		return func() {
			target.isPending, target.dueAt = false, p.config.Executor.Now()+busyInterval
			if err == nil || isFromRunningSource(record.ConvertError(err)) {
				target.silenceTime = 0
			} else {
				p.needsRoutes = true
			}
		}
	})
}

// isOwnerSilent reports whether the source's owner of a shard has answered no stop for progressTimeout.
func (p *Puller) isOwnerSilent(id record.ShardID) bool {
	node := p.findOwner(id)
	return node != wire.NoNode && p.stopTargets[p.routes.Nodes[node].Address].silenceTime >= progressTimeout
}

// isFromRunningSource reports whether a node has refused a request without looking at it. That node has not stopped,
// and may still hand over.
func isFromRunningSource(failure *record.Error) bool {
	return failure.Cause == record.CauseNode || pull.IsCredentialRefusal(failure)
}
