package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// handoverDeadline bounds a switchover or a promotion without further faults.
const handoverDeadline = 15 * time.Second

// handoverRun is a standbyRun that ends with a promotion.
type handoverRun struct {
	standbyRun
	// lastFailure is the last answer to the operator.
	lastFailure *record.Error
}

// startHandoverRun returns once the standby could be promoted.
func startHandoverRun(source *run) *handoverRun {
	r := &handoverRun{standbyRun: startStandbyRun(source)}
	// The smallest standbys cannot keep up with the heaviest load.
	for start := source.now; !r.isFollowing() && source.now-start < catchUpTimeout && source.violation == nil; {
		if !source.pollUntil(30*time.Second, r.isFollowing) {
			source.load.meanInterval *= 2
		}
	}
	if !r.isFollowing() {
		source.failf("standby", "the standby is %+v after %v", r.standby.GetStatus().Standby, catchUpTimeout)
	}
	r.callBothClusters()
	return r
}

func (r *handoverRun) isFollowing() bool {
	cluster := r.standby.GetStatus()
	return cluster.Ready && cluster.Standby != nil && cluster.Standby.State == status.StandbyFollowing &&
		cluster.Standby.LagMs < 5000
}

func (r *handoverRun) isPromoted() bool { return r.standby.GetMap().Source.PromotionEpoch != 0 }

// callBothClusters repeats the source's last writes on the standby, and sends new calls, once the operator has acted.
func (r *handoverRun) callBothClusters() {
	c, load := r.standby.Cluster, r.source.load
	c.After(c.drawDuration(0, 100*time.Millisecond), r.callBothClusters)
	if c.GetMap().Source.Handover == record.HandoverNone || load.isPaused {
		return
	}
	call := load.drawCall()
	if len(load.pastWrites) > 0 && c.drawChance(0.7) {
		call = drawOne(c.random, load.pastWrites...)
	}
	call = c.decodeCall(call.frameType, call.payload)
	c.Send(r.standby.load.drawOwner(call.shard), call)
}

// operate repeats a command until the promotion. One that may be interrupted ends once the map has its request.
func (r *handoverRun) operate(request status.Request, isInterrupted bool) {
	c := r.standby.Cluster
	if r.isPromoted() || isInterrupted && c.GetMap().Source.Handover != record.HandoverNone {
		return
	}
	c.After(c.drawDuration(100*time.Millisecond, time.Second), func() { r.operate(request, isInterrupted) })
	if p := c.GetController(); p != nil && p.isServing() {
		call := c.SendAdmin(p, request)
		call.onDone = func() { r.lastFailure = call.Failure }
	}
}

func (r *handoverRun) requirePromotion(timeout time.Duration) {
	c := r.standby.Cluster
	start := c.now
	if !c.pollUntil(timeout, r.isPromoted) {
		c.failf("handover", "no promotion after %v; the last answer was %v", timeout, r.lastFailure)
	}
	c.RequireWritable()
	if elapsed := c.now - start; elapsed > timeout {
		c.failf("handover", "the standby was writable after %v, the limit is %v", elapsed, timeout)
	}
}

// audit lets both clusters take calls for a while, then compares their histories, and reads the new primary.
func (r *handoverRun) audit(mayLose bool) {
	c := r.standby.Cluster
	c.RunFor(c.drawDuration(time.Second, 8*time.Second))
	r.source.load.isPaused = true
	r.standby.load.accounts = r.source.load.accounts
	r.standby.load.audit()
	if c.violation == nil {
		c.checker.checkPromotion(mayLose)
	}
}

// startFaults disturbs one side or both, and the link, and returns the repair.
func (r *handoverRun) startFaults(sides ...*run) (repair func()) {
	var injectors []*injector
	for _, side := range sides {
		i := startInjector(side.Cluster)
		side.onExit, injectors = i.scheduleReplacement, append(injectors, i)
		if side.drawChance(0.3) {
			i.schedule(side.drawDuration(0, 10*time.Second), func() { cutPower(i) })
		}
	}
	if r.source.drawChance(0.5) {
		r.disturbLink(injectors[0])
	}
	return func() {
		for index, i := range injectors {
			i.repairAll()
			sides[index].beginRepair()
		}
	}
}

