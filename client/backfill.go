package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

const (
	// Below minNamesPerPage, a query for each name costs less than pages of the keys between them, which for
	// unsorted input are all that the backfill has written.
	minNamesPerPage      = 32
	nameQueryConcurrency = 64
	// maxChunkOperationCount leaves space for the marker.
	maxChunkOperationCount = record.MaxV4OperationCount - 1
	// maxConcurrentChunkCount covers the largest HTTP request.
	maxConcurrentChunkCount = record.MaxOperationCount/maxChunkOperationCount + 1
)

// BackfillOptions configures a Backfill.
type BackfillOptions struct {
	// Since is the time after which other writers' changes are kept. It must stay within the history's retention.
	Since time.Time
	// State, unless nil, records the writes, which spares a later Backfill with the same time some queries. It is read
	// to its end, and then gets 16 bytes for each write. At cluster version 4 an account deletion takes 48, and without
	// them the later Backfill takes the deletion for a change that it must keep. After a switchover, the source's
	// state is accepted and left as it is.
	State io.ReadWriter
}

// BackfillResult says which parts of a write were left out.
type BackfillResult struct {
	// KeptIndexes has the indexes of the operations that were not applied, in ascending order.
	KeptIndexes []int
	// IsAccountKept says that an account deletion removed at most the records that have not changed.
	IsAccountKept bool
	// IsDeleterUnknown says that the operations were left out for a deletion of the account that may be this
	// backfill's own, sent at cluster version 4, whose reply was lost. Nothing in the cluster tells it from a user's.
	IsDeleterUnknown bool
}

// Backfill writes old data beside live traffic, as if it had been written before all changes since a time. It
// reads which keys have changed, and writes the others on the condition that they still have not.
// Each of its writes also deletes an absent key of the collection "$qshard.import", by which any
// Backfill with the same time recognizes it.
// It is safe for concurrent use, with one Write at a time for each account.
type Backfill struct {
	client  *Client
	sinceUs int64
	// own has the writes in the cluster with clusterID, which has shardCount.
	clusterID  string
	shardCount int
	own        *ownWrites
	// successor continues the backfill in the cluster that has replaced that one, and is nil before.
	successor atomic.Pointer[Backfill]
	writer    *LossTracker
	// needsMarkers refuses the account deletions of cluster version 4, which only a lasting state would recognize.
	needsMarkers bool
	// request is nil unless a node makes one Write for a caller.
	request *backfillRequest
}

// BeginBackfill returns ErrCursorExpired for a time before the retention, and ErrInvalidArgument for one in the future.
func (c *Client) BeginBackfill(ctx context.Context, options BackfillOptions) (*Backfill, error) {
	return c.beginBackfill(ctx, options, nil)
}

// beginBackfill checks the time on the shard of account, or on all shards if that is nil.
func (c *Client) beginBackfill(ctx context.Context, options BackfillOptions, account []byte) (*Backfill, error) {
	if options.Since.IsZero() {
		return nil, record.Errorf(record.CodeInvalidArgument, "the time of a backfill must be given")
	}
	sinceUs := convertTime(options.Since)
	table, err := runOnPrimary(ctx, c, func(ctx context.Context, table *routeTable) (*routeTable, error) {
		shards, err := c.resolveCursor(ctx, new(table.selectPartition(account)))
		if err != nil {
			return nil, err
		}
		return table, c.checkTime(ctx, shards, sinceUs, record.HistoryRange.CheckRetention)
	})
	if err != nil {
		return nil, err
	}
	own, err := loadOwnWrites(options.State, table.clusterID, table.sourceID, sinceUs)
	if err != nil {
		return nil, record.Errorf(record.CodeInvalidArgument, "the state of the backfill: %v", err)
	}
	return &Backfill{
		client: c, sinceUs: sinceUs, clusterID: table.clusterID, shardCount: len(table.owners), own: own,
		writer: c.NewLossTracker(),
	}, nil
}

// selectForCluster returns the Backfill for the cluster of table. Shards and positions mean nothing in another cluster,
// so there it starts like a later run, which recognizes the earlier writes by their markers.
func (b *Backfill) selectForCluster(table *routeTable) *Backfill {
	if b.clusterID == table.clusterID {
		return b
	}
	if b.successor.Load() == nil {
		b.successor.CompareAndSwap(nil, &Backfill{
			client: b.client, sinceUs: b.sinceUs, clusterID: table.clusterID, shardCount: len(table.owners),
			own: newOwnWrites(), writer: b.writer, needsMarkers: b.needsMarkers, request: b.request,
		})
	}
	return b.successor.Load().selectForCluster(table)
}

