package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// maxTaskStall is the longest that a starved thread delays the result of a task.
const maxTaskStall = 5 * time.Second

// divergeLog leaves one replica with uncommitted entries, which an epoch that it misses replaces. That replica
// then follows again, or becomes the owner.
func (s faultSequence) divergeLog() {
	defer s.freezeMap()()
	owner, epoch := s.GetOwner(0), s.GetConfig(0).Epoch
	stale := owner
	// Under the quorum policy, a follower's entries are committed.
	if s.GetConfig(0).IsInSync() && s.drawChance(0.7) {
		stale = cmp.Or(s.byIncarnation[s.GetMap().GetSuccessor(0)], s.GetFollowers(0)[0])
	}
	repair := s.dropFrames(func(frame *Frame) bool {
		isEntry := frame.Type == wire.FrameAppend || frame.Type == wire.FrameHedge
		return frame.Type == wire.FrameMap && frame.To == stale || frame.Type >= wire.FrameAppend && frame.Shard == 0 &&
			(frame.Epoch == epoch && isEntry && frame.To != stale ||
				frame.Epoch == epoch+1 && (frame.To == stale || frame.To == owner))
	})
	s.sendPuts(owner)
	s.RunFor(s.drawDuration(0, time.Second/4))
	others := s.drawOthers(owner, stale)
	s.publishParticipants(others[0], stale, others[1])
	s.RunFor(s.drawDuration(0, flushInterval))
	s.sendPuts(others[0])
	s.RunFor(s.drawDuration(0, 2*flushInterval))
	if stale != owner || s.drawChance(0.3) {
		s.publishParticipants(stale, others[0], others[1])
	}
	repair()
	s.Execute(s.NewQuery(record.Query{
		Kind: record.QueryExport, Account: []byte(s.getAccount()), Limit: record.MaxPageLimit,
	}))
}

// cutOffFetchSources separates a new owner from the replicas once they have answered. Only their memory has the last
// acknowledged write, so the epoch must not start before the repair.
func (s faultSequence) cutOffFetchSources() {
	replicas := s.getReplicas()
	others, isFetching := s.drawOthers(replicas...), false
	permitUpdates := s.freezeMap()
	permitFlushes := s.dropRequests(func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityFlush
	})
	permitFrames := s.dropFrames(func(frame *Frame) bool {
		isFetching = isFetching || frame.Type == wire.FrameFetch
		return frame.Type == wire.FrameFetch
	})
	s.Wait(s.Send(replicas[0], s.NewPut(s.getAccount(), "key", "unflushed")))
	s.publishParticipants(others[:3]...)
	s.RunUntil(sequenceTimeout, func() bool { return isFetching })
	partition := s.Partition([]*Node{others[0].Node}, []*Node{replicas[0].Node, replicas[1].Node, replicas[2].Node})
	s.RunFor(s.drawDuration(0, sequenceTimeout))
	partition.Heal()
	permitFrames()
	permitFlushes()
	permitUpdates()
	s.RequireWritable()
	s.Execute(s.NewGet(s.getAccount(), "key"))
}

// sendPuts sends p a burst of writes of new records.
func (s faultSequence) sendPuts(p *Process) {
	for index := range drawOne(s.random, 1, 10, 30) {
		s.Send(p, s.NewPut(s.getAccount(), fmt.Sprint(p, index), ""))
	}
}

// publishParticipants gives the first shard an epoch with three replicas, which up to three witnesses follow.
func (s faultSequence) publishParticipants(participants ...*Process) {
	config := clustermap.Config{IsActive: true}
	var incarnations []clustermap.Incarnation
	for _, p := range participants {
		incarnations = append(incarnations, p.Incarnation)
	}
	copy(config.Witnesses[:], incarnations[copy(config.Replicas[:], incarnations):])
	s.publishShardConfig(0, config)
}

