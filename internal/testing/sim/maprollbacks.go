package sim

import (
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// maybeRollBackMap stops the cluster after a flush in a new epoch, and undoes all changes to the objects of the map
// since before that epoch. No start may succeed. The evidence is in the streams, or in the nodes' records.
func (r *run) maybeRollBackMap() {
	if !r.drawPhase(0.03) || r.GetMap().ClusterVersion < clusterversion.V5 ||
		!r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.Coverage[PathRolledBackMap]++
	before := r.SnapshotBucket()
	r.beginFlushedEpoch()
	r.killAllNodesAfterFlush()
	r.requireRefusedRollback(before)
	r.startAllNodes()
	r.load.isPaused = false
	r.restoreAndRequireService()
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
	r.RequireWritable()
	if !r.pollUntil(FailoverDeadline, func() bool { return r.GetMap().Shards[0].DurableEpoch > epoch }) {
		r.failf("P5", "shard 0 has no durable epoch after %d", epoch)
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
	for _, key := range keys {
		r.SetObject(key, before[key])
	}
	restart := r.onExit
	r.onExit = nil
	for _, n := range r.Nodes {
		if hasRecords {
			n.lastMap = clustermap.NewLastMap("bucket", n.Process.Core.GetMap())
		}
		n.Restart()
	}
	if !r.RunUntil(damageDeadline, func() bool { return !slices.ContainsFunc(r.Nodes, (*Node).isRunning) }) {
		r.failf("damage", "a node still runs %v after its start on a rolled-back map", damageDeadline)
	}
	r.onExit = restart
	for _, n := range r.Nodes {
		n.lastMap = clustermap.LastMap{}
	}
	r.RestoreObjects()
}
