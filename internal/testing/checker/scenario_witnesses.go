package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// stepDuration is enough for a hedge, and keeps four steps within the suspicion timeout.
	stepDuration = 200 * time.Millisecond
	// targetTimeout bounds a request that a waiting shard or a stale owner must not answer.
	targetTimeout    = 2 * time.Second
	targetCollection = "qshard.target"
)

// role is a node's part in the shard under test.
type role int

const (
	roleOwner role = iota
	// rolePartner is the follower that fails with the owner, and roleSurvivor is the other one.
	rolePartner
	roleSurvivor
	roleWitness1
	roleWitness2
	roleWitness3
	roleCount
)

// target is one record of one shard. The other workloads reach a shard at random times, but a
// sequence of faults needs a request in each of its steps.
type target struct {
	*harness
	name, account     string
	shard, trialIndex int
	nodes             [roleCount]int
	// owner reaches the first owner without a proxy.
	owner *workload.DirectClient
	// acknowledged is the revision of the last acknowledged write.
	acknowledged record.Position
}

// chooseTarget returns a random shard on which the controller has none of excludedRoles, or nil after an abort.
func (h *harness) chooseTarget(name string, excludedRoles []role) *target {
	for h.IsRunning() {
		shard, replicas := h.chooseShard()
		t := &target{harness: h, name: name, shard: shard.Shard}
		if copy(t.nodes[:], append(replicas, h.FindNodes(shard.Witnesses...)...)) < len(t.nodes) {
			h.AbortOnError("choose a shard with three witnesses",
				fmt.Errorf("the ready cluster has the shard %+v", shard))
		} else if !slices.Contains(h.GetNodeIDs(t.selectNodes(excludedRoles...)), h.GetStatus().Controller) {
			return t
		}
	}
	return nil
}

// repeatOnTargets gives each trial a new record.
func (h *harness) repeatOnTargets(excludedRoles []role, run func(*target)) {
	h.repeatTrials(func(name string, index int) {
		t := h.chooseTarget(name, excludedRoles)
		if t == nil {
			return
		}
		h.LogEvent("shard %d has the owner, partner, survivor and witnesses %v", t.shard, h.GetNodeIDs(t.nodes[:]))
		t.trialIndex = index
		t.account = workload.FindAccount(fmt.Sprintf("target-%d-", index), t.shard, h.config.ShardCount)
		t.owner = workload.NewDirectClient(h.Processes.Nodes[t.nodes[roleOwner]].Address, h.GetClientOptions())
		defer t.owner.Close()
		run(t)
	})
}

func (t *target) selectNodes(roles ...role) (nodes []int) {
	for _, selected := range roles {
		nodes = append(nodes, t.nodes[selected])
	}
	return nodes
}

// checkWrite reports whether a write is acknowledged within timeout. Its revision must be the highest.
func (t *target) checkWrite(store workload.BasicStore, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context, timeout)
	defer cancel()
	revision, err := store.Write(ctx, client.Write{
		Account: t.account, ID: client.NewRequestID(),
		Operations: []client.Operation{{Collection: targetCollection, Key: "target"}},
	})
	if err != nil {
		return false
	}
	if position := workload.ParseRevision(revision); position.IsAfter(t.acknowledged) {
		t.acknowledged = position
	} else {
		t.AddViolation(verdict.Safety, "%s: shard %d acknowledged revision %v after revision %v",
			t.name, t.shard, position, t.acknowledged)
	}
	return true
}

// checkRead reports whether a read is answered within timeout. It must see the last acknowledged write.
func (t *target) checkRead(store workload.BasicStore, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context, timeout)
	defer cancel()
	page, err := store.List(ctx, t.account, targetCollection, client.ListOptions{Limit: 1})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return false
	}
	var position record.Position
	if len(page.Records) > 0 {
		position = workload.ParseRevision(page.Records[0].Revision)
	}
	if t.acknowledged.IsAfter(position) {
		t.AddViolation(verdict.Safety, "%s: shard %d returned revision %v after it acknowledged revision %v",
			t.name, t.shard, position, t.acknowledged)
	}
	return true
}

// resolveWithoutLoss ends every fault, and requires that the record is readable and current.
func (t *target) resolveWithoutLoss(trial *deathTrial) {
	trial.resolve(0, func() {
		t.SignalNodes(syscall.SIGCONT, t.selectNodes(roleOwner, rolePartner)...)
		t.HealLinksAndBucket()
	})
	t.requireRead()
}

