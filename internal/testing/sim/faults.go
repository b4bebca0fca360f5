package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	maxFaultDuration = 12 * time.Second
	// maxHangTime is the longest that a faulty bucket request takes, which a client's timeout bounds.
	maxHangTime = 4 * time.Second
	// maxLateTime is the longest after its failure that a request is applied, or a frame delivered.
	maxLateTime = 20 * time.Second
)

// fault disturbs targets, and arranges its own end.
type fault func(targets []*Process)

// injector injects a random subset of the kinds of faults, at random times and at chosen moments.
type injector struct {
	*Cluster
	faults       []fault
	meanInterval time.Duration
	isStopped    bool
	// repairs end the faults. Each may be called twice.
	repairs []func()
}

func startInjector(c *Cluster) *injector {
	i := &injector{Cluster: c, meanInterval: drawMilliseconds(c.random, 500, 1500, 1500, 4000)}
	kinds := []fault{
		i.crash, i.crash, i.pause, i.stop, i.drain, i.restartAll, i.declareFalsely, i.splitBrain, i.moveWhileRunning,
		i.partition, i.partitionOneWay, i.partitionPartially, i.throttle,
		i.resetConnections, i.disturbFrames, i.disturbFrameType,
		i.declareMajority, i.reconfigure, i.reconfigure, i.endParticipants, i.duplicateEndpoints,
		i.stopUnderFault, i.jumpClock, i.damageDisks, i.disturbBucket, i.disturbBucket, i.cutOffBucket,
	}
	if c.Settings.favorsRecoveries {
		kinds = []fault{i.endParticipants, i.endParticipants, i.endParticipants, i.stopUnderFault, i.reconfigure}
	}
	for enabledRatio := drawOne(c.random, 0.15, 0.4, 1); len(i.faults) == 0; {
		i.faults = slices.DeleteFunc(slices.Clone(kinds), func(fault) bool { return !c.drawChance(enabledRatio) })
	}
	i.scheduleFault()
	i.startConditions()
	if c.drawChance(0.3) {
		i.delayRequests(drawOne(c.random, bucket.PriorityFlush, bucket.PriorityFlush,
			bucket.PriorityRecovery, bucket.PriorityCheckpoint, bucket.PriorityBackground))
	}
	if c.drawChance(0.2) {
		i.delayReplication()
	}
	if c.Settings.DeclareDeadAfter > 0 && c.drawChance(0.4) {
		i.schedule(c.drawDuration(0, maxFaultDuration/2),
			drawOne(c.random, i.outlastDeclarationTimeout, func() { i.declareMajority(nil) }))
	}
	return i
}

// outlastDeclarationTimeout isolates or pauses a shard's replicas until all faults end. DeclareDeadAfter
// may apply only to paused ones, since the others reach the bucket.
func (i *injector) outlastDeclarationTimeout() {
	for _, p := range i.findProcesses(i.GetConfig(0).Replicas[:drawOne(i.random, 2, 3)]) {
		if i.drawChance(0.5) {
			p.Pause()
			i.repairs = append(i.repairs, p.Resume)
		} else {
			i.repairs = append(i.repairs, i.Isolate(p.Node).Heal)
		}
	}
}

// delayRequests slows one kind of request until all faults end, so that other faults strike while
// it is in progress.
func (i *injector) delayRequests(priority bucket.Priority) {
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if request.Priority == priority {
			return drawOne(i.random, Hold, HoldReply, Pass)
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(0, maxHangTime) }
	i.repairs = append(i.repairs, rule.Remove)
}

// delayReplication reorders the frames of the replication protocol until all faults end, so that
// replicas differ whenever another fault strikes.
func (i *injector) delayReplication() {
	ratio := drawOne(i.random, 0.05, 0.3)
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if frame.Type >= wire.FrameAppend && i.drawChance(ratio) {
			return drawOne(i.random, Hold, Hold, Duplicate)
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawSkewedDuration(2 * time.Second) }
	i.repairs = append(i.repairs, rule.Remove)
}

// repairAll injects no more faults, and ends those in progress. Ended processes stay as they are.
func (i *injector) repairAll() {
	i.tracef("all faults end")
	i.isStopped = true
	for _, repair := range i.repairs {
		repair()
	}
}