// bypassStaleOwner has an unflushed entry inherited across an epoch whose owner reaches nobody. One follower then gets
// only the inherited entries, so the witnesses' base is in the first epoch. The holders of the later entries end, and
// the stale owner, with or without that base in its log, answers the recovery.
func (s faultSequence) bypassStaleOwner() {
	s.load.isPaused = true
	defer func() { s.load.isPaused = false }()
	permitUpdates := s.freezeMap()
	s.Execute(s.NewPut(s.getAccount(), "key", "flushed"))
	s.RunFor(2 * flushInterval)
	replicas, epoch, hasBase := s.getReplicas(), s.GetConfig(0).Epoch, s.drawChance(0.5)
	owner, follower, stale, others := replicas[0], replicas[1], replicas[2], s.drawOthers(replicas...)
	lagging, ended := stale, []*Process{owner, follower}
	if !hasBase {
		lagging, ended = others[0], append(ended, others[0])
	}
	permitFlushes := s.dropRequests(func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityFlush
	})
	permitFrames := s.dropFrames(func(frame *Frame) bool {
		switch isEntry := len(frame.Fragment.Entries) > 0; {
		case frame.Type < wire.FrameAppend || frame.Shard != 0:
			return false
		case frame.Epoch == epoch:
			return isEntry && !hasBase
		case frame.Epoch == epoch+1:
			return frame.Type == wire.FrameAppend || frame.From == owner && !hasBase
		default:
			return frame.Type == wire.FrameLogAnswer && frame.From == stale ||
				frame.To == lagging && isEntry && frame.Fragment.End().Epoch == frame.Epoch
		}
	})
	s.Send(owner, s.NewPut(s.getAccount(), "key", "inherited"))
	s.RunFor(flushInterval / 10)
	for _, participants := range [][]*Process{{stale, owner, follower}, {owner, follower, lagging, others[1]}} {
		s.publishParticipants(participants...)
		s.RunUntil(flushInterval, func() bool { return s.checker.shards[0].startedEpoch == s.GetConfig(0).Epoch })
	}
	for range 1 + s.random.IntN(8) {
		s.Send(owner, s.NewPut(s.getAccount(), "key", "hedged"))
		s.RunFor(flushInterval / 4)
	}
	for _, p := range ended {
		p.Node.Restart()
	}
	permitUpdates()
	permitFlushes()
	permitFrames()
	s.requireWritable([]record.ShardID{0}, coldStartDeadline)
}

// crashReplicasAfterHedge ends all replicas of the first shard just after a write has committed on its witnesses.
func (s faultSequence) crashReplicasAfterHedge() (replicas, witnesses []*Process) {
	defer s.freezeMap()()
	replicas, witnesses = s.getReplicas(), s.GetWitnesses(0)
	lagging := drawOne(s.random, replicas[1:]...)
	defer s.dropFrames(func(frame *Frame) bool { return frame.Type == wire.FrameAppend && frame.To == lagging })()
	s.RunFor(s.drawDuration(0, 2*flushInterval))
	s.Wait(s.Send(replicas[0], s.NewPut(s.getAccount(), "key", "hedged")))
	for _, p := range replicas {
		p.CrashSilently()
	}
	return replicas, witnesses
}

// abandonWitnesses leaves the last writes on the witnesses, with no recovery.
func (s faultSequence) abandonWitnesses() {
	s.crashReplicasAfterHedge()
	s.RunFor(sequenceTimeout)
}

// restartWithoutStoredAnswers leaves the witnesses only the network for their answers.
func (s faultSequence) restartWithoutStoredAnswers(replicas []*Process) (repair func()) {
	for _, p := range replicas {
		p.Node.Restart()
	}
	return s.dropRequests((*BucketRequest).isOwnAnswers)
}

// delayWitnesses requires that a recovery without replicas takes the answers that arrive in its first second.
func (s faultSequence) delayWitnesses() {
	replicas, witnesses := s.crashReplicasAfterHedge()
	defer s.restartWithoutStoredAnswers(replicas)()
	rule := s.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameLogAnswer && slices.Contains(witnesses, frame.From) {
			return Hold
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return s.drawDuration(peer.SilenceTimeout/2, peer.SilenceTimeout) }
	defer rule.Remove()
	history, epoch := s.checker.shards[0], s.GetConfig(0).Epoch
	s.RunUntil(sequenceTimeout, func() bool { return s.GetConfig(0).Epoch > epoch })
	deadline := s.now + peer.SilenceTimeout
	if s.RunUntil(sequenceTimeout, func() bool { return history.startedEpoch > epoch && s.now > deadline }) {
		s.checker.checkOffersTaken(history, history.getEpoch(history.listStartedEpochs(epoch + 1)[0]), deadline)
	}
}

// silenceWitnesses lets the witnesses answer only once a loss is reported, and its recovery's owner has ended.
func (s faultSequence) silenceWitnesses() {
	replicas, witnesses := s.crashReplicasAfterHedge()
	defer s.restartWithoutStoredAnswers(replicas)()
	defer s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameLogAnswer && slices.Contains(witnesses, frame.From)
	})()
	if s.RunUntil(sequenceTimeout, func() bool { return len(s.checker.shards[0].lossReports) > 0 }) {
		s.GetOwner(0).Node.Restart()
	}
}

