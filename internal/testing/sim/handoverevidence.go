package sim

import (
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// This file has the handovers whose evidence is missing, old or misleading.

func (r *handoverRun) hasBegun() bool {
	return r.standby.GetMap().Source.Handover != record.HandoverNone
}

// repeatQuickly sends a command far more often than an operator would, so that one meets each short state.
func (r *handoverRun) repeatQuickly(request status.Request, isDone func() bool) {
	c := r.standby.Cluster
	if isDone() {
		return
	}
	c.After(c.drawDuration(10*time.Millisecond, 60*time.Millisecond), func() { r.repeatQuickly(request, isDone) })
	if p := c.GetController(); p != nil && p.isServing() {
		call := c.SendAdmin(p, request)
		call.onDone = func() { r.lastFailure = call.Failure }
	}
}

func (r *handoverRun) requireSourceStop() {
	if !r.source.pollUntil(readyTimeout, func() bool { return r.source.GetMap().StoppedFor != "" }) {
		r.source.failf("handover", "the source has not stopped, although the standby could reach all of its nodes")
	}
}

// disturbReports loses some of the reports of side, so that its controller has older ones, or none.
func disturbReports(side *run) *Rule {
	ratio := drawOne(side.random, 0, 0.2, 0.6)
	return side.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameReport && side.drawChance(ratio) {
			return Drop
		}
		return Pass
	})
}

// interruptEachStep repeats a command from the standby's start, and so during its copy, while reports go missing. It
// restarts a node during the copy and after each step. The source may stop only for a complete standby.
func (r *run) interruptEachStep() {
	h := &handoverRun{standbyRun: startStandbyRun(r)}
	defer h.close()
	c := h.standby
	h.callBothClusters()
	losses := []*Rule{disturbReports(r), disturbReports(c)}
	request := drawOne(r.random, status.Request{Action: status.ActionSwitchover},
		status.Request{Action: status.ActionPromote, Force: true})
	h.repeatQuickly(request, h.hasBegun)
	restartNode := func(side *run) {
		if p := side.GetController(); p != nil && side.drawChance(0.5) {
			p.Node.Restart()
		} else {
			drawOne(side.random, side.Nodes...).Restart()
		}
	}
	for count := 0; count < 3 && !c.RunUntil(c.drawDuration(2*time.Second, 10*time.Second), h.hasBegun); count++ {
		restartNode(c)
	}
	for start := r.now; r.violation == nil && !c.RunUntil(loadReductionInterval, h.hasBegun); {
		if r.load.meanInterval *= 2; r.now-start > catchUpTimeout {
			r.failf("handover", "no handover has begun; the last answer was %v", h.lastFailure)
		}
		losses[0].Remove()
		losses[1].Remove()
	}
	for _, s := range c.checker.shards {
		if r.violation == nil && (s.manifest == nil || s.manifest.Source.Phase != record.SourceFollowing) {
			r.failf("handover", "the handover has begun before the end of the copy of shard %d", s.id)
		}
	}
	h.operate(request, r.drawChance(0.5))
	hasStopped := func() bool {
		return slices.ContainsFunc(r.processes, func(p *Process) bool { return p.isServing() && !p.Core.IsPrimary() })
	}
	hasStoredStop := func() bool { return r.GetMap().StoppedFor != "" }
	for _, isReached := range []func() bool{h.hasBegun, hasStopped, hasStoredStop} {
		if c.RunUntil(handoverDeadline, isReached) && !h.isPromoted() {
			restartNode(drawOne(r.random, r, c))
		}
	}
	losses[0].Remove()
	losses[1].Remove()
	r.beginRepair()
	c.beginRepair()
	h.requirePromotion(catchUpTimeout, func() {})
	h.requireSourceStop()
	h.audit(request.Action == status.ActionPromote)
}

// promoteWithoutCapacity slows the standby's flushes until it pulls nothing. The source must stop all the same, and no
// shard may be given up, since the source could hand each of them over.
func (r *run) promoteWithoutCapacity() {
	h := startHandoverRun(r)
	defer h.close()
	flushes := h.standby.applyToRequests(Hold, func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityFlush
	})
	flushes.drawHoldTime = func() time.Duration { return 6 * time.Second }
	r.RunFor(15 * time.Second)
	h.operate(status.Request{Action: status.ActionPromote, Force: true}, false)
	if h.standby.RunUntil(handoverDeadline, h.hasBegun) {
		h.requireSourceStop()
		r.RunFor(handoverDeadline)
	}
	flushes.Remove()
	h.requirePromotion(catchUpTimeout, func() {})
	h.audit(false)
}