// schedule runs action after delay, unless the faults have ended by then.
func (i *injector) schedule(delay time.Duration, action func()) {
	i.After(delay, func() {
		if !i.isStopped {
			action()
		}
	})
}

func (i *injector) scheduleRepair(repair func()) {
	i.repairs = append(i.repairs, repair)
	i.schedule(i.drawFaultDuration(), repair)
}

// drawFaultDuration lets some faults outlast DeclareDeadAfter.
func (i *injector) drawFaultDuration() time.Duration {
	return drawOne(i.random, i.drawSkewedDuration(maxFaultDuration),
		i.drawDuration(0, maxFaultDuration+i.Settings.DeclareDeadAfter))
}

func (i *injector) scheduleFault() {
	i.schedule(i.drawDuration(0, 2*i.meanInterval), func() {
		targets := i.drawTargets()
		drawOne(i.random, i.faults...)(targets)
		if i.drawChance(0.2) {
			i.schedule(i.drawSkewedDuration(4*time.Second), func() { drawOne(i.random, i.faults...)(targets) })
		}
		if i.drawChance(0.3) {
			i.armTrigger()
		}
		i.scheduleFault()
	})
}

// armTrigger injects a fault when some step of the protocol next occurs, into the processes that take it.
func (i *injector) armTrigger() {
	var rule *Rule
	fire := func(isStep bool, actors ...*Process) Action {
		if isStep {
			rule.Remove()
			targets := drawOne(i.random, actors[:1], actors[len(actors)-1:], actors, i.drawTargets())
			i.schedule(drawOne(i.random, 0, i.drawSkewedDuration(i.Settings.BucketLatency)), func() {
				drawOne(i.random, i.faults...)(targets)
			})
		}
		return Pass
	}
	if i.drawChance(0.5) {
		frameType := drawOne(i.random, wire.FrameLogQuery, wire.FrameLogAnswer, wire.FrameFetch,
			wire.FrameGapFill, wire.FrameHedge, wire.FrameHedgeReply, wire.FrameAppend)
		rule = i.InterceptFrames(func(frame *Frame) Action {
			entries := frame.Fragment.Entries
			isStart := len(entries) > 0 && entries[len(entries)-1].Kind() == record.EntryStart
			return fire(frame.Type == frameType && (isStart || frameType != wire.FrameAppend), frame.From, frame.To)
		})
	} else {
		priority := drawOne(i.random, bucket.PriorityMap, bucket.PriorityFlush,
			bucket.PriorityRecovery, bucket.PriorityRecovery,
			bucket.PriorityCheckpoint, bucket.PriorityCompaction, bucket.PriorityBackground)
		rule = i.InterceptRequests(func(request *BucketRequest) Action {
			return fire(request.Priority == priority && i.drawChance(0.4), request.Process)
		})
	}
	i.repairs = append(i.repairs, rule.Remove)
}

// drawTargets aims at the roles of a random shard. The result is never empty.
func (c *Cluster) drawTargets() []*Process {
	shard := record.ShardID(c.random.IntN(c.Settings.ShardCount))
	replicas := c.findProcesses(c.GetConfig(shard).Replicas[:])
	witnesses := c.GetWitnesses(shard)
	anyProcess := drawOne(c.random, c.Nodes...).Process
	if len(replicas) < 2 {
		return []*Process{anyProcess}
	}
	owner, follower, witness := replicas[0], drawOne(c.random, replicas[1:]...), anyProcess
	if len(witnesses) > 0 {
		witness = drawOne(c.random, witnesses...)
	}
	var feed []*Process
	for _, n := range c.Nodes {
		if n.Feed == anyProcess.Node.Feed {
			feed = append(feed, n.Process)
		}
	}
	return drawOne(c.random, [][]*Process{
		{owner}, {owner}, {owner}, {follower}, {follower}, {owner, follower},
		{owner, follower}, {owner, follower}, replicas[1:], replicas,
		{witness}, {owner, witness}, {follower, witness}, {owner, follower, witness}, append(witnesses, follower),
		{c.GetController()}, {c.GetController(), owner}, {anyProcess}, feed,
	}...)
}

func listNodes(processes []*Process) (nodes []*Node) {
	for _, p := range processes {
		nodes = append(nodes, p.Node)
	}
	return nodes
}

