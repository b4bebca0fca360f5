package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// maxBatchBytes leaves space in a write for one more value of the largest size.
	maxBatchBytes = record.MaxWriteValueBytes - 2*record.MaxValueBytes
	// maxBatchOperationCount leaves space for the marker.
	maxBatchOperationCount = record.MaxV4OperationCount - 1
)

var (
	errLostWrites = errors.New("the damaged cluster lacks writes that the destination has, and nothing proves " +
		"that they were deleted, so only its later changes apply")
	errOvertaken = errors.New("the account has changed in the destination since it was checked")
)

// addAccount takes an account of the damaged cluster, and leaves those that the destination has to updateAccount.
func (j *Job) addAccount(ctx context.Context, account client.Account) error {
	if revision, err := j.getRevision(ctx, j.Restored, account.Name); err != nil || revision != "" {
		return err
	}
	return j.updateAccount(ctx, client.Account{Name: account.Name})
}

// updateAccount takes an account with its revision in the destination, which is empty if that lacks it.
func (j *Job) updateAccount(ctx context.Context, restored client.Account) error {
	for {
		u := accountUpdate{Job: j, account: restored.Name}
		err := u.apply(ctx, restored.Revision)
		switch {
		case errors.Is(err, errOvertaken):
			if restored.Revision, err = j.getRevision(ctx, j.Restored, restored.Name); err != nil {
				return err
			}
			continue
		case u.damage != nil && err == nil:
			j.counts.damaged.Add(1)
			j.OnDamaged(restored.Name, restored.Revision != "" || errors.Is(u.damage, errLostWrites), u.damage)
		case err != nil && u.hasWritten:
			return fmt.Errorf("it is partly updated: %w", err)
		case err != nil:
			return err
		case !u.hasWritten:
			j.counts.unchanged.Add(1)
		case u.destination.revision == "":
			j.counts.deleted.Add(1)
		default:
			j.counts.updated.Add(1)
		}
		return nil
	}
}

// accountUpdate is one attempt to bring an account up to date.
type accountUpdate struct {
	*Job
	account string
	// destination follows the attempt's writes.
	destination provenance
	history     accountHistory
	hasWritten  bool
	// damage is why the account differs from the damaged cluster's afterwards, or nil.
	damage error
}

// apply takes the account's revision in the destination.
func (u *accountUpdate) apply(ctx context.Context, restoredRevision client.Revision) error {
	revision, err := u.getRevision(ctx, u.Damaged, u.account)
	if err != nil || revision == restoredRevision {
		return u.recordCorruption(err)
	}
	if u.destination, err = u.loadProvenance(ctx, u.account, restoredRevision); err != nil {
		return err
	}
	source, last := getPosition(revision), u.destination.getLastMarker()
	switch {
	case last.isComplete && last.source == source:
		return nil
	case restoredRevision == "" && !source.IsAfter(u.destination.shard.backupEnd):
		// The backup has this revision, and a deletion after it.
		u.damage = errLostWrites
		return nil
	}
	// The backup's state must stay until the newer one has proved readable.
	for _, err := range u.exportRecords(ctx, u.Damaged, u.account) {
		if err != nil {
			return u.recordCorruption(err)
		}
	}
	if u.history, err = u.newAccountHistory(ctx, u.account, u.destination, source); err != nil {
		return err
	}
	if restoredRevision != "" {
		// The bytes of an account that was deleted and created again must be erased too.
		isDeleted, err := u.history.hasLaterDeletion(ctx)
		if isDeleted {
			err = u.deleteAccount(ctx)
		} else if revision == "" {
			u.damage = errLostWrites
		}
		if err != nil || revision == "" {
			return err
		}
	}
	return u.writeDifferences(ctx, source)
}

// recordCorruption returns any error of the damaged cluster that does not concern the account alone.
func (u *accountUpdate) recordCorruption(err error) error {
	if errors.Is(err, client.ErrDataCorrupt) || isExpiryBlockedByDamage(err) {
		u.damage = err
		return nil
	}
	return err
}

// isExpiryBlockedByDamage recognizes how a release before cluster version 6 refuses an account with an expired record,
// for as long as an object is damaged. Only the message tells that from an outage.
func isExpiryBlockedByDamage(err error) bool {
	return errors.Is(err, client.ErrUnavailable) &&
		strings.Contains(err.Error(), "the shard cannot delete an expired record: object ")
}

