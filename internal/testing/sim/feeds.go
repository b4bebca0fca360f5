package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// configureLoneFeed leaves one node alone on its feed.
func configureLoneFeed(s *Settings, random *rand.Rand) {
	s.NodeCount, s.RackCount, s.FeedCount, s.hasUnequalWeights = 3+random.IntN(3), 3, 2, false
	s.InitialNodeCount = s.NodeCount
}

// starve gives p a tenth of its processor time, until the result is called.
func (c *Cluster) starve(p *Process) (repair func()) {
	isStarved := true
	var pause func()
	pause = func() {
		if isStarved {
			p.Pause()
			c.After(90*time.Millisecond, p.Resume)
			c.After(100*time.Millisecond, pause)
		}
	}
	pause()
	return func() { isStarved = false }
}

// starveLoneOwner requires that each write stays on two feeds while the only node of one is degraded.
func (r *run) starveLoneOwner() {
	if !r.waitUntilSettled() {
		return
	}
	owner := r.GetOwner(0)
	defer r.starve(owner)()
	for end := r.now + 20*time.Second; r.now < end && r.violation == nil; r.RunFor(r.drawDuration(0, pollInterval/4)) {
		call := r.Send(r.GetOwner(0), r.newProbe(0))
		call.onDone = func() {
			if !call.IsOK() {
				return
			}
			entry := r.checker.shards[0].entries[call.GetRevision()]
			holders := slices.Concat(entry.holders, entry.witnesses)
			if !slices.ContainsFunc(holders, func(p *Process) bool { return p.Node.Feed != holders[0].Node.Feed }) {
				r.failf("P1", "entry %v of shard 0 was acknowledged by %v, which share a feed",
					tracePosition(call.GetRevision()), holders)
			}
			member := r.GetMap().FindMember(owner.Incarnation)
			r.Coverage.countIf(PathDegradedLoneNode, member != nil && member.IsDegraded)
		}
	}
}
