package groups

import (
	"cmp"
	"context"
	"errors"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

// defaultPartitionCount is also the most consumers that work at once. A lone one needs a poll for each partition.
const defaultPartitionCount = 16

const creationStep = "create"

// FenceCreation precedes a poll that may be a repeat. It creates the group if need be, and keeps the other attempts
// from doing so later, when the group may have been deleted.
func (g *Group) FenceCreation(ctx context.Context, options client.ChangeOptions) error {
	if g.RequestID == (record.RequestID{}) {
		return nil
	}
	chain := writechain.New(g.RequestID, g.account, creationStep)
	isBusy, err := g.readBusyFlags(ctx)
	if err == nil && len(isBusy) == 0 {
		err = g.create(ctx, chain, options)
	}
	if err == nil {
		err = explainEarlierRelease(g.endChain(ctx, chain))
	}
	if errors.Is(err, client.ErrRequestExpired) {
		return nil // No attempt can write under the ID any more.
	}
	return ignoreApplied(err)
}

// create does nothing if another poll has created the group meanwhile.
func (g *Group) create(ctx context.Context, chain *writechain.Chain, options client.ChangeOptions) error {
	filter, err := options.GetFilter()
	if err != nil {
		return err
	}
	if failure := g.authorize(&filter); failure != nil {
		return failure
	}
	cursor, err := g.openStart(ctx, options)
	if err != nil {
		return err
	}
	shardCount := len(cursor.Positions)
	options.PartitionCount = cmp.Or(options.PartitionCount, min(defaultPartitionCount, shardCount))
	if maxCount := min(MaxPartitionCount, shardCount); options.PartitionCount < 1 || options.PartitionCount > maxCount {
		return record.Errorf(record.CodeInvalidArgument, "partition_count is %d, expected 1 to %d for a group",
			options.PartitionCount, maxCount)
	}
	// Owners refuse a check before cluster version 5, whose nodes all keep a reserved account out of the stream.
	operations := append([]client.Operation{
		{Collection: stateCollection, Key: formatKey(0), Check: true, IfAbsent: true}, newRestartDelete(),
	}, g.newStatePuts(cursor, filter, options)...)
	if err := g.writeOnce(ctx, chain, operations...); !errors.Is(err, client.ErrConditionFailed) {
		return explainEarlierRelease(err)
	}
	return nil
}

// newStatePuts returns the records of a group that starts at cursor.
func (g *Group) newStatePuts(
	cursor *change.Cursor, filter change.Filter, options client.ChangeOptions,
) []client.Operation {
	filterPut, filterHash := g.newFilterPut(filter, options.PartitionCount)
	operations := []client.Operation{filterPut}
	for index := range options.PartitionCount {
		p := partition{index: index, FilterHash: filterHash}
		p.Cursor = cursor.SelectPartition(index, options.PartitionCount).String()
		if options.Since.IsZero() {
			p.DefaultStartUs = cursor.SinceUs
		}
		operations = append(operations, p.newPut())
	}
	return operations
}
