package core

import (
	"context"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/lease"
)

// startAdoption completes a poll that has found a newer map with cluster version 4, once a proposal or a copy has it.
// Until then the poll revalidates nothing to peers, and lifts this process's fence only if the map shows it as up.
func (c *Core) startAdoption(stored clustermap.Stored, readStart lease.Instant) {
	s, known := &c.poller, c.current.Map
	c.lease.RecordUnadoptedRead(readStart, stored.Map)
	c.controller.MaybeAnswerChallenge(known, stored.Map)
	s.adoptionCount++
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.EnsureRedundancy(ctx, c.bucket.WithMaxAttempts(1), known, stored)
		return func() {
			s.adoptionCount--
			if err != nil && stored.Version > c.current.Version {
				s.hasPollFailed = true
				c.controller.RecordPollGap()
				c.config.Logger.Warn("reading the cluster map failed", "error", err)
				return
			}
			c.completePoll(stored, readStart)
		}
	})
}
