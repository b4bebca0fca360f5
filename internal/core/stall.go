package core

import (
	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// stallDetector checks this node's link to the bucket. A stalled node loses its roles only to one that has
// seen the bucket work, since an idle node does not notice an outage.
type stallDetector struct {
	// slowFlushes must last for a second slow flush, because any short outage causes one.
	slowFlushes membership.Timer
	// missingPermit runs while no read of the map, by this process or a peer, lets it accept writes.
	missingPermit membership.Timer
	// mayReplaceStalled says that a peer is stalled while the bucket works for this node.
	mayReplaceStalled bool
}

func (c *Core) isBucketUnreachable() bool {
	return c.monitor.bucket.GetOutageDuration() > controller.StallTimeout
}

func (c *Core) tickStallDetector() {
	s, now := &c.stalls, c.config.Executor.Now()
	s.slowFlushes.Update(now, c.stream.IsTooSlow())
	s.missingPermit.Update(now, c.permits.CheckWritable() != nil)
	isStalled := c.stream.GetPendingAge() > max(controller.StallTimeout, c.stream.GetMaxUnflushedAge()) ||
		c.isBucketUnreachable() || s.slowFlushes.HasLasted(now, logstream.PlannedDeadline) ||
		s.missingPermit.HasLasted(now, controller.StallTimeout) ||
		c.controller.IsStalled() || c.guard.GetMapFault() != nil
	hasStalledPeer := c.peers.HasStalledPeer()
	if hasStalledPeer && !isStalled {
		c.monitor.bucket.RefreshReachability(nil)
	}
	mayReplaceStalled := hasStalledPeer && !isStalled && c.monitor.bucket.IsWorking()
	if isStalled != c.peers.IsBucketStalled || mayReplaceStalled != s.mayReplaceStalled {
		c.peers.IsBucketStalled, s.mayReplaceStalled, c.reporter.needsReport = isStalled, mayReplaceStalled, true
		c.controller.SetStallEviction(mayReplaceStalled)
		c.chooseTarget()
	}
}
