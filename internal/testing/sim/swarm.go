package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Independent faults seldom leave replicas with different logs, because the cluster repairs each within a second.
// The conditions in this file last until all faults end, and delay those repairs. Each seed draws a subset.

// maxSlowRequestTime is the highest latency of a bucket that is slow and works.
const maxSlowRequestTime = 3 * time.Second

func (i *injector) startConditions() {
	for _, condition := range []struct {
		probability float64
		start       func()
	}{
		{0.15, i.slowDownBucket}, {0.3, i.filterEpochs}, {0.3, i.disturbSuccessiveOwners}, {0.2, i.delayFlushes},
		{0.15, i.delayMaps}, {0.2, i.disturbFetchSources}, {0.15, i.withholdRoot},
		{0.2, i.obscurePuts},
	} {
		if i.drawChance(condition.probability) || i.Settings.favorsRecoveries && i.drawChance(condition.probability) {
			i.schedule(i.drawSkewedDuration(maxFaultDuration/2), condition.start)
		}
	}
}

// slowRequests makes each request that isAffected selects take between half of latency and latency longer.
func (c *Cluster) slowRequests(latency time.Duration, isAffected func(*BucketRequest) bool) *Rule {
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if isAffected(request) {
			return drawOne(c.random, Hold, HoldReply)
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return c.drawDuration(latency/2, latency) }
	return rule
}

// slowDownMethods is slowRequests for all writes, all reads, or both.
func (c *Cluster) slowDownMethods(latency time.Duration) *Rule {
	writes, reads := []Method{MethodPut, MethodDelete}, []Method{MethodGet, MethodList}
	methods := drawOne(c.random, writes, writes, reads, slices.Concat(writes, reads))
	c.tracef("%v take up to %v longer", methods, latency)
	c.slowBucket = c.slowRequests(latency,
		func(request *BucketRequest) bool { return slices.Contains(methods, request.Method) })
	return c.slowBucket
}

func (i *injector) slowDownBucket() {
	i.Coverage[PathSlowBucket]++
	i.repairs = append(i.repairs, i.slowDownMethods(i.drawDuration(time.Second, maxSlowRequestTime)).Remove)
}

// drawSubset returns a predicate that holds for each key with probability, and keeps its answer for that key.
func drawSubset[Key comparable](c *Cluster, probability float64) func(Key) bool {
	members := map[Key]bool{}
	return func(key Key) bool {
		if _, isDrawn := members[key]; !isDrawn {
			members[key] = c.drawChance(probability)
		}
		return members[key]
	}
}

// holdFrames delays the frames that isAffected selects, by up to maxDelay, until all faults end.
func (i *injector) holdFrames(maxDelay time.Duration, isAffected func(*Frame) bool) {
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if isAffected(frame) {
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(maxDelay/2, maxDelay) }
	i.repairs = append(i.repairs, rule.Remove)
}

// filterEpochs gives each epoch its own partial network, while the heartbeats pass. Entries then reach only some
// participants, a start entry only some of those, and a recovery gets answers from different ones.
func (i *injector) filterEpochs() {
	type route struct {
		record.Epoch
		shard     record.ShardID
		frameType wire.FrameType
		from, to  *Process
		// isOwn is false for inherited entries.
		isOwn bool
	}
	isBlocked := drawSubset[route](i.Cluster, drawOne(i.random, 0.1, 0.25, 0.4))
	i.holdFrames(drawMilliseconds(i.random, 300, 2000, 6000), func(frame *Frame) bool {
		return frame.Type >= wire.FrameAppend && isBlocked(route{
			frame.Epoch, frame.Shard, frame.Type, frame.From, frame.To, frame.Fragment.End().Epoch == frame.Epoch,
		})
	})
}

// delayFlushes keeps the entries of some processes out of the bucket for seconds.
func (i *injector) delayFlushes() {
	isAffected := drawSubset[*Process](i.Cluster, drawOne(i.random, 0.5, 1))
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if request.Priority == bucket.PriorityFlush && isAffected(request.Process) {
			return drawOne(i.random, Hang, Hang, Hold, ApplyLate)
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(0, maxHangTime) }
	i.repairs = append(i.repairs, rule.Remove)
}

