package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// Some rules matter only after several faults in a certain order, which independent draws almost never give. A fault
// sequence fixes that order, and draws the targets, the delays and the variant. The random faults then begin in the
// state that it has left. See journal/decisions/seeds-catch-mutations.md.

const (
	// sequenceStream selects the random numbers that choose a sequence, so that other seeds keep their traces.
	sequenceStream = 3
	sequenceRatio  = 0.25
	// sequenceTimeout ends a sequence whose next step the cluster does not take.
	sequenceTimeout = 10 * time.Second
)

// faultSequence is a run during a sequence. Its methods end their faults, but replace no process.
type faultSequence struct{ *run }

// listSequences returns those that the settings permit.
func (s faultSequence) listSequences() (sequences []func()) {
	addIf := func(isPermitted bool, permitted ...func()) {
		if isPermitted {
			sequences = append(sequences, permitted...)
		}
	}
	settings, nodeCount := &s.Settings, len(s.Nodes)
	isV4 := settings.ClusterVersion < clusterversion.V5
	addIf(nodeCount == 3, s.outlastRequests)
	addIf(nodeCount >= 4 && !isV4, s.divergeLog, s.showDivergentMap)
	addIf(nodeCount >= 4 && s.checker.hasLeases(), s.flapMember, s.flapMember, s.loseDrainedVoter)
	addIf(nodeCount >= 5 && s.checker.hasLeases(), s.resumeDeclaredMajority, s.loseReplyToCleanSeal)
	addIf(nodeCount >= 5 && isV4, s.showUnadoptableEviction)
	addIf(nodeCount >= 6 && !isV4, func() { s.outdatePreview(s.drawChance(0.5)) })
	addIf(nodeCount >= 6 && settings.OutlivesDeclarations, s.readFromDeclaredPair)
	// Only a short message has inherited entries and no later one.
	addIf(nodeCount >= 5 && !isV4 && settings.Limits.TransferBytes <= 1000, s.bypassStaleOwner)
	addIf(nodeCount >= 6 && settings.InSyncRatio == 1, s.abandonWitnesses, s.delayWitnesses, s.silenceWitnesses,
		s.blockGapRead)
	addIf(settings.Limits.WorkerCount > 0 && settings.Storage.CheckpointAge < maxTaskStall, s.stallTasks)
	return sequences
}

// maybeRunFaultSequence reports whether the seed has one.
func (r *run) maybeRunFaultSequence() bool {
	random, sequences := rand.New(rand.NewPCG(r.Settings.Seed, sequenceStream)), faultSequence{r}.listSequences()
	if len(sequences) == 0 || random.Float64() >= sequenceRatio {
		return false
	}
	if r.RequireReady() && r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		r.Coverage[PathFaultSequence]++
		r.tracef("a fault sequence begins")
		drawOne(random, sequences...)()
		r.tracef("the fault sequence ends")
	}
	return true
}

// dropRequests fails the bucket requests that isAffected selects.
func (s faultSequence) dropRequests(isAffected func(*BucketRequest) bool) (repair func()) {
	return s.InterceptRequests(func(request *BucketRequest) Action {
		if isAffected(request) {
			return Drop
		}
		return Pass
	}).Remove
}

// dropFrames loses the frames that isAffected selects. As with TCP, their connections break in the end.
func (s faultSequence) dropFrames(isAffected func(*Frame) bool) (repair func()) {
	var receivers []*Process
	rule := s.InterceptFrames(func(frame *Frame) Action {
		if !isAffected(frame) {
			return Pass
		}
		if !slices.Contains(receivers, frame.To) {
			receivers = append(receivers, frame.To)
		}
		return Drop
	})
	return func() {
		rule.Remove()
		for _, p := range receivers {
			p.ResetConnections()
		}
		receivers = nil
	}
}

// freezeMap fails all updates of the map, and waits for those in flight.
func (s faultSequence) freezeMap() (repair func()) {
	repair = s.dropRequests(func(request *BucketRequest) bool {
		return request.Method == MethodPut && isMapKey(request.Key)
	})
	s.RunFor(s.Settings.BucketLatency)
	return repair
}

// drawOthers returns the newest process of each node in a random order, without excluded.
func (s faultSequence) drawOthers(excluded ...*Process) (others []*Process) {
	for _, index := range s.random.Perm(len(s.Nodes)) {
		if p := s.Nodes[index].Process; !slices.Contains(excluded, p) {
			others = append(others, p)
		}
	}
	return others
}

// drawMajority returns the smallest majority that has included.
func (s faultSequence) drawMajority(included ...*Process) []*Process {
	return slices.Concat(included, s.drawOthers(included...))[:max(len(s.Nodes)/2+1, len(included))]
}

// waitForState reports whether the map gives state to all of processes within sequenceTimeout.
func (s faultSequence) waitForState(state clustermap.MemberState, processes ...*Process) bool {
	return s.RunUntil(sequenceTimeout, func() bool {
		return !slices.ContainsFunc(processes, func(p *Process) bool {
			return s.GetMap().GetState(p.Incarnation) != state
		})
	})
}

func (s faultSequence) getReplicas() []*Process { return s.findProcesses(s.GetConfig(0).Replicas[:]) }

// getAccount returns one of the first shard that the workload does not use.
func (s faultSequence) getAccount() string { return s.FindAccount(0, maxShardAccountCount+1) }