// exportRecords yields nothing for an absent account.
func (j *Job) exportRecords(
	ctx context.Context, cluster *client.Client, account string,
) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		snapshot, err := j.openSnapshot(ctx, cluster, account)
		if err != nil {
			if !errors.Is(err, client.ErrNotFound) {
				yield(nil, err)
			}
			return
		}
		defer snapshot.Close()
		for stored, err := range client.WithElementTimeout(ctx, j.Timeout, snapshot.Records) {
			if !yield(&stored, err) {
				return
			}
		}
	}
}

// writeDifferences copies the damaged cluster's account, whose revision is source.
func (u *accountUpdate) writeDifferences(ctx context.Context, source record.Position) error {
	initial := u.destination
	written := marker{source: record.MaxPosition(source, initial.getLatestSource())}
	c := comparison{
		destination: initial, now: time.Now(),
		isDeletedAfter: func(stored *client.Record, position record.Position) (bool, error) {
			return u.history.isDeletedAfter(ctx, stored, position)
		},
	}
	var batch []client.Operation
	sizeBytes := 0
	current, restored := u.exportRecords(ctx, u.Damaged, u.account), u.exportRecords(ctx, u.Restored, u.account)
	for operation, err := range c.listDifferences(current, restored) {
		if err != nil {
			return err
		}
		if sizeBytes > maxBatchBytes || len(batch) == maxBatchOperationCount {
			if err := u.writeBatch(ctx, batch, written); err != nil {
				return err
			}
			batch, sizeBytes = nil, 0
		}
		batch, sizeBytes = append(batch, operation), sizeBytes+len(operation.Value)
	}
	if written.isComplete = !c.hasLostWrites; c.hasLostWrites {
		u.damage = errLostWrites
	}
	// A marker by itself creates an account without records, and keeps an account's revision from going back.
	completesCopy := written.isComplete && len(initial.markers) > 0 && !initial.getLastMarker().isComplete
	if len(batch) == 0 && !source.IsAfter(initial.getLatestSource()) && !completesCopy {
		return nil
	}
	return u.writeBatch(ctx, batch, written)
}

func (u *accountUpdate) writeBatch(ctx context.Context, batch []client.Operation, written marker) error {
	for index := range batch {
		batch[index].IfAbsent = u.destination.revision == ""
	}
	err := u.write(ctx, client.Write{Operations: append(batch, written.buildOperation())})
	if err == nil {
		written.revision = getPosition(u.destination.revision)
		u.destination.markers = append(slices.Clip(u.destination.markers), written)
	}
	return err
}

func (u *accountUpdate) deleteAccount(ctx context.Context) error {
	operation := buildMarkerOperation(record.FormatDeletionMarkerKey(u.restoreTimeUs))
	err := u.write(ctx, client.Write{DeleteAccount: true, Operations: []client.Operation{operation}})
	if err == nil {
		u.destination = provenance{shard: u.destination.shard}
	}
	return err
}

// write applies only if nothing but expiries has changed the account since u.destination was loaded.
func (u *accountUpdate) write(ctx context.Context, write client.Write) error {
	write.Account, write.IfAccountRevision = u.account, u.destination.revision
	for {
		writeContext, cancel := context.WithTimeout(ctx, u.Timeout)
		revision, err := u.writer.Write(writeContext, write)
		cancel()
		if err == nil {
			u.destination.revision, u.hasWritten = revision, true
		}
		if !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
		logEnd, err := u.checkUnedited(ctx)
		if err != nil {
			return err
		}
		// While records keep expiring, every revision is stale by the time of the write.
		write = client.Gateway{}.RequireNoEditAfter(write, logEnd)
	}
}

// checkUnedited returns errOvertaken unless u.destination still holds, and otherwise the log's end at which it did.
func (u *accountUpdate) checkUnedited(ctx context.Context) (logEnd record.Position, _ error) {
	if u.destination.revision == "" {
		return logEnd, errOvertaken
	}
	edits, err := u.queryEdits(ctx, u.account, getPosition(u.destination.revision))
	if err != nil || hasEdit(&edits) {
		return logEnd, cmp.Or(err, errOvertaken)
	}
	// A loss in the destination removes writes without an edit.
	revision, err := u.getRevision(ctx, u.Restored, u.account)
	if err != nil || revision == "" {
		return logEnd, cmp.Or(err, errOvertaken)
	}
	return edits.Revision, u.checkLastMarker(ctx, u.account, u.destination)
}