func (t *target) requireRead() {
	if !t.checkRead(t.Client, testcluster.RecoveryTimeout) {
		t.AbortOnError("read the target record",
			fmt.Errorf("shard %d gave no answer within %v", t.shard, testcluster.RecoveryTimeout))
	}
}

// linkStep names the nodes to which the owner's bytes are held, and those whose bytes to the owner are.
type linkStep struct {
	outbound, inbound []role
	// endsAtAcknowledgement shortens the step, so that other requests are unlikely to fall within it.
	endsAtAcknowledgement bool
	// copiesHedges keeps the hedges that the owner sends during the step, and replaysHedges delivers
	// them again at the end of the step.
	copiesHedges, replaysHedges bool
}

func cutBothWays(roles ...role) linkStep { return linkStep{outbound: roles, inbound: roles} }

// hedgeSequence cuts the owner's links in steps, with a write in each, and then silences the owner
// and the partner. The survivor lacks the last write. The shard must recover with every acknowledged one.
type hedgeSequence struct {
	// nonControllers are the roles that the controller must not have.
	nonControllers []role
	// prepare, unless nil, runs before the steps.
	prepare func(*target)
	steps   []linkStep
	// pausedWitnesses fall silent with the pair, and resume once a new epoch has replaced them.
	pausedWitnesses []role
}

var (
	hedgeOnThree = hedgeSequence{steps: []linkStep{cutBothWays(roleSurvivor)}}
	hedgeOnTwo   = hedgeSequence{steps: []linkStep{cutBothWays(roleSurvivor, roleWitness1)}}
	hedgeOnOne   = hedgeSequence{
		steps: []linkStep{cutBothWays(roleSurvivor, roleWitness1, roleWitness2)}, pausedWitnesses: []role{roleWitness3},
	}
	hedgeOnNone = hedgeSequence{
		steps: []linkStep{cutBothWays(roleSurvivor, roleWitness1, roleWitness2, roleWitness3)},
	}
	replacedWitness = hedgeSequence{steps: hedgeOnTwo.steps, pausedWitnesses: []role{roleWitness3}}

	lateHedgeReply = hedgeSequence{pausedWitnesses: []role{roleWitness3}, steps: []linkStep{
		// The first witness's replies are held.
		{outbound: []role{roleSurvivor}, inbound: []role{roleWitness1}},
		// They arrive when only the third witness holds the later writes.
		hedgeOnOne.steps[0],
		{outbound: hedgeOnOne.steps[0].outbound},
	}}
	lateFollowerReply = hedgeSequence{steps: []linkStep{
		{inbound: []role{roleSurvivor}},
		{outbound: []role{roleSurvivor}, inbound: []role{roleSurvivor}, endsAtAcknowledgement: true},
		// The survivor confirms only the first write, so the witnesses must keep the second.
		{outbound: []role{roleSurvivor}, inbound: []role{roleWitness1, roleWitness2, roleWitness3}},
	}}
	lateHedge = hedgeSequence{steps: []linkStep{
		{outbound: []role{roleSurvivor}, copiesHedges: true},
		// The survivor catches up, and the owner sends the base that empties the witnesses' runs.
		{copiesHedges: true},
		{outbound: []role{roleSurvivor}, replaysHedges: true},
	}}
	hedgeInNextEpoch = hedgeSequence{
		// The owner will lack the bucket, so it can neither be the controller nor succeed it.
		nonControllers: []role{roleOwner, roleWitness3},
		prepare:        (*target).hedgeAndChangeEpoch, steps: hedgeOnThree.steps, pausedWitnesses: []role{roleWitness3},
	}
)

func (s hedgeSequence) run(h *harness) {
	h.repeatOnTargets(s.nonControllers, func(t *target) {
		failedNodes := t.selectNodes(append([]role{roleOwner, rolePartner}, s.pausedWitnesses...)...)
		if s.prepare != nil {
			s.prepare(t)
		}
		var acknowledgements []bool
		trial := h.beginDeathTrial(t.name, failedNodes, func() time.Time {
			for _, step := range s.steps {
				acknowledgements = append(acknowledgements, t.runStep(step))
			}
			return h.SignalNodes(syscall.SIGSTOP, failedNodes...)
		})
		trial.checkTakeover(takeoverDeadline)
		h.SignalNodes(syscall.SIGCONT, t.selectNodes(s.pausedWitnesses...)...)
		isReadable := t.checkRead(h.Client, targetTimeout)
		h.AddMeasurement(t.name+": target", "writes acknowledged in each step: %v; readable without the pair: %v",
			acknowledgements, isReadable)
		t.resolveWithoutLoss(trial)
	})
}

