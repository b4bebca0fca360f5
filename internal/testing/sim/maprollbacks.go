package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maybeRollBackMap waits for a flush in a new epoch, and undoes all changes to the objects of the map since before
// that epoch. Running nodes must notice that. No start may succeed, given the streams or the nodes' records.
func (r *run) maybeRollBackMap() {
	if !r.drawPhase(0.05) || r.GetMap().ClusterVersion < clusterversion.V5 ||
		!r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.Coverage[PathRolledBackMap]++
	before := r.SnapshotBucket()
	if len(r.Nodes) > 3 && r.drawChance(0.25) {
		r.rollBackUnderSurvivor(before)
	} else if r.beginFlushedEpoch(); r.drawChance(0.6) {
		r.killAllNodesAfterFlush()
		r.requireRefusedRollback(before)
		r.startAllNodes()
	} else if r.RequireReady() && r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		r.rollBack(r.ListKeys(clustermap.Key), before)
		r.requireNoticedRollback(damageDeadline)
	}
	r.load.isPaused = false
	r.restoreAndRequireService()
}

// rollBackUnderSurvivor leaves only a paused process that has missed the undone maps. The checkers reject its commit.
func (r *run) rollBackUnderSurvivor(before map[string][]byte) {
	survivor := r.GetOwner(0)
	survivor.Pause()
	partition := r.Isolate(survivor.Node)
	r.rollBackUnderPausedSurvivor(survivor, before)
	r.RestoreObjects()
	partition.Heal()
	for _, n := range r.listOtherNodes([]*Node{survivor.Node}) {
		n.Restart()
	}
}

func (r *run) rollBackUnderPausedSurvivor(survivor *Process, before map[string][]byte) {
	r.waitForFlushedEpoch(r.GetConfig(0).Epoch)
	r.waitForLastFlush()
	for _, n := range r.listOtherNodes([]*Node{survivor.Node}) {
		n.Process.Crash()
	}
	r.RunFor(maxLateTime)
	r.rollBack(r.ListKeys(clustermap.Key), before)
	survivor.Resume()
	r.RunFor(FailoverDeadline)
	if read := r.Wait(r.Send(survivor, r.NewGet(r.FindAccount(0, 0), "key"))); read.Failure != nil &&
		!strings.Contains(read.Failure.Message, "declared dead") {
		r.failf("invariant", "%v holds a lease although the streams show a rollback: %v", survivor, read.Failure)
	}
}

func (r *run) rollBack(keys []string, before map[string][]byte) {
	for _, key := range keys {
		r.SetObject(key, before[key])
	}
}

// requireNoticedRollback follows a rollback under running nodes.
func (r *run) requireNoticedRollback(timeout time.Duration) {
	// A further commit repairs the rollback.
	version := r.GetMap().Version
	isNoticed := func() bool { return r.isDiagnosed(clustermap.Key) || r.GetMap().Version > version }
	if !r.pollUntil(timeout, isNoticed) {
		r.failf("damage", "status does not name the map %v after its rollback", timeout)
	}
}

// beginFlushedEpoch gives the first shard a new epoch, with a member or a new process as its owner.
func (r *run) beginFlushedEpoch() {
	epoch, owner := r.GetConfig(0).Epoch, r.GetOwner(0)
	if r.drawChance(0.5) {
		r.killAllNodesAfterFlush()
		r.startAllNodes()
	} else {
		owner.Pause()
		defer owner.Resume()
	}
	r.waitForFlushedEpoch(epoch)
}

func (r *run) waitForFlushedEpoch(after record.Epoch) {
	r.RequireWritable()
	if !r.pollUntil(FailoverDeadline, func() bool { return r.GetMap().Shards[0].DurableEpoch > after }) {
		r.failf("P5", "shard 0 has no durable epoch after %d", after)
	}
}

func (r *run) requireRefusedRollback(before map[string][]byte) {
	// A PUT in flight would change the damage.
	r.RunFor(maxLateTime)
	// With the nodes' records, the rollback of the whole bucket must be refused too.
	hasRecords := r.drawChance(0.3) && !slices.ContainsFunc(r.Nodes, func(n *Node) bool {
		return n.Process.Core == nil || before[clustermap.GetNumberedKey(n.Process.Core.GetMap())] != nil
	})
	keys := r.ListKeys(clustermap.Key)
	if hasRecords {
		keys = slices.Concat(r.ListKeys(""), slices.Sorted(maps.Keys(before)))
	}
	r.rollBack(keys, before)
	restart := r.onExit
	r.onExit = nil
	for _, n := range r.Nodes {
		if hasRecords {
			n.lastMap = clustermap.NewLastMap("bucket", n.Process.Core.GetMap())
		}
		n.Restart()
	}
	r.requireAllNodesExit()
	r.onExit = restart
	for _, n := range r.Nodes {
		n.lastMap = clustermap.LastMap{}
	}
	r.RestoreObjects()
}

func (r *run) requireAllNodesExit() {
	if !r.RunUntil(damageDeadline, func() bool { return !slices.ContainsFunc(r.Nodes, (*Node).isRunning) }) {
		r.failf("damage", "a node still runs %v after its start on a rolled-back map", damageDeadline)
	}
}
