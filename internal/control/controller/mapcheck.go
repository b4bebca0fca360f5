package controller

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// mapCheck compares the map with the log streams before a cold start builds on it. The newest copy of the map can
// lack the last updates, and without a running member only the streams show that.
// See journal/map-rolled-back-to-copy.md.
type mapCheck struct {
	job streamJob
	// passed is the map at the start of the last check that succeeded, or nil.
	passed *clustermap.Map
}

// confirmMap reports whether an update may build on the current map, and otherwise starts the check.
func (c *Controller) confirmMap(supporters nodereport.Set) bool {
	check, current := &c.mapCheck, c.current.Map
	isMember := func(report nodereport.Received) bool { return current.FindMember(report.Sender) != nil }
	switch {
	case current.FindMember(c.config.Self) != nil, slices.ContainsFunc(supporters, isMember),
		check.passed == current, check.passed != nil && isChallenge(check.passed, current):
		return true
	case record.IsCorruption(check.job.err):
		c.config.OnFatal(check.job.err)
	case check.job.isDue(c.executor.Now(), streamCheckInterval):
		c.startStreamJob(&check.job, func(ctx context.Context, _ bucket.Client) (bool, error) {
			// Each request retries without a bound, so that a throttled one does not repeat all others.
			return true, logstream.CheckStoredMap(bucket.WithPriority(ctx, bucket.PriorityRecovery), c.config.Bucket)
		}, func(hasPassed bool) {
			if hasPassed {
				check.passed, c.isDue = current, true
			}
		})
	}
	return false
}