// runStep reports whether the owner acknowledges a write during step.
func (t *target) runStep(step linkStep) bool {
	owner, outbound, inbound := t.nodes[roleOwner], t.selectNodes(step.outbound...), t.selectNodes(step.inbound...)
	description := fmt.Sprint(t.Processes.Nodes[owner].ID, " to ", t.GetNodeIDs(outbound), " and from ",
		t.GetNodeIDs(inbound))
	if step.copiesHedges {
		t.Frames.SetRule(func(from, _ int, frameType wire.FrameType) partition.FrameAction {
			if from == owner && frameType == wire.FrameHedge {
				return partition.Copy
			}
			return partition.Forward
		})
		defer t.Frames.SetRule(nil)
	}
	start := t.CutLinks(description, func(from, to int) bool {
		return from == owner && slices.Contains(outbound, to) || to == owner && slices.Contains(inbound, from)
	})
	isAcknowledged := t.checkWrite(t.owner, stepDuration)
	if !step.endsAtAcknowledgement {
		t.SleepUntil(start.Add(stepDuration))
	}
	if step.replaysHedges {
		t.AddMeasurement(t.name+": replayed hedges", "%d", t.Frames.Replay())
	}
	return isAcknowledged
}

// hedgeAndChangeEpoch leaves a run on the witnesses, and has a paused witness replaced. The owner
// cannot flush, so the new epoch supersedes nothing and the other witnesses keep the run's end.
func (t *target) hedgeAndChangeEpoch() {
	t.runStep(cutBothWays(roleSurvivor))
	t.runStep(linkStep{})
	epoch := t.GetShards()[t.shard].Epoch
	t.CutOffBucket(t.nodes[roleOwner])
	t.SignalNodes(syscall.SIGSTOP, t.nodes[roleWitness3])
	t.WaitUntil("replace a witness", func(ctx context.Context) error {
		shards, err := t.Client.GetShards(ctx)
		if err == nil && shards[t.shard].Epoch == epoch {
			return fmt.Errorf("the shard is still %+v", shards[t.shard])
		}
		return err
	})
}

func runStalePair(h *harness) { h.runStalePairTrials(func([]int) {}) }

// runStalePairWithoutMap drops the map that a witness sends before its other frames, and which
// would make the owner step down before it reads any reply to a hedge.
func runStalePairWithoutMap(h *harness) {
	h.runStalePairTrials(func(pair []int) {
		h.LogEvent("drop maps to %v", h.GetNodeIDs(pair))
		h.Frames.SetRule(func(_, to int, frameType wire.FrameType) partition.FrameAction {
			if slices.Contains(pair, to) && frameType == wire.FrameMap {
				return partition.Drop
			}
			return partition.Forward
		})
	})
}

// runStalePairTrials keeps the new map from the pair by cutting off the bucket too. It calls addFault
// just before each isolation.
func (h *harness) runStalePairTrials(addFault func(pair []int)) {
	// A stale owner's reads would wait behind any write that it cannot commit, and so prove nothing.
	h.traffic.recorder.SetDirectSuspended(true)
	h.repeatOnTargets(nil, func(t *target) {
		pair, witnesses := t.selectNodes(roleOwner, rolePartner), t.selectNodes(roleWitness1, roleWitness2,
			roleWitness3)
		isIsolated := partition.Isolate(pair...)
		trial := h.beginDeathTrial(t.name, pair, func() time.Time {
			addFault(pair)
			h.CutOffBucket(pair...)
			return h.CutLinks(fmt.Sprint("isolate ", h.GetNodeIDs(pair)), isIsolated)
		})
		trial.checkTakeover(takeoverDeadline)
		isReplaced := t.checkWrite(h.Client, targetTimeout)
		isRead := t.checkRead(t.owner, targetTimeout)

		// The write waits at the owner when the path opens.
		var isWritten bool
		var write sync.WaitGroup
		write.Go(func() { isWritten = t.checkWrite(t.owner, targetTimeout) })
		h.Sleep(stepDuration)
		h.CutLinks(fmt.Sprint("isolate ", h.GetNodeIDs(pair), " from all but ", h.GetNodeIDs(witnesses)),
			func(from, to int) bool {
				return isIsolated(from, to) && !slices.Contains(witnesses, from) && !slices.Contains(witnesses, to)
			})
		write.Wait()
		isRead = t.checkRead(t.owner, targetTimeout) || isRead
		h.AddMeasurement(t.name+": target",
			"a new owner took a write: %v; the old one answered a read: %v, a write: %v",
			isReplaced, isRead, isWritten)
		t.resolveWithoutLoss(trial)
	})
}