// CheckLosses is LossTracker.CheckLosses for the writes of the backfill and the changes that it has kept. A backfill
// should end with it.
func (b *Backfill) CheckLosses(ctx context.Context) error { return b.writer.CheckLosses(ctx) }

// Write applies the operations whose record no one else has put or deleted since the time, unless someone else
// has deleted the account since. The write must have no ID and no condition. Once the time has left the
// history, Write gives ErrCursorExpired. More than 999 operations, or an account deletion that must keep records,
// take several writes, so they may be applied in part, except after an invalid operation. Repeating the call
// completes it.
func (b *Backfill) Write(ctx context.Context, write Write) (result BackfillResult, err error) {
	hasCondition := slices.ContainsFunc(write.Operations, func(o Operation) bool {
		return o.IfAbsent || o.IfRevision != "" || o.needsResolution()
	})
	if hasCondition || write.IfAccountRevision != "" || write.IfAccountExists || write.ID != (RequestID{}) {
		return result, record.Errorf(record.CodeInvalidArgument,
			"a write of a backfill takes no ID and no condition, and only puts and deletes")
	}
	if write.DeleteAccount == (len(write.Operations) > 0) {
		return result, record.Errorf(record.CodeInvalidArgument, "expected either operations or an account deletion")
	}
	if err := b.validateChunks(write.Account, write.Operations); err != nil {
		return result, err
	}
	return runOnPrimary(ctx, b.client, func(ctx context.Context, table *routeTable) (BackfillResult, error) {
		if write.DeleteAccount {
			return b.selectForCluster(table).deleteAccount(ctx, write.Account)
		}
		return b.selectForCluster(table).writeUnchanged(ctx, write.Account, write.Operations)
	})
}