// delayMaps lets some processes learn of each map late, so they act in epochs that others have left.
func (i *injector) delayMaps() {
	isAffected, delay := drawSubset[*Process](i.Cluster, 0.4), i.drawDuration(time.Second, maxHangTime)
	i.holdFrames(delay, func(frame *Frame) bool { return frame.Type == wire.FrameMap && isAffected(frame.To) })
	rule := i.slowRequests(delay, func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityMap && request.Method != MethodPut && isAffected(request.Process)
	})
	i.repairs = append(i.repairs, rule.Remove)
}

// withholdRoot keeps the root of the map behind its numbered objects.
func (i *injector) withholdRoot() {
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodPut && request.Key == clustermap.Key && !isMapPut(request) {
			return Drop
		}
		return Pass
	})
	i.repairs = append(i.repairs, rule.Remove)
}

// disturbSuccessiveOwners disturbs one shard's owner soon after each change of its epoch, so that several epochs are
// unfinished at once, and former owners return with entries that nobody else has.
func (i *injector) disturbSuccessiveOwners() {
	shard := record.ShardID(i.random.IntN(i.Settings.ShardCount))
	disturb, burstCount := i.drawBriefFault(), drawOne(i.random, 0, 3, 20)
	var lastEpoch record.Epoch
	var poll func()
	poll = func() {
		config := i.GetConfig(shard)
		if replicas := i.findProcesses(config.Replicas[:]); config.Epoch != lastEpoch && len(replicas) > 1 {
			lastEpoch = config.Epoch
			targets := drawOne(i.random, replicas[:1], replicas[:1], replicas[:1], replicas[:2], replicas[1:2])
			i.schedule(i.drawSkewedDuration(2*time.Second), func() {
				disturb(targets)
				for range burstCount {
					i.Send(replicas[0], i.NewPut(i.FindAccount(shard, maxShardAccountCount+1), "burst", ""))
				}
			})
		}
		i.schedule(pollInterval/10, poll)
	}
	poll()
}

// disturbFetchSources disturbs the processes that a recovery has chosen to fetch from, before they reply.
func (i *injector) disturbFetchSources() {
	disturb := drawOne(i.random, i.drawBriefFault(), i.crash, i.pause)
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if source := frame.To; frame.Type == wire.FrameFetch && i.drawChance(0.7) {
			i.schedule(0, func() { disturb([]*Process{source}) })
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(0, maxHangTime) }
	i.repairs = append(i.repairs, rule.Remove)
}

// drawBriefFault returns a fault that needs no operator.
func (i *injector) drawBriefFault() fault {
	faults := drawOne(i.random,
		[]fault{i.isolateBriefly}, []fault{i.isolateBriefly, i.pauseBriefly}, []fault{i.restartAtOnce},
		[]fault{i.isolateBriefly, i.pauseBriefly, i.restartAtOnce, i.stop})
	return func(targets []*Process) { drawOne(i.random, faults...)(targets) }
}

// endBriefly calls repair at about the time that a failover takes.
func (i *injector) endBriefly(repair func()) {
	i.repairs = append(i.repairs, repair)
	i.schedule(i.drawDuration(time.Second/2, 3*time.Second), repair)
}

func (i *injector) isolateBriefly(targets []*Process) {
	i.endBriefly(i.Isolate(listNodes(targets)...).Heal)
}

func (i *injector) pauseBriefly(targets []*Process) {
	for _, p := range targets {
		p.Pause()
		i.endBriefly(p.Resume)
	}
}

func (i *injector) restartAtOnce(targets []*Process) {
	for _, p := range targets {
		if p == p.Node.Process {
			p.Node.Restart()
		}
	}
}

// stopUnderFault stops some participants of a shard cleanly, just before or while others suffer a fault.
func (i *injector) stopUnderFault(targets []*Process) {
	participants := i.GetConfig(record.ShardID(i.random.IntN(i.Settings.ShardCount))).Participants()
	for _, p := range i.findProcesses(participants[:]) {
		if !slices.Contains(targets, p) && i.drawChance(0.5) {
			i.Coverage[PathStopUnderFault]++
			i.schedule(i.drawSkewedDuration(time.Second), p.Stop)
		}
	}
	i.schedule(i.drawSkewedDuration(time.Second), func() {
		drawOne(i.random, i.crash, i.crash, i.pause, i.partition, i.cutOffBucket)(targets)
	})
}

