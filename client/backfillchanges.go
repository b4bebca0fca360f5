package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
)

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
		if !b.mayReplace(shard, row.Revision) {
			changes.names[reached] = row.Revision
		}
	}
	return reached, page.HasMore, nil
}
