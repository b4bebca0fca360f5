package groups

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A switchover or a restore carries a group into a cluster in which its cursors have expired. Restart replaces them.
// Its deletion there leaves a restart time instead, since any consumer may be the one that creates it again.
const restartCollection, restartKey = "restart", "since"

// Each consumer that has got the expiry may answer it with a deletion, which can arrive after another has created the
// group again. Nothing in the request tells it from a deletion that should forget the position. So the record under
// recentRestartKey keeps the first restart time, and until it expires every deletion leaves one.
const recentRestartKey, recentRestartLifetime = "recent", time.Hour

func newRestartDelete() client.Operation {
	return client.Operation{Collection: restartCollection, Key: restartKey, Delete: true}
}

func newTimePut(key string, since time.Time, expiresIn time.Duration) client.Operation {
	value := []byte(since.Format(time.RFC3339Nano))
	return client.Operation{Collection: restartCollection, Key: key, Value: value, ExpiresIn: expiresIn}
}

// isInherited reports whether p is from another cluster.
func (g *Group) isInherited(p *partition) bool {
	cursor := change.PeekCursor(p.Cursor)
	return !cursor.IsFromCluster(g.cluster.GetClusterID())
}

// StoresCursor reports whether a logged write gives a group a cursor of the cluster clusterID.
func StoresCursor(write *record.Write, clusterID string) bool {
	if !bytes.HasPrefix(write.Account, []byte(accountPrefix)) {
		return false
	}
	for _, operation := range write.Operations() {
		var p partition
		if string(operation.Collection) == stateCollection && json.Unmarshal(operation.Value, &p) == nil {
			cursor := change.PeekCursor(p.Cursor)
			return cursor.IsFromCluster(clusterID)
		}
	}
	return false
}

// Restart moves an inherited group to its restart time in this cluster, and does nothing to any other group. It is one
// conditional write, so a repeat is harmless, and no poll finds the group absent and creates it anew.
func (g *Group) Restart(ctx context.Context) error {
	for {
		first, err := g.readPartition(ctx, 0)
		if err != nil || !g.isInherited(first) {
			return err
		}
		operations, err := g.newRestartOperations(ctx, first)
		if err == nil {
			_, err = g.write(ctx, operations...)
		}
		// Either error shows that the group has changed since first was read.
		if !errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
}

// newRestartOperations keeps the group's filter, and as many of its partitions as this cluster has shards for.
func (g *Group) newRestartOperations(ctx context.Context, first *partition) ([]client.Operation, error) {
	inherited := change.PeekCursor(first.Cursor)
	since, err := g.findRestartTime(ctx, inherited.PartitionCount)
	if err != nil {
		return nil, err
	}
	options := client.ChangeOptions{
		Since: since, PartitionCount: 1,
		AccountPrefix: inherited.Filter.AccountPrefix, Collections: inherited.Filter.Collections,
	}
	cursor, err := g.cluster.OpenStream(ctx, options)
	if isStartRefused(err) {
		return nil, record.Errorf(record.CodeCursorExpired, "group %q cannot continue from its position in the "+
			"previous cluster, so it must be deleted and started again: %s", g.name, record.ConvertError(err).Message)
	} else if err != nil {
		return nil, err
	}
	options.PartitionCount = min(inherited.PartitionCount, len(cursor.Positions))
	operations := append([]client.Operation{
		{Collection: stateCollection, Key: formatKey(0), Check: true, IfRevision: first.revision},
		newTimePut(recentRestartKey, since, recentRestartLifetime),
	}, g.newStatePuts(cursor, inherited.Filter, options)...)
	for index := options.PartitionCount; index < inherited.PartitionCount; index++ {
		operations = append(operations, newPartitionDelete(index), newBusyDelete(index))
	}
	// The marks stay, since their consumers may still be working. A mark covers only the accounts of its partition.
	if options.PartitionCount == inherited.PartitionCount &&
		!change.MayChangePartitions(first.Cursor, len(cursor.Positions)) {
		return operations, nil
	}
	leaseEnd, err := g.findLastLeaseEnd(ctx)
	for index := 0; index < options.PartitionCount && !leaseEnd.IsZero(); index++ {
		operations = append(operations,
			client.Operation{Collection: stateCollection, Key: formatBusyKey(index), ExpiresAt: leaseEnd})
	}
	return operations, err
}

// findLastLeaseEnd returns the zero time if no partition is leased.
func (g *Group) findLastLeaseEnd(ctx context.Context) (last time.Time, _ error) {
	page, err := g.listStateKeys(ctx)
	for _, row := range page.Rows {
		if end := time.UnixMilli(row.ExpiresAtMs); row.ExpiresAtMs != 0 && end.After(last) {
			last = end
		}
	}
	return last, err
}

// isStartRefused reports whether err of OpenStream means that the cluster has no history from that time on.
func isStartRefused(err error) bool {
	return errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrInvalidArgument)
}

