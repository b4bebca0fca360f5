package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// This file has the handovers whose source answers, but does not hand over.

// loseRaceToOtherStandby stops the source for another standby after a switchover has passed its check. A promotion
// must then be refused.
func (r *run) loseRaceToOtherStandby() {
	h := startHandoverRun(r)
	defer h.close()
	c := h.standby.Cluster
	c.Link.IsLost = func(_, _ *Node) bool { return h.hasBegun() }
	h.operate(status.Request{Action: status.ActionSwitchover}, true)
	if !c.RunUntil(catchUpTimeout, h.hasBegun) {
		r.failf("handover", "no switchover has begun; the last answer was %v", h.lastFailure)
		return
	}
	hasStopped := r.pollUntil(readyTimeout, func() bool {
		call := newPull(&pull.Request{
			Handover: record.HandoverSwitchover, SourceID: r.GetMap().ClusterID, StandbyID: "other",
			ShardCount: r.Settings.ShardCount, MaxBytes: pull.MaxReplyBytes, Cursors: make([]pull.Cursor, 1),
		})
		r.Send(r.load.drawOwner(0), call)
		return r.GetMap().StoppedFor == "other"
	})
	c.Link.IsLost = nil
	h.operate(status.Request{Action: status.ActionPromote}, false)
	if c.RunUntil(handoverDeadline, h.isPromoted) || !hasStopped {
		r.failf("handover", "the source has stopped for %q, and the standby's promotion has the epoch %d",
			r.GetMap().StoppedFor, c.GetMap().Source.PromotionEpoch)
	}
}

// promoteWhileLeasesAreExpired cuts the source's nodes off from each other and their bucket, but not from the standby.
func (r *run) promoteWhileLeasesAreExpired() {
	h := startHandoverRun(r)
	defer h.close()
	outage := r.applyToRequests(Drop, func(*BucketRequest) bool { return true })
	partition := r.InterceptFrames(func(*Frame) Action { return Drop })
	r.RunFor(10 * time.Second)
	h.operate(status.Request{Action: status.ActionPromote}, false)
	h.requirePromotion(handoverDeadline, func() {})
	outage.Remove()
	partition.Remove()
	r.beginRepair()
	h.requireSourceStop()
}