// switchOver needs no statement, so it must be safe under every fault of both clusters.
func (r *run) switchOver() {
	h := startHandoverRun(r)
	defer h.close()
	h.operate(status.Request{Action: status.ActionSwitchover}, r.drawChance(0.5))
	if r.drawChance(0.2) {
		h.requirePromotion(handoverDeadline)
	} else {
		r.RunFor(r.drawSkewedDuration(2 * time.Second))
		repair := h.startFaults(drawOne(r.random, []*run{r}, []*run{h.standby}, []*run{r, h.standby})...)
		r.RunFor(r.drawDuration(4*time.Second, 24*time.Second))
		repair()
		h.requirePromotion(catchUpTimeout)
	}
	// The map alone must keep the source stopped.
	r.crashAllProcesses()
	for _, n := range r.Nodes {
		n.savedStop = record.Stop{}
	}
	r.restartAllNodes()
	h.audit(false)
}

// forceSwitchover keeps the stop out of the source's map until the promotion. The source then gets every fault that
// the operator's statement allows.
func (r *run) forceSwitchover() {
	h := startHandoverRun(r)
	defer h.close()
	outage := r.applyToRequests(drawOne(r.random, Drop, Hang), func(*BucketRequest) bool { return true })
	outage.drawHoldTime = func() time.Duration { return maxHangTime }
	r.RunFor(r.drawSkewedDuration(20 * time.Second))
	lag := r.delayOneFollower()
	h.operate(status.Request{Action: status.ActionSwitchover, Force: true}, r.drawChance(0.5))
	timeout := handoverDeadline
	if r.drawChance(0.3) {
		repair := h.startFaults(h.standby)
		r.RunFor(r.drawDuration(4*time.Second, 12*time.Second))
		repair()
		timeout = catchUpTimeout
	}
	if h.needsSourceTables() {
		r.RunFor(handoverDeadline)
		outage.Remove()
		timeout = catchUpTimeout
	}
	h.requirePromotion(timeout)
	h.resumeSource(outage, lag)
	h.audit(false)
}

// needsSourceTables reports whether the standby lacks entries that the source may have only in its bucket.
func (r *handoverRun) needsSourceTables() bool {
	source := r.source.checker.shards
	return slices.ContainsFunc(r.standby.checker.shards, func(s *shardHistory) bool {
		return s.findSourceAt(s.announcedDurable).NextIndex <= source[int(s.id)%len(source)].checkpointed.Index
	})
}

// delayOneFollower keeps the stop entry of shard 0 from a process that may become its owner.
func (r *run) delayOneFollower() *Rule {
	follower := drawOne(r.random, append(r.GetFollowers(0), nil)...)
	return r.InterceptFrames(func(frame *Frame) Action {
		entries := frame.Fragment.Entries
		if frame.Type == wire.FrameAppend && frame.To == follower && len(entries) > 0 &&
			entries[len(entries)-1].Kind() == record.EntryStop {
			return Drop
		}
		return Pass
	})
}

// resumeSource returns the source's bucket after a power cut, or while the controller hears of no stop.
func (r *handoverRun) resumeSource(rules ...*Rule) {
	c := r.source.Cluster
	hasPowerCut := c.drawChance(0.4)
	if hasPowerCut {
		c.crashAllProcesses()
	} else {
		hidden := c.InterceptFrames(func(frame *Frame) Action {
			if frame.Type == wire.FrameReport && frame.From.Node.savedStop != (record.Stop{}) {
				return Drop
			}
			return Pass
		})
		c.After(c.drawDuration(0, 20*time.Second), hidden.Remove)
		(&injector{Cluster: c}).reconfigure(nil)
	}
	for _, rule := range rules {
		rule.Remove()
	}
	if hasPowerCut {
		r.source.restartAllNodes()
	}
	r.source.beginRepair()
	if !c.pollUntil(readyTimeout, func() bool { return c.GetMap().StoppedFor != "" }) {
		c.failf("handover", "the source's map lacks the stop %v after its bucket has returned", readyTimeout)
	}
}

// promoteWithoutSource destroys all of the source's nodes, or leaves some without their bucket.
func (r *run) promoteWithoutSource() {
	h := startHandoverRun(r)
	defer h.close()
	repair, timeout := func() {}, handoverDeadline
	if r.drawChance(0.6) {
		repair, timeout = h.startFaults(h.standby), catchUpTimeout
	}
	r.RunFor(r.drawDuration(0, 5*time.Second))
	r.applyToRequests(Hang, func(*BucketRequest) bool { return true })
	survivorRatio := drawOne(r.random, 0, 0, 0.7)
	for _, p := range slices.Clone(r.processes) {
		if !r.drawChance(survivorRatio) {
			p.CrashSilently()
		}
	}
	h.operate(status.Request{Action: status.ActionPromote, Force: r.drawChance(0.5)}, r.drawChance(0.5))
	if timeout == catchUpTimeout {
		r.RunFor(r.drawDuration(4*time.Second, 16*time.Second))
	}
	repair()
	h.requirePromotion(timeout)
	h.audit(true)
}
