package sim

import (
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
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

// configureBrownout gives each of three nodes a shard, and so PUTs of its own.
func configureBrownout(s *Settings, _ *rand.Rand) {
	seed, networkDelay := s.Seed, s.NetworkDelay
	*s = NewSettings(3)
	s.Seed, s.NetworkDelay, s.ShardCount = seed, networkDelay, 3
}

// failOwnerPutsInBrownout requires that followers flush in time what an owner without working PUTs acknowledges. The
// latency is at the threshold of a brownout, so some owners hold acknowledgements and some do not.
func (r *run) failOwnerPutsInBrownout() {
	if !r.waitUntilSettled() {
		return
	}
	owner, isFailing := r.GetOwner(0), false
	r.InterceptRequests(func(request *BucketRequest) Action {
		switch {
		case request.Priority != bucket.PriorityFlush:
			return Pass
		case isFailing && request.Process == owner:
			return Drop
		}
		return Hold
	}).drawHoldTime = func() time.Duration { return r.drawDuration(2200*time.Millisecond, 2300*time.Millisecond) }
	// A follower learns of the brownout from its own PUTs.
	for end := r.now + 2*logstream.FlushDeadline; r.now < end; r.RunFor(r.drawDuration(0, flushInterval/2)) {
		for _, shard := range r.listShards() {
			r.Send(r.GetOwner(shard), r.newProbe(shard))
		}
	}
	r.RunFor(logstream.FlushDeadline)
	isFailing = true
	call := r.Wait(r.Send(owner, r.newProbe(0)))
	if r.RunFor(logstream.FlushDeadline); call.IsOK() && !r.checker.shards[0].isStored(call.GetRevision()) {
		r.failf("P1", "entry %v of shard 0 is not in the bucket %v after its commit, although its followers' PUTs work",
			tracePosition(call.GetRevision()), logstream.FlushDeadline)
	}
}