// blockGapRead leaves a write only with a new owner, which has fetched it from witnesses that then end, and cannot read
// the older entries. It must flush that write all the same.
func (s faultSequence) blockGapRead() {
	replicas, witnesses, history := s.getReplicas(), s.GetWitnesses(0), s.checker.shards[0]
	survivor, pair, epoch := replicas[2], replicas[:2], s.GetConfig(0).Epoch
	permitUpdates := s.freezeMap()
	defer permitUpdates()
	defer s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && frame.From == pair[0] && frame.To == survivor
	})()
	defer s.dropRequests(func(request *BucketRequest) bool {
		_, isManifest := manifest.ParseObjectKey(request.Key)
		stream, _, isSlot := parseSlotKey(request.Key)
		return isManifest && request.Method == MethodPut ||
			isSlot && stream == pair[0].Incarnation && request.Process != pair[0]
	})()
	s.Wait(s.Send(pair[0], s.NewPut(s.getAccount(), "gap", "value")))
	s.RunFor(3 * flushInterval)
	defer s.dropRequests(func(request *BucketRequest) bool {
		return slices.Contains(pair, request.Process) && request.Priority == bucket.PriorityFlush
	})()
	write := s.Wait(s.Send(pair[0], s.NewPut(s.getAccount(), "key", "hedged")))
	for _, p := range pair {
		p.Crash()
	}
	permitUpdates()
	hasFetched := false
	defer s.InterceptFrames(func(frame *Frame) Action {
		hasFetched = hasFetched || write.IsOK() && frame.Type == wire.FrameFetchReply && frame.To == survivor &&
			frame.Shard == 0 && frame.Fragment.Previous.Index <= history.announcedDurable.Index &&
			len(frame.Fragment.Entries) > 0
		return Pass
	}).Remove()
	if !s.RunUntil(2*flushInterval, func() bool { return hasFetched }) {
		return
	}
	defer s.freezeMap()()
	s.RunFor(flushInterval / 4)
	for _, p := range witnesses {
		p.Crash()
	}
	s.RunFor(logstream.FlushDeadline)
	if s.GetConfig(0).Epoch == epoch+1 && !history.isStored(write.GetRevision()) {
		s.failf("P1", "%v has not flushed the entry %v, which it has fetched from witnesses",
			survivor, tracePosition(write.GetRevision()))
	}
}

// stallTasks delays the results of some tasks that only compute, for longer than a checkpoint takes. Meanwhile each
// conditional write races with another write of its record.
func (s faultSequence) stallTasks() {
	const interval = 200 * time.Millisecond
	s.tasks.stallRatio = drawOne(s.random, 0.05, 0.2)
	for index := range int(sequenceTimeout / interval) {
		header, key := record.WriteHeader{Account: []byte(s.getAccount())}, strconv.Itoa(index)
		s.Send(s.GetOwner(0), s.NewWrite(header, record.Operation{
			Collection: []byte(defaultCollection), Key: []byte(key), Value: []byte("first"), IfAbsent: true,
		}))
		s.RunFor(interval)
		s.Send(s.GetOwner(0), s.NewPut(s.getAccount(), key, "second"))
	}
	s.tasks.stallRatio = 0
	s.RunFor(maxTaskStall)
}

// drawTaskStall returns the delay of the result of a task. One that has waited since startedAt has none.
func (p *Process) drawTaskStall(startedAt time.Duration) time.Duration {
	if startedAt < p.cluster.now || !p.cluster.drawChance(p.cluster.tasks.stallRatio) {
		return 0
	}
	stall := p.cluster.drawDuration(0, maxTaskStall)
	p.disturbanceCount++
	p.cluster.After(stall, p.endDisturbance)
	return stall
}

// outdateActivation replaces an epoch whose owner has asked for its activation. The next owner is paused, so only that
// outdated request could activate its epoch.
func (s faultSequence) outdateActivation() {
	permitUpdates, others := s.freezeMap(), s.drawOthers(s.GetController())
	first, second, third := others[0].Incarnation, others[1].Incarnation, others[2].Incarnation
	s.publishShardConfig(0, clustermap.Config{Replicas: [3]clustermap.Incarnation{first, second, third}})
	s.RunFor(s.drawDuration(time.Second, 2*time.Second))
	permitFrames := s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameMap && frame.To == others[0]
	})
	permitReads := s.dropRequests(func(request *BucketRequest) bool {
		return request.Process == others[0] && isMapKey(request.Key)
	})
	others[1].Pause()
	s.publishShardConfig(0, clustermap.Config{Replicas: [3]clustermap.Incarnation{second, first, third}})
	permitUpdates()
	s.RunFor(s.drawDuration(time.Second, 3*time.Second))
	permitFrames()
	permitReads()
	others[1].Resume()
	s.RequireWritable()
}