// validateChunks keeps a bad operation from failing the call after earlier chunks have applied, and from being skipped
// unnoticed for a change.
func (b *Backfill) validateChunks(account string, operations []Operation) error {
	for chunk := range slices.Chunk(operations, maxChunkOperationCount) {
		write := Write{Account: account, Operations: append(chunk, b.newMarker())}
		if _, err := b.client.newWriteCall(&write, time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// writeUnchanged sends the chunks at once, since in a brownout each waits seconds for the bucket.
func (b *Backfill) writeUnchanged(ctx context.Context, account string, operations []Operation) (BackfillResult, error) {
	chunks := slices.Collect(slices.Chunk(operations, maxChunkOperationCount))
	results := make([]BackfillResult, len(chunks))
	for start := 0; start < len(chunks); {
		var writers errgroup.Group
		end := start + countIndependentChunks(chunks[start:])
		for index := start; index < end; index++ {
			writers.Go(func() (err error) {
				results[index], err = b.writeChunk(ctx, b.request.newChain(account, index), account, chunks[index])
				return err
			})
		}
		if err := writers.Wait(); err != nil {
			return BackfillResult{}, err
		}
		start = end
	}
	var result BackfillResult
	for chunkIndex, chunk := range results {
		for _, index := range chunk.KeptIndexes {
			result.KeptIndexes = append(result.KeptIndexes, chunkIndex*maxChunkOperationCount+index)
		}
		result.IsDeleterUnknown = result.IsDeleterUnknown || chunk.IsDeleterUnknown
	}
	return result, nil
}

// countIndependentChunks counts the first chunks that share no record, so that their order does not matter.
func countIndependentChunks(chunks [][]Operation) int {
	chunks = chunks[:min(len(chunks), maxConcurrentChunkCount)]
	if len(chunks) == 1 {
		return 1
	}
	chunkIndexes := map[RecordName]int{}
	for index, chunk := range chunks {
		for _, operation := range chunk {
			name := RecordName{Collection: operation.Collection, Key: operation.Key}
			if earlier, isKnown := chunkIndexes[name]; isKnown && earlier < index {
				return index
			}
			chunkIndexes[name] = index
		}
	}
	return len(chunks)
}

func (b *Backfill) writeChunk(
	ctx context.Context, chain *writechain.Chain, account string, operations []Operation,
) (BackfillResult, error) {
	names := make([]RecordName, len(operations))
	for index, operation := range operations {
		names[index] = RecordName{Collection: operation.Collection, Key: operation.Key}
	}
	for {
		changes, err := b.readChangesOf(ctx, account, slices.SortedFunc(slices.Values(names), compareNames))
		if err != nil {
			return BackfillResult{}, err
		}
		result := BackfillResult{IsDeleterUnknown: changes.isAccountDeleted && b.own.hasOpenDeletion(account)}
		write := Write{Account: account, ifUnchangedAfter: changes.logEnd}
		for index, name := range names {
			if _, isChanged := changes.names[name]; isChanged || changes.isAccountDeleted {
				result.KeptIndexes = append(result.KeptIndexes, index)
			} else {
				write.Operations = append(write.Operations, operations[index])
			}
		}
		if len(write.Operations) > 0 {
			write.Operations = append(write.Operations, b.newMarker())
			err = b.request.send(chain, write, func(write Write) error { return b.sendWrite(ctx, write) })
		}
		if errors.Is(err, writechain.ErrApplied) {
			return result, nil
		}
		if !errors.Is(err, ErrConditionFailed) {
			return result, err
		}
	}
}

// deleteAccount deletes the records one by one if someone else has changed any. A deletion of the account would
// take those too, and with them the evidence of their deletes.
func (b *Backfill) deleteAccount(ctx context.Context, account string) (BackfillResult, error) {
	for chain := b.request.newChain(account, 0); ; {
		changes, err := b.readAnyChange(ctx, account)
		switch {
		case err != nil:
			return BackfillResult{}, err
		case changes.isAccountDeleted:
			return BackfillResult{IsAccountKept: true}, nil
		case len(changes.names) > 0:
			return b.deleteByRecord(ctx, chain, account)
		}
		err = b.request.send(chain, Write{Account: account, DeleteAccount: true, ifUnchangedAfter: changes.logEnd},
			func(write Write) error { return b.sendDeletion(ctx, write) })
		if errors.Is(err, writechain.ErrApplied) {
			return b.deleteByRecord(ctx, chain, account)
		}
		if !errors.Is(err, ErrConditionFailed) {
			return BackfillResult{}, err
		}
	}
}

func (b *Backfill) deleteUnchangedRecords(ctx context.Context, account string) error {
	// The names need not be of one revision, which a busy account may not permit.
	for after := ""; ; {
		names, hasMore, err := b.client.readCollectionPart(ctx, account, after, record.MaxPageLimit)
		for _, after = range names {
			if err := b.deleteUnchangedIn(ctx, account, after); err != nil {
				return err
			}
		}
		if !hasMore {
			return err
		}
	}
}

func (b *Backfill) deleteUnchangedIn(ctx context.Context, account, collection string) error {
	for options := (ListOptions{Limit: maxChunkOperationCount, KeysOnly: true}); ; {
		page, err := b.client.List(ctx, account, collection, options)
		if err != nil {
			return err
		}
		deletes := make([]Operation, len(page.Records))
		for index, stored := range page.Records {
			deletes[index] = Operation{Collection: collection, Key: stored.Key, Delete: true}
		}
		if _, err := b.writeUnchanged(ctx, account, deletes); err != nil || page.Cursor == "" {
			return err
		}
		options.Cursor = page.Cursor
	}
}

func (b *Backfill) selectShard(account string) record.ShardID {
	return record.SelectShard(record.HashAccount([]byte(account)), b.shardCount)
}

// sendDeletion adds the marker for which owners leave the deletion out of the changes since the time.
func (b *Backfill) sendDeletion(ctx context.Context, write Write) error {
	marker := Operation{Collection: markerCollection, Key: record.FormatDeletionMarkerKey(b.sinceUs), Delete: true}
	write.Operations = []Operation{marker}
	_, err := b.writer.Write(ctx, write)
	if errors.Is(err, ErrInvalidArgument) && !b.needsMarkers {
		return b.sendUnmarkedDeletion(ctx, write.Account, write.ifUnchangedAfter)
	}
	return err
}

// sendWrite remembers the write as the backfill's own.
func (b *Backfill) sendWrite(ctx context.Context, write Write) error {
	revision, err := b.writer.Write(ctx, write)
	if err != nil {
		return err
	}
	parsed, err := parseCondition(revision)
	if err != nil {
		return err
	}
	if parsed.Timeline != 0 {
		// On a copy of the bucket, a user's write can get this position. A later run finds the marker instead.
		b.own.addAlias(b.selectShard(write.Account), parsed.Position)
		return nil
	}
	if err := b.own.add(b.selectShard(write.Account), parsed.Position); err != nil {
		return record.Errorf(record.CodeOutcomeUnknown, "the write is missing from the state of the backfill: %v", err)
	}
	return nil
}
