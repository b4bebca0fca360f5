package core

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxObjectCountAge is the age until which the size of a listing predicts that of the next.
const maxObjectCountAge = 20 * time.Second

// erasureSweep is the part of an owner's erasure checks that lists all streams. It deletes what late PUTs have stored
// in the collected ones, and finds those that are not in the map.
type erasureSweep struct {
	// queries wait for a sweep. One is running unless there are none.
	queries []sweepQuery
	// objectCount is the size of the last listing. The streams may have outgrown it from countExpiresAt on.
	objectCount    int
	countExpiresAt time.Duration
}

// sweepQuery has passed the check of the uncollected members of checkedMap.
type sweepQuery struct {
	erasureQuery
	checkedMap     *clustermap.Map
	membersVersion uint64
}

func (c *Core) enqueueSweepQuery(query sweepQuery) {
	s := &c.history.sweep
	if len(s.queries) == maxRelocatedLogQueryCount {
		query.refuse("its owner has reached the limit of waiting checks")
		return
	}
	s.queries = append(s.queries, query)
	if len(s.queries) == 1 {
		c.startErasureSweep()
	}
}

// startErasureSweep shares one sweep among the queries that arrived before it began, and have the same members.
func (c *Core) startErasureSweep() {
	s, client := &c.history.sweep, c.bucket.WithMaxAttempts(erasureCheckAttemptCount)
	first, queryCount, expectedCount := s.queries[0], 1, s.objectCount
	for queryCount < len(s.queries) && s.queries[queryCount].membersVersion == first.membersVersion {
		queryCount++
	}
	if c.config.Executor.Now() >= s.countExpiresAt {
		expectedCount = max(expectedCount, logstream.EstimateObjectCount(first.checkedMap))
	}
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		nonMembers, objectCount, err := logstream.SweepDeparted(ctx, client, first.checkedMap, expectedCount)
		return func() {
			s.objectCount, s.countExpiresAt = objectCount, c.config.Executor.Now()+maxObjectCountAge
			for _, query := range s.queries[:queryCount] {
				if err != nil {
					query.refuse(err.Error())
				} else {
					c.checkNonMemberStreams(query.erasureQuery, nonMembers)
				}
			}
			s.queries = slices.Delete(s.queries, 0, queryCount)
			if len(s.queries) > 0 {
				c.startErasureSweep()
			}
		}
	})
}

func (c *Core) checkNonMemberStreams(query erasureQuery, nonMembers []clustermap.Incarnation) {
	switch {
	case len(nonMembers) == 0:
		c.purgeShard(query)
	case c.history.erasureCheckCount >= 2*maxErasureCheckCount: // New queries must not starve this step.
		query.refuse("its owner has reached the limit of concurrent checks")
	default:
		c.history.erasureCheckCount++
		c.checkAbsentStreams(nonMembers, query.checkNonMemberStream, func(isErased bool, failure *record.Error) {
			if c.finishErasureCheck(query, isErased, failure) {
				c.purgeShard(query)
			}
		})
	}
}
