package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// mapReadDeadline is when a process that has lost a peer, and has a working bucket, must have read the map.
const mapReadDeadline = 5 * time.Second

// flapMember takes a process down, up and down again, while only the controller gets the maps. The others then take
// declarations of its death, and one of them may become the controller.
func (s faultSequence) flapMember() {
	controller := s.GetController()
	others := s.drawOthers(controller)
	p, observers := others[0], others[1:]
	defer p.Resume()
	if p.Pause(); !s.waitForState(clustermap.Down, p) {
		return
	}
	s.RunFor(s.drawDuration(2*time.Second, 2*leaseDuration))
	defer s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameMap && frame.To != p && (frame.From == controller || frame.From == p)
	})()
	permitReads := s.dropRequests(func(request *BucketRequest) bool {
		return isMapKey(request.Key) && slices.Contains(observers, request.Process)
	})
	defer permitReads()
	if p.Resume(); !s.waitForState(clustermap.Up, p) {
		return
	}
	if p.Pause(); !s.waitForState(clustermap.Down, p) {
		return
	}
	declare := s.DeclareDead
	if s.drawChance(0.6) {
		// The others then find the last map in the root. A refused PUT would show them the one that they lack.
		s.RunFor(2 * s.Settings.BucketLatency)
		controller.Crash()
		permitUpdates := s.freezeMap()
		permitReads()
		s.RunUntil(leaseDuration, func() bool { return observers[0].Core.GetMap().Version == s.GetMap().Version })
		permitUpdates()
		declare = s.ForceDead
	}
	declare(p, leaseDuration)
	s.RunFor(leaseDuration)
}

func configureDeclarations(s *Settings, random *rand.Rand) {
	configureSpareNodes(s, random)
	s.DeclareDeadAfter = settings.MinDeclareDeadAfter
}

// isolateOwnerFromPeers outlasts DeclareDeadAfter. The checker requires that a process which still reaches the bucket
// is not declared dead.
func (s faultSequence) isolateOwnerFromPeers() {
	isolated := s.getReplicas()[:1+s.random.IntN(2)]
	defer s.Isolate(listNodes(isolated)...).Heal()
	s.RunFor(3 * s.Settings.DeclareDeadAfter)
}

// loseDrainedVoter cuts off a majority with a drained process, which no shard needs.
func (s faultSequence) loseDrainedVoter() {
	p := s.drawOthers()[0]
	s.Drain(p.Node)
	if !s.pollUntil(2*sequenceTimeout, func() bool { return !s.GetMap().IsReferenced(p.Incarnation) }) {
		return
	}
	majority := s.drawMajority(p)
	defer s.Isolate(listNodes(majority)...).Heal()
	defer s.dropRequests(func(request *BucketRequest) bool { return slices.Contains(majority, request.Process) })()
	s.waitForState(clustermap.Down, majority...)
	s.RunFor(s.drawDuration(time.Second, sequenceTimeout))
}

// resumeDeclaredMajority suspends a majority until false statements have made it dead. It then reaches a slow bucket.
func (s faultSequence) resumeDeclaredMajority() {
	majority := s.drawMajority(s.getReplicas()...)
	defer s.Isolate(listNodes(majority)...).Heal()
	for _, p := range majority {
		p.Pause()
		s.ForceDead(p, sequenceTimeout)
	}
	isDead := s.waitForState(clustermap.Down, majority...) && s.waitForState(clustermap.Dead, majority...)
	defer s.slowRequests(s.drawDuration(0, time.Second),
		func(request *BucketRequest) bool { return slices.Contains(majority, request.Process) }).Remove()
	for _, p := range majority {
		p.Resume()
	}
	if isDead {
		s.requireNoResult(majority[0], "it was declared dead during a pause, and reaches the bucket")
	}
}

// loseReplyToCleanSeal cuts off a majority, of which one process stops and never learns that its seal is stored. The
// others may then be declared dead.
func (s faultSequence) loseReplyToCleanSeal() {
	majority := s.drawMajority(s.GetOwner(0))
	stopping, others := majority[len(majority)-1], majority[:len(majority)-1]
	seal := s.applyToRequests(HoldReply,
		func(request *BucketRequest) bool { return request.Process == stopping && isSealPut(request) })
	defer seal.Release()
	defer seal.Remove()
	defer s.Isolate(listNodes(majority)...).Heal()
	defer s.dropRequests(func(request *BucketRequest) bool {
		return slices.Contains(majority, request.Process) && request.Priority != bucket.PriorityFlush &&
			(request.Process != stopping || !request.isOwnAnswers())
	})()
	stopping.Stop()
	if !s.RunUntil(4*sequenceTimeout, func() bool { return s.checker.getStream(stopping.Incarnation).isClean }) {
		return
	}
	for _, p := range others {
		s.DeclareDead(p, sequenceTimeout)
	}
	if s.waitForState(clustermap.Dead, others...) {
		s.requireNoResult(others[0], "it was declared dead after a voter of its majority had sealed its stream")
	}
}

