package controller

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A controller of the previous release stores no heartbeat. It renews its registration only for a few seconds after
// a challenge, which is a new version of the map without any change.
// See journal/bugs/unreachable-new-nodes-evict-cluster.md.

// challengeTimeout also covers the controller's next read of the map.
const challengeTimeout = election.Timeout + election.RenewalInterval

func (c *Controller) needsChallenge() bool { return c.current.ClusterVersion < clusterversion.V5 }

// isChallenge also matches the rare updates that change no role, which cost a few needless renewals.
func isChallenge(previous, next *clustermap.Map) bool {
	return next.ClusterVersion < clusterversion.V5 && previous.Version != next.Version &&
		previous.Controller == next.Controller && slices.Equal(previous.Members, next.Members) &&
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

// maybeChallenge follows a read of the controller's registration, with which later reads are compared.
func (c *Controller) maybeChallenge(known *watchedCounter) {
	now := c.executor.Now()
	if known.IsRead() && !known.isChallenged && !known.IsAdvancing() &&
		c.pending == nil && now-c.lastPlanAt >= planInterval {
		c.pending = &update{next: c.current.Clone(), startedAt: now}
		c.pending.next.Version++
		c.storeUpdate(c.pending)
	}
}