// endParticipants ends a shard's owner and one follower while the other lags, so that witnesses have the last writes.
// Each of those and the late follower then runs on, pauses, stops cleanly or crashes.
func (i *injector) endParticipants([]*Process) {
	shard := record.ShardID(i.random.IntN(i.Settings.ShardCount))
	owner, followers, witnesses := i.GetOwner(shard), i.GetFollowers(shard), i.GetWitnesses(shard)
	if len(followers) < 2 || len(witnesses) == 0 {
		return
	}
	slot := i.random.IntN(2)
	rule := i.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameAppend && frame.From == owner && frame.To == followers[slot] {
			return Hold
		}
		return Pass
	})
	// Frames that arrive after their sender's end would hide the lag.
	rule.drawHoldTime = func() time.Duration { return maxLateTime }
	end, runOn := drawOne(i.random, i.restartAtOnce, i.restartAtOnce, i.crash), func([]*Process) {}
	i.repairs = append(i.repairs, rule.Remove, owner.ResetConnections)
	i.schedule(i.drawDuration(0, 2*flushInterval), func() {
		end([]*Process{owner, followers[1-slot]})
		drawOne(i.random, end, end, i.stop, i.pauseBriefly, runOn)(followers[slot : slot+1])
		for _, p := range witnesses {
			drawOne(i.random, i.stop, i.stop, end, i.pauseBriefly, i.isolateBriefly, runOn, runOn)([]*Process{p})
		}
	})
}

// obscurePuts hides the outcome of PUTs of one kind of object from their senders, which then stall for longer than a
// failover takes.
func (i *injector) obscurePuts() {
	kind := drawOne(i.random, "manifest", "manifest", "table", "segment", "seal", "bound", "answers", "maps")
	remainingCount := 4
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method != MethodPut || remainingCount == 0 || classifyObject(request.Key, request.Data) != kind ||
			i.drawChance(0.5) {
			return Pass
		}
		remainingCount--
		i.Coverage[PathObscuredPut]++
		i.schedule(0, func() { drawOne(i.random, i.pause, i.pause, i.cutOffBucket)([]*Process{request.Process}) })
		return drawOne(i.random, LoseReply, LoseReply, ApplyLate, Hold)
	})
	rule.drawHoldTime = func() time.Duration { return i.drawDuration(0, maxFaultDuration) }
	i.repairs = append(i.repairs, rule.Remove)
}

// declareMajority pauses or cuts off most nodes, without the bucket, and asks the others to declare some of them dead.
func (i *injector) declareMajority([]*Process) {
	i.Coverage[PathDeclaredMajority]++
	participants := i.GetConfig(0).Participants()
	majority := i.findProcesses(participants[:2])
	for _, index := range i.random.Perm(len(i.Nodes)) {
		if p := i.Nodes[index].Process; 2*len(majority) <= len(i.Nodes) && !slices.Contains(majority, p) {
			majority = append(majority, p)
		}
	}
	rule := i.InterceptRequests(func(request *BucketRequest) Action {
		if slices.Contains(majority, request.Process) {
			return Drop
		}
		return Pass
	})
	repairs, isPaused := []func(){i.Isolate(listNodes(majority)...).Heal, rule.Remove}, i.drawChance(0.5)
	for index, p := range majority {
		if isPaused {
			p.Pause()
			i.scheduleRepair(p.Resume)
		}
		// With DeclareDeadAfter, the others need no request.
		if i.Settings.DeclareDeadAfter == 0 && (index < 2 || i.drawChance(0.5)) {
			i.DeclareDead(p, maxFaultDuration)
		}
	}
	duration := i.drawDuration(maxFaultDuration, 2*maxFaultDuration)
	for _, repair := range repairs {
		i.repairs = append(i.repairs, repair)
		i.schedule(duration, repair)
	}
}
