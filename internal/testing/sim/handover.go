package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// handoverDeadline bounds a switchover or a promotion without further faults.
	handoverDeadline = 15 * time.Second
	// The source's load is halved for each loadReductionInterval in which the standby does not catch up.
	loadReductionInterval = 30 * time.Second
)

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
		if !source.pollUntil(loadReductionInterval, r.isFollowing) {
			source.load.meanInterval *= 2
		}
	}
	if !r.isFollowing() {
		source.failf("standby", "the standby is %+v after %v", r.standby.GetStatus().Standby, catchUpTimeout)
	}
	r.callBothClusters()
	if source.drawChance(0.4) {
		r.delayFlushes(r.standby)
	}
	return r
}

// delayFlushes keeps the last committed entries of side out of its bucket for a second, until the promotion.
func (r *handoverRun) delayFlushes(side *run) {
	flushes := side.applyToRequests(Hold, func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityFlush && !r.isPromoted()
	})
	flushes.drawHoldTime = func() time.Duration { return time.Second }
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

// requirePromotion calls onPromotion as soon as the map has it.
func (r *handoverRun) requirePromotion(timeout time.Duration, onPromotion func()) {
	r.requirePromotionSince(r.standby.now, timeout, onPromotion)
}

// waitForPromotion returns at the promotion, or once timeout has passed since start.
func (r *handoverRun) waitForPromotion(start, timeout time.Duration) {
	c := r.standby.Cluster
	for c.now-start < timeout && c.violation == nil &&
		!c.RunUntil(min(loadReductionInterval, start+timeout-c.now), r.isPromoted) {
		if r.lastFailure != nil && r.lastFailure.Code == record.CodeConditionFailed && !r.isFollowing() {
			// A switchover is refused while the standby lags, which the held flushes can make permanent.
			r.source.load.meanInterval *= 2
		}
	}
}

func (r *handoverRun) requirePromotionSince(start, timeout time.Duration, onPromotion func()) {
	c := r.standby.Cluster
	if !r.isPromoted() {
		r.waitForPromotion(start, timeout)
	}
	if !r.isPromoted() {
		c.failf("handover", "no promotion after %v; the last answer was %v", timeout, r.lastFailure)
		return
	}
	c.checker.checkPromotedLogsAreStored()
	onPromotion()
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
	if r.drawChance(0.5) {
		h.delayFlushes(r)
	}
	h.operate(status.Request{Action: status.ActionSwitchover}, r.drawChance(0.5))
	if r.drawChance(0.2) {
		h.requirePromotion(handoverDeadline, func() {})
	} else {
		r.RunFor(r.drawSkewedDuration(2 * time.Second))
		repair := h.startFaults(drawOne(r.random, []*run{r}, []*run{h.standby}, []*run{r, h.standby})...)
		r.RunFor(r.drawDuration(4*time.Second, 24*time.Second))
		repair()
		h.requirePromotion(catchUpTimeout, func() {})
	}
	// The map alone must keep the source stopped.
	r.crashAllProcesses()
	for _, n := range r.Nodes {
		n.savedStop = record.Stop{}
	}
	r.restartAllNodes()
	h.audit(false)
}

