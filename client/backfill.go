package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// Below minNamesPerPage, a query for each name costs less than pages of the keys between them, which for
	// unsorted input are all that the backfill has written.
	minNamesPerPage      = 32
	nameQueryConcurrency = 64
	// maxChunkOperationCount leaves room for the marker.
	maxChunkOperationCount = record.MaxV4OperationCount - 1
)

// BackfillOptions configures a Backfill.
type BackfillOptions struct {
	// Since is the time after which other writers' changes are kept. It must stay within the history's retention.
	Since time.Time
	// State, unless nil, records the writes, which spares a later Backfill with the same time some queries. It is read
	// to its end, and then gets 16 bytes for each write. At cluster version 4 an account deletion takes 48, and without
	// them the later Backfill takes the deletion for a change that it must keep.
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
	client     *Client
	sinceUs    int64
	shardCount int
	own        *ownWrites
	writer     *LossTracker
	// needsMarkers refuses the account deletions of cluster version 4, which only a lasting state would recognize.
	needsMarkers bool
}

// BeginBackfill returns ErrCursorExpired for a time before the retention, and ErrInvalidArgument for one in the future.
func (c *Client) BeginBackfill(ctx context.Context, options BackfillOptions) (*Backfill, error) {
	return c.beginBackfill(ctx, options, ChangeOptions{})
}

func (c *Client) beginBackfill(
	ctx context.Context, options BackfillOptions, partition ChangeOptions,
) (*Backfill, error) {
	if options.Since.IsZero() {
		return nil, record.Errorf(record.CodeInvalidArgument, "the time of a backfill must be given")
	}
	shards, err := c.resolveCursor(ctx, &partition)
	if err != nil {
		return nil, err
	}
	sinceUs := convertTime(options.Since)
	if err := c.checkTime(ctx, shards, sinceUs, record.HistoryRange.CheckRetention); err != nil {
		return nil, err
	}
	own, err := loadOwnWrites(options.State, shards.ClusterHash, sinceUs)
	if err != nil {
		return nil, record.Errorf(record.CodeInvalidArgument, "the state of the backfill: %v", err)
	}
	return &Backfill{
		client: c, sinceUs: sinceUs, shardCount: len(c.routes.Load().owners), own: own, writer: c.NewLossTracker(),
	}, nil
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
	if write.DeleteAccount {
		return b.deleteAccount(ctx, write.Account)
	}
	if err := b.validateChunks(write.Account, write.Operations); err != nil {
		return result, err
	}
	return b.writeUnchanged(ctx, write.Account, write.Operations)
}

// validateChunks keeps a bad operation from failing the call after earlier chunks have applied, and from being skipped
// unnoticed for a change.
func (b *Backfill) validateChunks(account string, operations []Operation) error {
	for chunk := range slices.Chunk(operations, maxChunkOperationCount) {
		write := Write{Account: account, Operations: append(chunk, b.newMarker())}
		if _, err := newWriteCall(&write, time.Now()); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backfill) writeUnchanged(ctx context.Context, account string, operations []Operation) (BackfillResult, error) {
	var result BackfillResult
	for offset := 0; offset < len(operations); offset += maxChunkOperationCount {
		chunk, err := b.writeChunk(ctx, account, operations[offset:min(offset+maxChunkOperationCount, len(operations))])
		if err != nil {
			return BackfillResult{}, err
		}
		for _, index := range chunk.KeptIndexes {
			result.KeptIndexes = append(result.KeptIndexes, offset+index)
		}
		result.IsDeleterUnknown = chunk.IsDeleterUnknown
	}
	return result, nil
}

func (b *Backfill) writeChunk(ctx context.Context, account string, operations []Operation) (BackfillResult, error) {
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
			err = b.sendWrite(ctx, write)
		}
		if !errors.Is(err, ErrConditionFailed) {
			return result, err
		}
	}
}

// deleteAccount deletes the records one by one if someone else has changed any. A deletion of the account would
// take those too, and with them the evidence of their deletes.
func (b *Backfill) deleteAccount(ctx context.Context, account string) (BackfillResult, error) {
	for {
		changes, err := b.readAnyChange(ctx, account)
		switch {
		case err != nil:
			return BackfillResult{}, err
		case changes.isAccountDeleted:
			return BackfillResult{IsAccountKept: true}, nil
		case len(changes.names) > 0:
			return BackfillResult{IsAccountKept: true}, b.deleteUnchangedRecords(ctx, account)
		}
		err = b.sendDeletion(ctx, account, changes.logEnd)
		if !errors.Is(err, ErrConditionFailed) {
			return BackfillResult{}, err
		}
	}
}

