package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

// slowFailoverLatency is the slowest bucket with which seeds require P5.
const slowFailoverLatency = 2 * time.Second

// maybeSlowDownBucket requires P5 while all PUTs or GETs stay slow, and for an owner that ends meanwhile.
func (r *run) maybeSlowDownBucket() {
	if len(r.Nodes) < 4 || !r.drawPhase(0.08) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.Coverage[PathSlowFailover]++
	rule := r.slowDownMethods(r.drawDuration(slowFailoverLatency/2, slowFailoverLatency) - r.Settings.BucketLatency)
	r.RunFor(r.drawDuration(0, logstream.FlushDeadline))
	r.RequireWritable()
	if r.pollUntil(FailoverDeadline, r.areAllNodesSettled) {
		owner := r.GetOwner(0)
		drawOne(r.random, owner.Stop, func() { owner.Node.Restart() }, func() { r.silence(PathSilentNode, owner) })()
		r.RequireWritable()
	}
	rule.Remove()
	r.endSilence()
	r.RequireReady()
}