func (i *injector) crash(targets []*Process) {
	isSilent, delay := i.drawChance(0.5), drawOne(i.random, 0, 0, 0, 100*time.Millisecond, 4*time.Second)
	for _, p := range targets {
		i.schedule(i.drawSkewedDuration(delay), func() {
			p.end(isSilent)
			i.scheduleReplacement(p)
		})
	}
}

// scheduleReplacement does one of the things that a supervisor or an operator does about an ended process.
func (i *injector) scheduleReplacement(p *Process) {
	choice := i.random.IntN(10)
	if choice < 4 {
		i.schedule(i.drawSkewedDuration(maxFaultDuration), func() { i.DeclareDead(p, maxFaultDuration/4) })
	}
	i.schedule(i.drawFaultDuration(), func() {
		if p.Node.Process != p {
			return
		}
		p.Node.IsInSync = i.drawChance(i.Settings.InSyncRatio)
		if choice%5 == 0 {
			p.Node.RestartAtNewAddress()
		} else {
			p.Node.Restart()
		}
	})
}

func (i *injector) pause(targets []*Process) {
	for _, p := range targets {
		p.Pause()
		i.scheduleRepair(p.Resume)
	}
}

func (i *injector) stop(targets []*Process) {
	for _, p := range targets {
		p.Stop()
	}
}

func (i *injector) drain(targets []*Process) { i.Drain(targets[0].Node) }

func (i *injector) restartAll([]*Process) {
	if !i.drawChance(0.4) {
		return
	}
	running := slices.DeleteFunc(slices.Clone(i.processes), (*Process).IsEnded)
	drawOne(i.random, i.crash, i.stop)(running)
}

func (i *injector) declareFalsely(targets []*Process) {
	drawOne(i.random, i.pause, i.partition, i.partition)(targets)
	if i.drawChance(0.5) {
		i.cutOffBucket(targets)
	}
	declare := drawOne(i.random, i.DeclareDead, i.DeclareDead, i.ForceDead)
	for _, p := range targets {
		i.schedule(i.drawDuration(time.Second, 3*time.Second), func() { declare(p, maxFaultDuration/4) })
	}
}

// splitBrain declares an owner and a follower dead while they go on committing and flushing,
// because they reach each other and the bucket, but get no map.
func (i *injector) splitBrain([]*Process) {
	replicas := i.findProcesses(i.GetConfig(0).Replicas[:])
	pair := replicas[:min(len(replicas), 2)]
	partition, delaysSeal := i.Isolate(listNodes(pair)...), i.drawChance(0.7)
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		switch {
		case isMapKey(request.Key) && slices.Contains(pair, request.Process):
			return Drop
		case delaysSeal && request.Method == MethodPut && request.Priority == bucket.PriorityRecovery:
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(0, maxHangTime) }
	duration := i.drawDuration(maxFaultDuration/2, maxFaultDuration)
	for _, repair := range []func(){partition.Heal, rule.Remove} {
		i.repairs = append(i.repairs, repair)
		i.schedule(duration, repair)
	}
	for _, p := range pair {
		i.DeclareDead(p, maxFaultDuration/4)
	}
}

// moveWhileRunning starts a second process of a node whose first one is only unreachable.
func (i *injector) moveWhileRunning(targets []*Process) {
	p := targets[0]
	i.pause(targets[:1])
	i.schedule(i.drawSkewedDuration(maxFaultDuration), func() {
		if p.Node.Process == p {
			p.Node.RestartAtNewAddress()
		}
	})
}

func (i *injector) partition(targets []*Process) {
	i.scheduleRepair(i.Isolate(listNodes(targets)...).Heal)
}

func (i *injector) partitionOneWay(targets []*Process) {
	side := listNodes(targets)
	sides := [2][]*Node{side, i.listOtherNodes(side)}
	first := i.random.IntN(2)
	i.scheduleRepair(i.PartitionOneWay(sides[first], sides[1-first]).Heal)
}

func (i *injector) partitionPartially(targets []*Process) {
	block := drawOne(i.random, i.Partition, i.Partition, i.PartitionOneWay)
	i.scheduleRepair(block(listNodes(targets), listNodes(i.drawTargets())).Heal)
}

func (i *injector) throttle(targets []*Process) {
	sides := [2][]*Node{listNodes(targets), drawOne(i.random, i.Nodes, listNodes(i.drawTargets()))}
	first := i.random.IntN(2)
	i.scheduleRepair(i.Throttle(sides[first], sides[1-first], drawOne(i.random, 300, 1000, 5000)))
}