// promoteWhileSourceLoads leaves the standby so far behind that the source must read its history from a slow bucket.
// No shard may be given up, since the source could hand each of them over.
func (r *run) promoteWhileSourceLoads() {
	h := startHandoverRun(r)
	defer h.close()
	r.RunFor(5 * time.Second)
	h.standby.Link.IsLost = func(_, _ *Node) bool { return true }
	r.RunFor(time.Minute)
	reads := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		return request.Method == MethodGet && request.Priority == bucket.PriorityCompaction
	})
	reads.drawHoldTime = func() time.Duration { return 4 * time.Second }
	h.standby.Link.IsLost = func(_, _ *Node) bool { return false }
	h.operate(status.Request{Action: status.ActionPromote, Force: true}, false)
	if h.standby.RunUntil(handoverDeadline, h.hasBegun) {
		r.RunFor(handoverDeadline)
	}
	reads.Remove()
	h.requirePromotion(catchUpTimeout, func() {})
	h.audit(false)
}

// drillDuringRestarts repeats a promotion without force while the source moves its shards in a rolling restart.
func (r *run) drillDuringRestarts() {
	h := startHandoverRun(r)
	defer h.close()
	r.beginRepair()
	isDone := false
	h.repeatQuickly(status.Request{Action: status.ActionPromote}, func() bool { return isDone })
	for _, n := range r.Nodes[:min(len(r.Nodes), 3)] {
		p := n.Process
		p.Stop()
		r.RunUntil(readyTimeout, func() bool { return n.Process != p || h.hasBegun() })
		if h.hasBegun() {
			r.failf("handover", "a promotion without force has begun during the clean restart of %v", p)
			return
		}
		r.RequireReady()
	}
	isDone = true
}

// restartBehindSource restarts a standby that lacks old writes, and that cannot get them at first. Its status must
// never give a lag below their age.
func (r *run) restartBehindSource() {
	h := startHandoverRun(r)
	defer h.close()
	c := h.standby
	c.stopAllNodes()
	r.RequireWritable()
	writtenAt := r.now
	r.RunFor(30 * time.Second)
	c.Link.IsLost = func(_, _ *Node) bool { return true }
	c.restartAllNodes()
	// An estimate compares the two clusters' clocks.
	const tolerance = 15 * time.Second
	hasLag := c.pollUntil(readyTimeout, func() bool {
		found := c.GetStatus().Standby
		if found == nil || found.State != status.StandbyFollowing {
			return false
		}
		if age := r.now - writtenAt; time.Duration(found.LagMs)*time.Millisecond < age-tolerance {
			r.failf("standby", "the status is %+v, but the standby lacks writes of %v ago", found, age)
		}
		return true
	})
	if !hasLag {
		r.failf("standby", "the status is %+v, expected a lag", c.GetStatus().Standby)
	}
}

// forceSwitchoverWithFullDisks lets neither the source's map nor its disks take the stop. A restart would resume the
// source, so the standby must wait until one of them does.
func (r *run) forceSwitchoverWithFullDisks() {
	h := startHandoverRun(r)
	defer h.close()
	setFailure := func(failure error) {
		for _, n := range r.Nodes {
			n.stopSaveFailure = failure
		}
	}
	setFailure(syscall.ENOSPC)
	commits := r.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodPut && isMapKey(request.Key) {
			if m, err := clustermap.Decode(request.Data); err == nil && m.StoppedFor != "" {
				return Drop
			}
		}
		return Pass
	})
	h.operate(status.Request{Action: status.ActionSwitchover, Force: true}, false)
	if r.RunUntil(handoverDeadline, h.isPromoted) {
		r.failf("handover", "the standby was promoted, but a restart would resume the source")
		return
	}
	setFailure(nil)
	h.requirePromotion(catchUpTimeout, r.crashAllProcesses)
	commits.Remove()
	r.restartAllNodes()
	r.beginRepair()
	h.requireSourceStop()
	h.audit(false)
}
