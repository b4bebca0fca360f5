package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// maybeKillOwnerUnderFault requires P5 on every shard while a fault of the cluster's control lasts, and for an
// owner that dies meanwhile. No fault leaves a process silent, so no shard may wait.
func (r *run) maybeKillOwnerUnderFault() {
	if len(r.Nodes) < 4 || !r.drawPhase(0.15) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	repair := drawOne(r.random, r.cutOffControllerFromBucket, r.splitEvenly, r.blockJoin)()
	if r.drawChance(0.5) {
		r.RunFor(r.drawDuration(0, logstream.FlushDeadline))
		r.RequireWritable()
	}
	r.RunFor(r.drawDuration(0, logstream.FlushDeadline))
	if owner := r.GetOwner(0); !owner.isEnded {
		r.Coverage[PathDeathUnderFault]++
		owner.Node.Restart()
	}
	r.RequireWritable()
	r.requireWritableUntilRepair(repair)
}

// failRequests makes the bucket requests of n that isAffected selects fail, at once or after a delay.
func (r *run) failRequests(n *Node, isAffected func(*BucketRequest) bool) (repair func()) {
	action := drawOne(r.random, Drop, Hang)
	rule := r.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process.Node == n && isAffected(request) {
			return action
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return maxHangTime }
	return rule.Remove
}

func (r *run) cutOffControllerFromBucket() (repair func()) {
	r.Coverage[PathControllerWithoutBucket]++
	controller := r.GetController().Node
	method, prefix := drawOne(r.random, "", MethodPut), drawOne(r.random, "", clustermap.Key)
	r.tracef("the requests of the controller %v with method %q and prefix %q fail", controller, method, prefix)
	return r.failRequests(controller, func(request *BucketRequest) bool {
		return (method == "" || request.Method == method) && strings.HasPrefix(request.Key, prefix)
	})
}

// splitEvenly leaves both sides the bucket. With an odd node count, one side has one node more.
func (r *run) splitEvenly() (repair func()) {
	r.Coverage.countIf(PathEvenSplit, len(r.Nodes)%2 == 0)
	nodes := slices.Clone(r.Nodes)
	r.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return r.Isolate(nodes[:len(nodes)/2]...).Heal
}

// blockJoin restarts a node whose new process reaches no peer, or cannot be dialed.
func (r *run) blockJoin() (repair func()) {
	r.Coverage[PathBlockedJoin]++
	n := r.drawTargets()[0].Node
	n.Restart()
	if r.drawChance(0.5) {
		partition := r.Isolate(n)
		// The proof of its predecessor's death reaches nobody, so that process counts as silent. The death of
		// an owner may make a shard wait until the epochs that replace it are durable.
		r.RequireWritable()
		if r.RunUntil(logstream.FlushDeadline, func() bool { return r.GetController() == n.Process }) {
			r.failf("P5", "%v has become the controller, although it reaches no peer", n.Process)
		}
		return partition.Heal
	}
	r.tracef("%v cannot be dialed", n)
	r.network.undialable = n
	return func() { r.network.undialable = nil }
}
