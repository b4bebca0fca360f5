package controller

import (
	"bytes"
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// swap tracks the requests that write one update: swaps of the map, and as many PUTs of its proposal.
type swap struct {
	update                                 *update
	runningSwapCount, runningProposalCount int
	// stored is the first newer map that a swap has found. isOwn says that it is update.next.
	stored                     clustermap.Stored
	isOwn, isProposed, isEnded bool
}

// startSwaps writes u over a map of cluster version 4. It ends once a swap has found a newer map that may be adopted,
// or the last has failed.
func (c *Controller) startSwaps(u *update, client bucket.Client, next *clustermap.Map, count int) {
	expectedETag := c.current.ETag
	s := &swap{update: u, runningSwapCount: count, runningProposalCount: count}
	for range count {
		c.executor.Spawn(func(ctx context.Context) func() {
			err := clustermap.StoreProposal(ctx, client, next)
			return func() {
				s.runningProposalCount, s.isProposed = s.runningProposalCount-1, s.isProposed || err == nil
				c.maybeEndSwap(s)
			}
		})
		c.executor.Spawn(func(ctx context.Context) func() {
			stored, err := clustermap.Swap(ctx, client, next, expectedETag)
			isOwn := err == nil && bytes.Equal(stored.Encoded, clustermap.Encode(next))
			return func() {
				s.runningSwapCount--
				switch {
				case s.stored.Map != nil:
				case err == nil:
					s.stored, s.isOwn = stored, isOwn
					c.swappedVersion, c.swappedAt = stored.Version, c.executor.Now()
					c.maybeEndSwap(s)
				case s.runningSwapCount == 0:
					c.failUpdate(u, err)
				}
			}
		})
	}
}

// maybeEndSwap adopts s.stored once a proposal or a copy has it.
func (c *Controller) maybeEndSwap(s *swap) {
	if s.isEnded || s.stored.Map == nil || s.isOwn && !s.isProposed && s.runningProposalCount > 0 {
		return
	}
	s.isEnded = true
	u, known, stored := s.update, c.current.Map, s.stored
	if s.isOwn && s.isProposed || stored.Version <= known.Version {
		c.completeUpdate(u, stored)
		return
	}
	c.executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.EnsureRedundancy(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount), known, stored)
		return func() {
			if err == nil {
				c.completeUpdate(u, stored)
			} else {
				c.failUpdate(u, err)
			}
		}
	})
}
