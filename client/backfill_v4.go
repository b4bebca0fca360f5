package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// At cluster version 4 an account deletion can have no marker, so only BackfillOptions.State identifies it.

// sendUnmarkedDeletion leaves the deletion open in the state until its outcome is there too.
func (b *Backfill) sendUnmarkedDeletion(ctx context.Context, account string, logEnd record.Position) error {
	if err := b.own.openDeletion(account); err != nil {
		return record.Errorf(record.CodeUnavailable, "write the state of the backfill: %v", err)
	}
	err := b.sendWrite(ctx, Write{Account: account, DeleteAccount: true, ifUnchangedAfter: logEnd})
	if !errors.Is(err, ErrOutcomeUnknown) {
		// One that stays open can only cause IsDeleterUnknown.
		_ = b.own.addMark(deletionClosed, account)
	}
	return err
}

// hasForeignDeletion reports whether a page of changed keys names an account deletion by another writer. It has only
// the log index, which a loss reuses. So after a change of epoch, the change stream must tell the whole revision.
func (b *Backfill) hasForeignDeletion(ctx context.Context, account string, page *record.Page) (bool, error) {
	shard, index := b.selectShard(account), page.Snapshot
	current := record.Position{Epoch: page.Revision.Epoch, Index: index}
	if index == 0 || b.own.contains(shard, current) {
		return false, nil
	}
	epochs := b.own.listEpochs(shard, index)
	if len(epochs) == 0 {
		return true, nil
	}
	start, err := b.client.readPresent(ctx, []byte(account))
	if err != nil {
		return false, err
	}
	start.NextIndex = index
	deletion, err := b.client.findChange(ctx, []byte(account), start)
	if err != nil {
		return false, err
	}
	// A change that is missing has no revision, and is no own write.
	found, _ := parseCondition(deletion.Revision)
	isOwn := slices.ContainsFunc(epochs, func(epoch record.Epoch) bool {
		// A state of cluster version 3 has deletions under epoch 0, which is unambiguous only without a loss.
		return epoch == 0 && start.LossEpoch == 0 || found.Position == record.Position{Epoch: epoch, Index: index}
	})
	if isOwn {
		// No other write can have this position, since the log of its epoch has the deletion at that index.
		b.own.addAlias(shard, current)
	}
	return !isOwn, nil
}

// findChange returns the first change of an account's shard from start up to the present, or else
// the zero value. It waits for the flush of writes that precede the present.
func (c *Client) findChange(ctx context.Context, account []byte, start change.Position) (Change, error) {
	partition, err := c.selectPartition(ctx, account)
	if err != nil {
		return Change{}, err
	}
	cursor, err := c.waitForPresent(ctx, partition, noDeadline)
	if err != nil {
		return Change{}, err
	}
	cursor.Positions[0] = start
	options := ChangeOptions{Cursor: cursor.String(), Limit: 1}
	for page, err := range c.CatchUpChanges(ctx, options, time.Until(noDeadline)) {
		if err != nil {
			return Change{}, err
		}
		if len(page.Changes) > 0 {
			return page.Changes[0], nil
		}
	}
	return Change{}, nil
}

// openDeletion syncs the state if that is a file. A deletion whose mark a power cut has lost would count as a user's.
func (o *ownWrites) openDeletion(account string) error {
	err := o.addMark(deletionOpened, account)
	if file, canSync := o.state.(interface{ Sync() error }); canSync && err == nil {
		return file.Sync()
	}
	return err
}

func (o *ownWrites) hasOpenDeletion(account string) bool {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.openDeletionCounts[record.HashAccount([]byte(account))] > 0
}

// listEpochs returns the epochs of the writes that have a log index.
func (o *ownWrites) listEpochs(shard record.ShardID, index uint64) []record.Epoch {
	o.mutex.RLock()
	epochs := slices.Clone(o.epochs[shard])
	o.mutex.RUnlock()
	return slices.DeleteFunc(epochs, func(epoch record.Epoch) bool {
		return !o.contains(shard, record.Position{Epoch: epoch, Index: index})
	})
}
