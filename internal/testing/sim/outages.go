package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

// The phases in this file require P5 while a fault lasts and no operator acts.

// settleTimeout lets the epochs that have just begun become durable.
const settleTimeout = 3 * time.Second

func (r *run) silence(path Path, targets ...*Process) {
	r.Coverage[path]++
	for _, p := range targets {
		p.CrashSilently()
	}
	r.silent = targets
}

// endSilence replaces the silent processes, after checking that the others need no help.
func (r *run) endSilence() {
	if len(r.silent) > 0 && len(r.Nodes)-len(r.silent) >= 3 {
		r.RequireReady()
	}
	r.replaceSilent()
}

func (r *run) replaceSilent() {
	for _, p := range r.silent {
		r.replace(p)
	}
	r.silent = nil
}

// isSettled reports whether every shard depends only on processes that serve, and that no
// operator's request in flight can take away.
func (r *run) isSettled() bool {
	return r.GetStatus().MapVersion == r.GetMap().Version &&
		!slices.ContainsFunc(r.GetMap().Shards, func(shard clustermap.Shard) bool {
			participants := shard.Current().Participants()
			return shard.DurableEpoch != shard.Current().Epoch ||
				slices.ContainsFunc(r.findProcesses(participants[:]), (*Process).isUnreliable)
		})
}

func (r *run) areAllNodesSettled() bool {
	return r.isSettled() && !slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Process.isUnreliable() })
}

func (p *Process) isUnreliable() bool { return !p.isServing() || p.isTargeted() }

// drawDistinctTargets returns 1 to maxCount processes, usually starting with an owner.
func (r *run) drawDistinctTargets(maxCount int) (targets []*Process) {
	candidates := append(r.GetFollowers(0), drawOne(r.random, r.Nodes...).Process)
	candidates = []*Process{
		drawOne(r.random, r.GetOwner(0), r.GetOwner(0), r.GetController()), drawOne(r.random, candidates...),
	}
	for _, p := range append(candidates, r.drawTargets()...) {
		if len(targets) < max(maxCount, 1) && !slices.Contains(targets, p) {
			targets = append(targets, p)
		}
	}
	return targets
}

// maybeSilenceNodes kills nodes silently, sometimes while a surviving follower lags. Only the shards
// that the guarantees name may wait.
func (r *run) maybeSilenceNodes() {
	if !r.drawPhase(0.4) {
		return
	}
	r.RunFor(r.drawDuration(0, time.Second))
	reliableCount := len(slices.DeleteFunc(slices.Clone(r.processes), (*Process).isUnreliable))
	targets := r.drawDistinctTargets(min(drawOne(r.random, 1, 2, 2, 2, 3, 5), reliableCount-2))
	if r.drawChance(0.5) {
		r.delaySurvivors(targets)
	}
	if !r.isSettled() {
		return
	}
	r.silence([]Path{PathSilentNode, PathSilentPair, PathSilentGroup}[min(len(targets), 3)-1], targets...)
	deadline := r.now + FailoverDeadline
	required := r.listRecoverableShards()
	r.requireWritable(required, deadline-r.now)
	if len(required) < r.Settings.ShardCount {
		r.replaceSilent()
		r.RequireWritable()
	}
	r.endSilence()
	r.RequireReady()
}

// listRecoverableShards runs until the map shows a silent process as down. Until then a planned move or
// a change of policy may have been decided before the silence, so its configuration counts too.
func (r *run) listRecoverableShards() []record.ShardID {
	shards, version := r.listShards(), uint64(0)
	r.RunUntil(FailoverDeadline/3, func() bool {
		current := r.GetMap()
		if current.Version == version {
			return false
		}
		if version != 0 && slices.ContainsFunc(r.silent,
			func(p *Process) bool { return current.GetState(p.Incarnation) != clustermap.Up }) {
			return true
		}
		version, shards = current.Version, slices.DeleteFunc(shards, func(shard record.ShardID) bool {
			return guarantee.ExplainWait(r.findProcesses(r.GetConfig(shard).Replicas[:]),
				r.GetWitnesses(shard), r.silent) != ""
		})
		return false
	})
	return shards
}

// delaySurvivors withholds the targets' entries from all other followers, for less than it takes to
// suspect anyone. The entries arrive later only if their sender still runs.
func (r *run) delaySurvivors(targets []*Process) {
	rule := r.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameAppend && slices.Contains(targets, frame.From) &&
			!slices.Contains(targets, frame.To) {
			return Hold
		}
		return Pass
	})
	r.RunFor(r.drawDuration(0, peer.SilenceTimeout/2))
	rule.Remove()
	r.After(0, func() {
		if !targets[len(targets)-1].isEnded {
			rule.Release()
		}
	})
}

// maybeIsolateMinority cuts nodes off from their peers but not from the bucket, so no shard may wait.
func (r *run) maybeIsolateMinority() {
	if !r.drawPhase(0.1) || !r.pollUntil(settleTimeout, r.isSettled) {
		return
	}
	r.Coverage[PathIsolatedMinority]++
	minority := listNodes(r.drawDistinctTargets((len(r.Nodes) - 1) / 2))
	partition := r.Partition(minority, drawOne(r.random, r.listOtherNodes(minority), r.Nodes))
	r.requireWritableUntilRepair(partition.Heal)
}

// maybeCutOffOwner demands P5 while one owner runs on with a fault that does not end.
func (r *run) maybeCutOffOwner() {
	if !r.drawPhase(0.15) || !r.pollUntil(settleTimeout, r.isSettled) {
		return
	}
	r.Coverage[PathCutOffOwner]++
	owner := r.GetOwner(0)
	side := []*Node{owner.Node}
	others := drawOne(r.random, r.listOtherNodes(side), listNodes(r.GetFollowers(0)), []*Node{r.GetController().Node})
	var repair func()
	switch r.random.IntN(7) {
	case 0:
		owner.Pause()
		repair = owner.Resume
	case 1:
		repair = r.PartitionOneWay(side, others).Heal
	case 2:
		repair = r.PartitionOneWay(others, side).Heal
	case 3:
		r.tracef("%v loses the bucket", owner)
		repair = r.InterceptRequests(func(request *BucketRequest) Action {
			if request.Process == owner {
				return Drop
			}
			return Pass
		}).Remove
	case 4:
		repair = r.Throttle(side, others, drawOne(r.random, 300, 1000, 5000))
	default:
		repair = r.Partition(side, others).Heal
	}
	r.requireWritableUntilRepair(repair)
}

// requireWritableUntilRepair probes twice, because a faulty owner may accept writes at first, and
// the cluster must not fail again later.
func (r *run) requireWritableUntilRepair(repair func()) {
	for range 2 {
		r.RunFor(r.drawDuration(0, logstream.FlushDeadline))
		r.RequireWritable()
	}
	repair()
	r.RequireWritable()
	r.RequireReady()
}
