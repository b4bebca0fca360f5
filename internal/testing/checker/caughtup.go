package checker

import (
	"cmp"
	"context"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// caughtUpChecker checks HasMore and StalledShardCount for one consumer. A page with neither must have passed
// every write that was known to be durable before it was requested.
type caughtUpChecker struct {
	// durable has the last emitted position of each shard. passed is its value at the last such page.
	durable, passed []record.Position
}

func newCaughtUpChecker(durable []record.Position) *caughtUpChecker {
	return &caughtUpChecker{durable: slices.Clone(durable), passed: make([]record.Position, len(durable))}
}

func (l changeLog) listLastPositions() []record.Position {
	positions := make([]record.Position, len(l))
	for shard := range l {
		l[shard].mutex.Lock()
		positions[shard] = l[shard].Last
		l[shard].mutex.Unlock()
	}
	return positions
}

// checkPage takes every page. isKept says that the consumer continues from its cursor.
func (j *caughtUpChecker) checkPage(r *verdict.Reporter, page *client.ChangePage, isKept bool) {
	for index := range page.Changes {
		change := &page.Changes[index]
		position := workload.ParseRevision(change.Revision)
		if change.Kind != client.ChangeLoss && !position.IsAfter(j.passed[change.Shard]) {
			r.AddViolation(verdict.Safety, "changes: a page had neither has_more nor a stalled shard, "+
				"but the durable revision %v of shard %d was unread", position, change.Shard)
		}
		j.durable[change.Shard] = record.MaxPosition(j.durable[change.Shard], position)
	}
	if isKept && !page.HasMore && page.StalledShardCount == 0 {
		copy(j.passed, j.durable)
	}
}

// auditHasMore reads the longest log of a partition alone. With more shards, any other's HasMore would hide a
// missing one.
func (a *auditor) auditHasMore(ctx context.Context, recording *Recording) {
	if len(recording.Changes.FirstCursors) == 0 {
		return
	}
	statusContext, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
	defer cancel()
	var cursor *change.Cursor
	cluster, err := a.cluster.GetStatus(statusContext)
	if err == nil {
		cursor, err = change.ParseCursor(recording.Changes.FirstCursors[0], cluster.ClusterID, recording.ShardCount)
	}
	if err != nil {
		a.AddViolation(verdict.Safety, "changes: no cursor for a single shard: %v", err)
		return
	}
	durable := recording.Changes.Live.listLastPositions()
	longest := slices.MaxFunc(cursor.Positions, func(a, b change.Position) int {
		return cmp.Compare(durable[a.Shard].Index, durable[b.Shard].Index)
	})
	cursor.Partition, cursor.PartitionCount = int(longest.Shard), recording.ShardCount
	cursor.Positions = []change.Position{longest}
	newChangeLog(recording.ShardCount).catchUp(ctx, a, []string{cursor.String()}, nil, durable)
}
