package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// A new process that reaches no member cannot tell a cold start from its own isolation. It asks through the
// bucket: it stores a challenge, which is a new version of the map without any change. A running controller
// reads that, and answers by renewing its registration. Running members would replace one that cannot.
// See journal/unreachable-new-nodes-evict-cluster.md.
const (
	// PollInterval is the time between two reads of the map by the controller.
	PollInterval = time.Second
	// challengeTimeout covers the controller's next read of the map and its first renewal.
	challengeTimeout = PollInterval + 3*time.Second
	// challengeInterval separates a sign of life from the next challenge.
	challengeInterval = 3 * time.Second
)

// isChallenge also matches the rare updates that change no role, which cost a few needless renewals.
func isChallenge(previous, next *clustermap.Map) bool {
	return previous.Version != next.Version && previous.Controller == next.Controller &&
		slices.Equal(previous.Members, next.Members) &&
		slices.EqualFunc(previous.Shards, next.Shards, func(a, b clustermap.Shard) bool {
			return a.DurableEpoch == b.DurableEpoch && slices.Equal(a.Configs, b.Configs)
		})
}

// MaybeAnswerChallenge need not wait for the adoption of next, because an answer shows only that this process runs.
func (c *Controller) MaybeAnswerChallenge(previous, next *clustermap.Map) {
	// One renewal could precede the first read by a process that adopts the challenge late.
	if c.IsActing() && isChallenge(previous, next) {
		c.liveness.answersUntil = c.executor.Now() + challengeTimeout
	}
}

// observeChallenge follows the map after previous. Any process's challenge serves all that wait for an answer.
func (c *Controller) observeChallenge(previous *clustermap.Map) {
	switch known := c.liveness.registrations[c.current.Controller]; {
	case c.IsActing():
		c.MaybeAnswerChallenge(previous, c.current.Map)
	case known == nil || known.readCount == 0:
	case !isChallenge(previous, c.current.Map):
		known.isChallenged, known.wasActive = false, true
		known.restartSilence(c.executor.Now())
	case !known.isChallenged:
		known.isChallenged = true
		known.restartSilence(c.executor.Now())
	}
}

// maybeChallenge first reads the controller's registration, with which to compare later reads.
func (c *Controller) maybeChallenge(mayUpdate bool) {
	known, now := c.liveness.registrations[c.current.Controller], c.executor.Now()
	switch {
	case !c.members.NeedsChallenge() || known == nil:
		return
	case known.readCount == 0 && known.readStartedAt == 0 || known.isChallenged && known.isLastReadDue(now):
		// These two reads do not wait for a renewal, as the others do.
		c.maybeReadRegistration(c.current.Controller)
		return
	case known.readCount == 0 || known.isChallenged || known.wasActive && known.getSilence() < challengeInterval ||
		!mayUpdate || c.pending != nil || now-c.lastPlanAt < planInterval:
		return
	}
	if known.wasActive {
		c.config.Logger.Warn("the cluster is running, but this node reaches none of its members; " +
			"check the network, --credentials-dir and --id")
	}
	c.pending = &update{next: c.current.Clone(), startedAt: now}
	c.pending.next.Version++
	c.storeUpdate(c.pending)
}

func (c *Controller) isChallengeUnanswered() bool {
	known := c.liveness.registrations[c.current.Controller]
	return known.getSilence() >= challengeTimeout && known.isChallenged
}

// isLastReadDue reports whether r has enough reads for challengeTimeout, and lacks only one that starts at now.
func (r *registration) isLastReadDue(now time.Duration) bool {
	return time.Duration(r.readCount-1)*renewalInterval >= challengeTimeout &&
		now-r.firstReadAt >= challengeTimeout && r.readStartedAt-r.firstReadAt < challengeTimeout
}