// findRestartTime returns a time from which no partition skips an uncommitted change.
func (g *Group) findRestartTime(ctx context.Context, partitionCount int) (time.Time, error) {
	var earliest time.Time
	for index := range partitionCount {
		p, err := g.readPartition(ctx, index)
		if err != nil {
			return time.Time{}, err
		}
		if since := change.PeekCursor(p.Cursor).GetRestartTime(); index == 0 || since.Before(earliest) {
			earliest = since
		}
	}
	return earliest, nil
}

// newRestartUpdates returns what the deletion of the group of first does to the restart times.
func (g *Group) newRestartUpdates(ctx context.Context, first *partition) ([]client.Operation, error) {
	partitionCount := change.PeekPartitionCount(first.Cursor)
	if g.isInherited(first) {
		since, err := g.findRestartTime(ctx, partitionCount)
		return []client.Operation{
			newTimePut(restartKey, since, 0), newTimePut(recentRestartKey, since, recentRestartLifetime),
		}, err
	}
	firstSince, err := g.readRestartTime(ctx, recentRestartKey)
	if err != nil || firstSince.IsZero() {
		return []client.Operation{newRestartDelete()}, err
	}
	since, err := g.findRestartTime(ctx, partitionCount)
	if since.Before(firstSince) {
		since = firstSince // Each deletion would subtract the margin again, and could leave the retained history.
	}
	return []client.Operation{newTimePut(restartKey, since, 0)}, err
}

// explainExpiry replaces ErrCursorExpired for the cursor of p, whose own restart time does not cover the group.
func (g *Group) explainExpiry(ctx context.Context, p *partition, expiry error) error {
	if !g.isInherited(p) {
		return record.Errorf(record.CodeCursorExpired, "group %q must be deleted and started again: %s",
			g.name, record.ConvertError(expiry).Message)
	}
	since, err := g.findRestartTime(ctx, change.PeekPartitionCount(p.Cursor))
	if err != nil {
		return err
	}
	return record.Errorf(record.CodeCursorExpired, "group %q is from before a switchover or a restore: "+
		"restart it with qshard group NAME --restart, which is safe to repeat; or, to change its filters, "+
		"delete it and poll with since %s", g.name, since.Format(time.RFC3339Nano))
}

// readRestartTime returns the zero time if there is none.
func (g *Group) readRestartTime(ctx context.Context, key string) (time.Time, error) {
	page, err := g.readRecord(ctx, restartCollection, key)
	if err != nil || len(page.Rows) == 0 {
		return time.Time{}, err
	}
	since, err := time.Parse(time.RFC3339Nano, string(page.Rows[0].Value))
	if err != nil {
		return since, record.Errorf(record.CodeDataCorrupt, "the restart time of group %q: %v", g.name, err)
	}
	return since, nil
}

// openStart returns the first cursor of a new group, for all shards. It starts no later than a restart time, unless the
// history from then on is gone and options name another.
func (g *Group) openStart(ctx context.Context, options client.ChangeOptions) (*change.Cursor, error) {
	options.PartitionCount = 1
	restartTime, err := g.readRestartTime(ctx, restartKey)
	if err != nil {
		return nil, err
	}
	if restartTime.IsZero() || !options.Since.IsZero() && options.Since.Before(restartTime) {
		return g.cluster.OpenStream(ctx, options)
	}
	restart := options
	restart.Since = restartTime
	cursor, err := g.cluster.OpenStream(ctx, restart)
	switch {
	case !isStartRefused(err):
		return cursor, err
	case options.Since.IsZero():
		return nil, record.Errorf(record.CodeCursorExpired, "group %q cannot continue from its position in the "+
			"previous cluster, so its first poll needs since: %s", g.name, record.ConvertError(err).Message)
	}
	return g.cluster.OpenStream(ctx, options)
}

// checkSince refuses a poll that expects changes which the group has never had, because a poll without since has
// created it first.
func (g *Group) checkSince(p *partition, since time.Time) error {
	start := time.UnixMicro(p.DefaultStartUs).UTC()
	if p.DefaultStartUs == 0 || since.IsZero() || !since.Before(start) {
		return nil
	}
	return record.Errorf(record.CodeInvalidArgument, "since is %s, but a poll without since has started group %q at "+
		"%s: stop its consumers, delete it, and repeat this poll",
		since.UTC().Format(time.RFC3339Nano), g.name, start.Format(time.RFC3339Nano))
}