// forceSwitchover keeps the stop out of the source's map until after the promotion. The source then gets the faults
// that the operator's statement allows.
func (r *run) forceSwitchover() {
	h := startHandoverRun(r)
	defer h.close()
	outage := r.applyToRequests(drawOne(r.random, Drop, Hang), func(*BucketRequest) bool { return true })
	outage.drawHoldTime = func() time.Duration { return maxHangTime }
	var maxReplyDelay time.Duration
	hasPowerCut := r.drawChance(0.4)
	switch {
	case hasPowerCut:
		r.stopSaveDelay = 3 * time.Second
	case r.drawChance(0.5):
		maxReplyDelay, r.load.meanInterval = 900*time.Millisecond, min(r.load.meanInterval, 60*time.Millisecond)
	}
	if maxReplyDelay == 0 {
		r.RunFor(r.drawDuration(0, 20*time.Second))
	}
	lag := r.delayFollowers(maxReplyDelay)
	h.operate(status.Request{Action: status.ActionSwitchover, Force: true}, r.drawChance(0.5))
	timeout := handoverDeadline
	if r.drawChance(0.2) {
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
	start := h.standby.now
	h.waitForPromotion(start, timeout)
	// A manifest PUT from before the outage can take effect during it.
	if timeout == handoverDeadline && !h.isPromoted() && h.needsSourceTables() {
		outage.Remove()
		start, timeout = h.standby.now, catchUpTimeout
	}
	h.requirePromotionSince(start, timeout, func() {
		if hasPowerCut {
			r.crashAllProcesses()
		}
	})
	h.pullAsOtherStandby()
	lag.Remove()
	outage.Remove()
	if hasPowerCut {
		r.restartAllNodes()
	} else {
		r.moveShardsWithoutStop()
	}
	r.beginRepair()
	if !r.pollUntil(readyTimeout, func() bool { return r.GetMap().StoppedFor != "" }) {
		r.failf("handover", "the source's map lacks the stop %v after its bucket has returned", readyTimeout)
	}
	h.audit(false)
}

// needsSourceTables reports whether the standby lacks entries that the source may have only in its bucket.
func (r *handoverRun) needsSourceTables() bool {
	source := r.source.checker.shards
	return slices.ContainsFunc(r.standby.checker.shards, func(s *shardHistory) bool {
		return s.findSourceAt(s.announcedDurable).NextIndex <= source[int(s.id)%len(source)].checkpointed.Index
	})
}

// delayFollowers keeps writes uncommitted when the stop arrives, unless maxDelay is 0.
func (r *run) delayFollowers(maxDelay time.Duration) *Rule {
	rule := r.InterceptFrames(func(frame *Frame) Action {
		if maxDelay > 0 && frame.Type == wire.FrameAppendReply {
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return r.drawDuration(maxDelay/2, maxDelay) }
	return rule
}

// moveShardsWithoutStop acts as a controller that has not learned of the stop. After time for a checkpoint, it gives
// each shard to a process that has not learned of it either, if there is one.
func (r *run) moveShardsWithoutStop() {
	commits := r.applyToRequests(Drop, func(request *BucketRequest) bool {
		return request.Method == MethodPut && isMapKey(request.Key)
	})
	defer commits.Remove()
	r.RunFor(drawOne(r.random, 0, r.drawDuration(0, 3*r.Settings.Storage.CheckpointAge)))
	unaware := slices.DeleteFunc(slices.Clone(r.processes), func(p *Process) bool {
		return !p.isServing() || !p.Core.IsPrimary() || r.GetMap().GetState(p.Incarnation) != clustermap.Up
	})
	for _, shard := range r.listShards() {
		if len(unaware) == 0 {
			break
		}
		config, isValid := (&injector{Cluster: r.Cluster}).drawConfig(shard, drawOne(r.random, unaware...), true)
		if config.IsActive = true; isValid {
			r.publishShardConfig(shard, config)
		}
	}
	r.RunFor(5 * time.Second)
}

// pullAsOtherStandby requires that a stopped source gives no second standby the end of a shard.
func (r *handoverRun) pullAsOtherStandby() {
	c, s := r.source.Cluster, r.standby.checker.shards[0]
	call := newPull(&pull.Request{
		Handover: record.HandoverForced, SourceID: c.GetMap().ClusterID, StandbyID: "other",
		ShardCount: r.standby.Settings.ShardCount, MaxBytes: pull.MaxReplyBytes,
		Cursors: []pull.Cursor{{Position: s.findSourceAt(s.announcedDurable)}},
	})
	if owner := c.GetOwner(0); owner != nil && owner.isServing() && !owner.Core.IsPrimary() {
		call = c.Send(owner, call)
		c.RunUntil(pullTimeout, func() bool { return call.IsDone })
		if reply, err := pull.ParseReply(call.Body, 1); err == nil && reply.Sections[0].IsFinal {
			c.failf("handover", "%v has given the end of shard 0 to a second standby", owner)
		}
	}
}

// promoteWithoutSource destroys all of the source's nodes, or leaves some without their bucket.
func (r *run) promoteWithoutSource() {
	h := startHandoverRun(r)
	defer h.close()
	if r.drawChance(0.3) {
		r.overtakeStandbyEpochs()
	}
	repair, timeout := func() {}, handoverDeadline
	if r.drawChance(0.4) {
		repair, timeout = h.startFaults(h.standby), catchUpTimeout
	}
	r.RunFor(r.drawDuration(0, 5*time.Second))
	r.applyToRequests(Hang, func(*BucketRequest) bool { return true })
	survivorRatio := drawOne(r.random, 0, 0.7, 1)
	for _, p := range slices.Clone(r.processes) {
		if !r.drawChance(survivorRatio) {
			p.CrashSilently()
		}
	}
	if survivorRatio > 0 && timeout == handoverDeadline {
		h.cutLinkUntilShardsGiveUp()
	}
	h.operate(status.Request{Action: status.ActionPromote, Force: r.drawChance(0.5)}, r.drawChance(0.5))
	if timeout == catchUpTimeout {
		r.RunFor(r.drawDuration(4*time.Second, 16*time.Second))
	}
	repair()
	h.requirePromotion(timeout, func() {})
	h.audit(true)
}

// cutLinkUntilShardsGiveUp lets the source answer again between an owner's report of a loss and the promotion.
func (r *handoverRun) cutLinkUntilShardsGiveUp() {
	c := r.standby.Cluster
	isCut := true
	c.Link.IsLost = func(_, _ *Node) bool { return isCut }
	c.Link.Delay = c.Settings.NetworkDelay
	commits := c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method != MethodPut || !isMapKey(request.Key) || !isCut {
			return Pass
		}
		if m, err := clustermap.Decode(request.Data); err != nil || m.IsStandby() {
			return Pass
		}
		isCut = false
		return Hold
	})
	commits.drawHoldTime = func() time.Duration { return maxHangTime }
}

// overtakeStandbyEpochs gives shard 0 an epoch far beyond the standby's, as a cold start with fast clocks would.
func (r *run) overtakeStandbyEpochs() {
	config := *r.GetConfig(0)
	config.Epoch, config.IsActive = r.partner.GetMap().GetMaxEpoch()+1<<20, true
	r.publishShardConfig(0, config)
	r.RunFor(5 * time.Second)
}
