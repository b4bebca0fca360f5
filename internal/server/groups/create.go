package groups

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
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
	chain := writechain.New(g.RequestID, creationStep)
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
	shardCount, err := g.cluster.GetShardCount(ctx)
	if err != nil {
		return err
	}
	options.PartitionCount = cmp.Or(options.PartitionCount, min(defaultPartitionCount, shardCount))
	if maxCount := min(MaxPartitionCount, shardCount); options.PartitionCount < 1 || options.PartitionCount > maxCount {
		return record.Errorf(record.CodeInvalidArgument, "partition_count is %d, expected 1 to %d for a group",
			options.PartitionCount, maxCount)
	}
	// Owners refuse a check before cluster version 5, whose nodes all keep a reserved account out of the stream.
	operations := make([]client.Operation, 1+options.PartitionCount)
	operations[0] = client.Operation{Collection: stateCollection, Key: formatKey(0), Check: true, IfAbsent: true}
	openers, openContext := errgroup.WithContext(ctx)
	openers.SetLimit(defaultPartitionCount)
	for index := range options.PartitionCount {
		openers.Go(func() error {
			cursor, err := g.openPartition(openContext, options, index)
			operations[1+index] = (&partition{index: index, Cursor: cursor}).newPut()
			return err
		})
	}
	if err := openers.Wait(); err != nil {
		return err
	}
	if err := g.writeOnce(ctx, chain, operations...); !errors.Is(err, client.ErrConditionFailed) {
		return explainEarlierRelease(err)
	}
	return nil
}

// openPartition returns the cursor before a partition's first change.
func (g *Group) openPartition(ctx context.Context, options client.ChangeOptions, index int) (string, error) {
	options.Partition, options.Limit, options.Wait = index, 1, 0
	page, err := g.cluster.ReadChanges(ctx, options)
	if err != nil || len(page.Changes) == 0 {
		return page.Cursor, err
	}
	return page.GetCursorAfter(0)
}