// showUnadoptableEviction lets a majority of cluster version 4 read the map that shows it as down, but not the copies
// that an adoption needs.
func (s faultSequence) showUnadoptableEviction() {
	majority := s.drawMajority(s.getReplicas()...)
	defer s.Isolate(listNodes(majority)...).Heal()
	defer s.dropRequests(func(request *BucketRequest) bool {
		return slices.Contains(majority, request.Process) &&
			(request.Method == MethodPut && isMapKey(request.Key) ||
				strings.HasPrefix(request.Key, clustermap.NumberedKeyPrefix))
	})()
	if !s.waitForState(clustermap.Down, majority[0]) {
		return
	}
	// From cluster version 5 on, the root alone does not show the newest map.
	if s.RunFor(mapReadDeadline); s.GetMap().ClusterVersion < clusterversion.V5 {
		s.requireNoResult(majority[0], "the map that it reads shows it as down")
	}
}

// showDivergentMap replaces the root by a later map of another lineage, in which the first shard's owner is down.
func (s faultSequence) showDivergentMap() {
	defer s.freezeMap()()
	// A process with an earlier map could take the divergent one for a descendant.
	if !s.pollUntil(sequenceTimeout, func() bool {
		return !slices.ContainsFunc(s.processes, func(p *Process) bool {
			return p.Core.GetMap().Version != s.GetMap().Version
		})
	}) {
		return
	}
	divergent, owner := s.GetMap().Clone(), s.GetOwner(0)
	divergent.Version += 1 + s.random.Uint64N(100)
	divergent.FindMember(owner.Incarnation).State = clustermap.Down
	divergent.Shards[0].Configs = slices.Clone(divergent.Shards[0].Configs)
	replicas := &divergent.Shards[0].Current().Replicas
	replicas[0], replicas[1] = replicas[1], replicas[0]
	s.SetObject(clustermap.Key, clustermap.Encode(divergent))
	defer s.RestoreObjects()
	follower := drawOne(s.random, s.GetFollowers(0)...)
	follower.Pause()
	defer follower.Resume()
	s.RunFor(mapReadDeadline)
	s.requireNoResult(owner, "a map of another lineage shows it as down")
}

// requireNoResult sends reads of the first shard to p for a second.
func (s faultSequence) requireNoResult(p *Process, reason string) {
	const readCount = 20
	var calls []*Call
	for range readCount {
		calls = append(calls, s.Send(p, s.NewGet(s.getAccount(), "key")))
		s.RunFor(time.Second / readCount)
	}
	if slices.ContainsFunc(calls, func(call *Call) bool {
		return call.IsDone && isResult(&wire.Reply{Failure: call.Failure})
	}) {
		s.failf("P2", "%v gave a result, although %s", p, reason)
	}
}

// outlastRequests keeps the map unchanged for longer than an operator's request lasts.
func (s faultSequence) outlastRequests() {
	defer s.freezeMap()()
	p := s.drawOthers()[0]
	p.Pause()
	defer p.Resume()
	s.RunFor(s.drawDuration(0, leaseDuration))
	drawOne(s.random, s.DeclareDead, s.ForceDead)(p, time.Second)
	s.RunFor(adminDeadline + 2*time.Second)
}

// readFromDeclaredPair lets an owner and a follower that are falsely declared dead answer a read after the next epoch
// has started. They do not reach the bucket, where they would meet their seals.
func (s faultSequence) readFromDeclaredPair() {
	pair := s.getReplicas()[:2]
	defer s.dropRequests(func(request *BucketRequest) bool { return slices.Contains(pair, request.Process) })()
	defer s.Isolate(pair[0].Node, pair[1].Node).Heal()
	for _, p := range pair {
		s.DeclareDead(p, FailoverDeadline)
	}
	if s.waitForState(clustermap.Dead, pair...) {
		s.Execute(s.NewPut(s.getAccount(), "later", "value"))
		s.Wait(s.Send(pair[0], s.NewGet(s.getAccount(), "later")))
	}
	for _, p := range pair {
		p.CrashSilently()
	}
}