func (b *Backfill) deleteUnchangedRecords(ctx context.Context, account string) error {
	for collection, err := range b.client.Collections(ctx, account) {
		if err == nil {
			err = b.deleteUnchangedIn(ctx, account, collection)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
func (b *Backfill) sendDeletion(ctx context.Context, account string, logEnd record.Position) error {
	marker := Operation{Collection: markerCollection, Key: record.FormatDeletionMarkerKey(b.sinceUs), Delete: true}
	_, err := b.writer.Write(ctx,
		Write{Account: account, DeleteAccount: true, Operations: []Operation{marker}, ifUnchangedAfter: logEnd})
	if errors.Is(err, ErrInvalidArgument) && !b.needsMarkers {
		return b.sendUnmarkedDeletion(ctx, account, logEnd)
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

// liveChanges is what other writers have done to an account since the backfill's time.
type liveChanges struct {
	mutex            sync.Mutex
	names            map[RecordName]record.Position
	isAccountDeleted bool
	// logEnd is the shard's position at the first read. Later changes may be missing.
	logEnd record.Position
}

func compareNames(a, b RecordName) int {
	return cmp.Or(strings.Compare(a.Collection, b.Collection), strings.Compare(a.Key, b.Key))
}

// readChangesOf covers the sorted names.
func (b *Backfill) readChangesOf(ctx context.Context, account string, names []RecordName) (*liveChanges, error) {
	changes := &liveChanges{names: map[RecordName]record.Position{}}
	if err := b.readChangePages(ctx, changes, account, slices.Clone(names)); err != nil {
		return nil, err
	}
	// A change between the names is not worth a read of the markers.
	maps.DeleteFunc(changes.names, func(name RecordName, _ record.Position) bool {
		_, isListed := slices.BinarySearchFunc(names, name, compareNames)
		return !isListed
	})
	return changes, b.removeMarkedWrites(ctx, changes, account)
}

// readChangePages overwrites names. Each page starts at the first name that the previous has not reached.
func (b *Backfill) readChangePages(
	ctx context.Context, changes *liveChanges, account string, names []RecordName,
) error {
	for len(names) > 0 {
		reached, hasMore, err := b.readChangePage(ctx, changes, account, names[0], formatRangeEnd(names[len(names)-1]))
		if err != nil || !hasMore {
			return err
		}
		previousCount := len(names)
		names = slices.DeleteFunc(names, func(name RecordName) bool { return compareNames(name, reached) <= 0 })
		if previousCount-len(names) < minNamesPerPage {
			return b.readEachChange(ctx, changes, account, names)
		}
	}
	return nil
}

// readEachChange adds the changes of names to changes, with one query for each.
func (b *Backfill) readEachChange(ctx context.Context, changes *liveChanges, account string, names []RecordName) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(nameQueryConcurrency)
	for _, name := range names {
		readers.Go(func() error {
			_, _, err := b.readChangePage(ctx, changes, account, name, formatRangeEnd(name))
			return err
		})
	}
	return readers.Wait()
}

func formatRangeEnd(last RecordName) string { return last.Collection + "\x00" + last.Key }

// readAnyChange covers the whole account, but stops at the first page with another writer's change.
func (b *Backfill) readAnyChange(ctx context.Context, account string) (changes *liveChanges, err error) {
	changes = &liveChanges{names: map[RecordName]record.Position{}}
	var reached RecordName
	for hasMore := true; hasMore && len(changes.names) == 0; {
		reached, hasMore, err = b.readChangePage(ctx, changes, account, reached, "")
		if err == nil {
			err = b.removeMarkedWrites(ctx, changes, account)
		}
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}

func (b *Backfill) queryChangedKeys(
	ctx context.Context, account string, first RecordName, end string,
) (record.Page, error) {
	return b.client.query(ctx, &record.Query{
		Kind: record.QueryChangedKeys, Account: []byte(account), AtUs: b.sinceUs, Limit: record.MaxPageLimit,
		Collection: []byte(first.Collection), Key: []byte(first.Key), End: []byte(end),
	})
}

// readChangePage adds one page of a record.QueryChangedKeys to changes.
func (b *Backfill) readChangePage(
	ctx context.Context, changes *liveChanges, account string, first RecordName, end string,
) (reached RecordName, hasMore bool, _ error) {
	page, err := b.queryChangedKeys(ctx, account, first, end)
	if err != nil {
		return reached, false, err
	}
	isAccountDeleted, err := b.hasForeignDeletion(ctx, account, &page)
	if err != nil {
		return reached, false, err
	}
	if isAccountDeleted || len(page.Rows) > 0 {
		// A line that is left out for a change is missing if a loss takes that change.
		b.writer.trackEpoch(account, page.Revision.Epoch)
	}
	shard := b.selectShard(account)
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	changes.logEnd = cmp.Or(changes.logEnd, page.Revision)
	changes.isAccountDeleted = changes.isAccountDeleted || isAccountDeleted
	for _, row := range page.Rows {
		reached = RecordName{Collection: string(row.Collection), Key: string(row.Key)}
		if !b.own.contains(shard, row.Revision) {
			changes.names[reached] = row.Revision
		}
	}
	return reached, page.HasMore, nil
}