func (i *injector) resetConnections(targets []*Process) {
	for range 1 + i.random.IntN(5) {
		i.schedule(i.drawSkewedDuration(time.Second), drawOne(i.random, targets...).ResetConnections)
	}
}

func (i *injector) disturbFrames(targets []*Process) {
	ratio := drawOne(i.random, 0.02, 0.2, 0.5)
	i.interceptFrames(targets, func(*Frame) bool { return i.drawChance(ratio) })
}

// disturbFrameType breaks one kind of message, while the heartbeats say that all is well.
func (i *injector) disturbFrameType(targets []*Process) {
	frameType := drawOne(i.random, wire.FrameAppend, wire.FrameAppend,
		wire.FrameAppendReply, wire.FrameMap, wire.FrameReport,
		wire.FrameLogAnswer, wire.FrameFetchReply, wire.FrameGapFillReply,
		wire.FrameHedge, wire.FrameHedgeReply, wire.FrameConfirmReply)
	i.interceptFrames(targets, func(frame *Frame) bool { return frame.Type == frameType })
}

func (i *injector) interceptFrames(targets []*Process, isAffected func(*Frame) bool) {
	actions := drawOne(i.random, []Action{Drop}, []Action{Hold}, []Action{Drop, Hold, Duplicate})
	holdTime := i.drawSkewedDuration(maxFaultDuration)
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if (slices.Contains(targets, frame.From) || slices.Contains(targets, frame.To)) && isAffected(frame) {
			return drawOne(i.random, actions...)
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawSkewedDuration(holdTime) }
	i.scheduleRepair(func() {
		// TCP loses frames only with their connection, so a process may rely on learning of it.
		if slices.Contains(i.rules, rule) {
			rule.Remove()
			for _, p := range targets {
				p.ResetConnections()
			}
		}
	})
}

// jumpClock moves one clock far, or several a little. A majority of far-off clocks is not a fault
// that a cluster could outvote.
func (i *injector) jumpClock(targets []*Process) {
	limit := 2 * time.Second
	if !slices.ContainsFunc(i.Nodes, func(n *Node) bool { return n.ClockOffset != 0 }) && i.drawChance(0.7) {
		targets, limit = targets[:1], drawOne(i.random, 2*record.RequestIDLifetime, 24*time.Hour)
	}
	for _, n := range listNodes(targets) {
		n.ClockOffset = i.drawDuration(-limit, limit)
		i.tracef("%v has its clock off by %v", n, n.ClockOffset)
		i.scheduleRepair(func() { n.ClockOffset = 0 })
	}
}

func (i *injector) cutOffBucket(targets []*Process) {
	action := drawOne(i.random, Drop, Hang, ApplyLate)
	i.interceptRequests(targets, action, func(*BucketRequest) bool { return true })
}

func (i *injector) disturbBucket(targets []*Process) {
	prefix := drawOne(i.random, "", "", "", clustermap.Key, logstream.KeyPrefix, "shards/")
	method := drawOne(i.random, "", "", MethodPut, MethodPut, MethodGet, MethodList, MethodDelete)
	ratio := drawOne(i.random, 0.1, 0.5, 1)
	for range 1 + i.random.IntN(3) {
		i.interceptRequests(targets, drawOne(i.random, Drop, Hold, Hold, Duplicate,
			HoldReply, LoseReply, ApplyLate, Hang), func(request *BucketRequest) bool {
			return strings.HasPrefix(request.Key, prefix) &&
				(method == "" || request.Method == method) && i.drawChance(ratio)
		})
	}
}

// interceptRequests affects the nodes of targets, or all nodes.
func (i *injector) interceptRequests(targets []*Process, action Action, isAffected func(*BucketRequest) bool) {
	nodes := drawOne(i.random, listNodes(targets), listNodes(targets), i.Nodes)
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if slices.Contains(nodes, request.Process.Node) && isAffected(request) {
			return action
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration {
		if action == ApplyLate || action == Duplicate {
			return i.drawSkewedDuration(maxLateTime)
		}
		return i.drawDuration(0, maxHangTime)
	}
	i.scheduleRepair(rule.Remove)
}
