package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxBatchBytes leaves space in a write for one more value of the largest size.
const maxBatchBytes = record.MaxWriteValueBytes - 2*record.MaxValueBytes

// touchOperation deletes an absent record, which creates the account and raises its revision.
var touchOperation = client.Operation{Collection: "$qshard.probe", Key: "1", Delete: true}

// addAccount takes an account of the damaged cluster, and leaves those that the destination has to updateAccount.
func (j *Job) addAccount(ctx context.Context, account client.Account) error {
	if revision, err := j.getRevision(ctx, j.Restored, account.Name); err != nil || revision != "" {
		return err
	}
	return j.updateAccount(ctx, client.Account{Name: account.Name})
}

// updateAccount takes an account with its revision in the destination, which is empty if that lacks it.
func (j *Job) updateAccount(ctx context.Context, restored client.Account) error {
	revision, err := j.getRevision(ctx, j.Damaged, restored.Name)
	if err == nil && revision == restored.Revision {
		j.counts.unchanged.Add(1)
		return nil
	}
	hasOldRecord := false
	if err == nil && revision != "" {
		// The backup's state must stay until the newer one has proved readable.
		hasOldRecord, err = j.findBackedUpRecord(ctx, restored)
	}
	if errors.Is(err, client.ErrDataCorrupt) {
		j.counts.damaged.Add(1)
		j.OnDamaged(restored.Name, restored.Revision != "", err)
		return nil
	}
	// Without such a record the account may have been deleted since, and its earlier bytes must then be erased.
	if err == nil && restored.Revision != "" && !hasOldRecord {
		err = j.write(ctx, client.Write{Account: restored.Name, DeleteAccount: true})
	}
	if err != nil {
		return err
	}
	if revision == "" {
		j.counts.deleted.Add(1)
		return nil
	}
	if err := j.writeDifferences(ctx, restored.Name); err != nil {
		return fmt.Errorf("it may be partly updated: %w", err)
	}
	j.counts.updated.Add(1)
	return nil
}

// findBackedUpRecord reads all of the damaged cluster's account, and reports whether a record precedes the backup.
func (j *Job) findBackedUpRecord(ctx context.Context, restored client.Account) (isFound bool, err error) {
	backedUp := restored.Revision
	if j.isOwn(backedUp) {
		// An expiry or an earlier run has written the account.
		if backedUp, _, err = j.scanRestoredRecords(ctx, restored.Name); err != nil {
			return false, err
		}
	}
	for stored, err := range j.exportRecords(ctx, j.Damaged, restored.Name) {
		if err != nil {
			return false, err
		}
		isFound = isFound || stored.Revision <= backedUp
	}
	return isFound, nil
}

// scanRestoredRecords returns the highest inherited revision among the records of an account in the destination, and
// whether any was written there.
func (j *Job) scanRestoredRecords(
	ctx context.Context, account string,
) (inherited client.Revision, hasOwn bool, _ error) {
	for stored, err := range j.exportRecords(ctx, j.Restored, account) {
		if err != nil {
			return "", false, err
		}
		if j.isOwn(stored.Revision) {
			hasOwn = true
		} else {
			inherited = max(inherited, stored.Revision)
		}
	}
	return inherited, hasOwn, nil
}

// exportRecords yields nothing for an absent account.
func (j *Job) exportRecords(
	ctx context.Context, cluster *client.Client, account string,
) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		openContext, cancel := context.WithTimeout(ctx, j.Timeout)
		defer cancel()
		snapshot, err := cluster.OpenSnapshot(openContext, account, time.Time{})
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

func (j *Job) writeDifferences(ctx context.Context, account string) error {
	write, sizeBytes := client.Write{Account: account, Operations: []client.Operation{touchOperation}}, 0
	current, restored := j.exportRecords(ctx, j.Damaged, account), j.exportRecords(ctx, j.Restored, account)
	for operation, err := range listDifferences(current, restored) {
		if err != nil {
			return err
		}
		if sizeBytes > maxBatchBytes || len(write.Operations) == record.MaxV4OperationCount {
			if err := j.write(ctx, write); err != nil {
				return err
			}
			write.Operations, sizeBytes = nil, 0
		}
		write.Operations, sizeBytes = append(write.Operations, operation), sizeBytes+len(operation.Value)
	}
	return j.write(ctx, write)
}

// listDifferences yields the operations that turn restored into current. Both are ordered by collection and key. A
// record that was written again with the same value counts too, so that its revision does not go back.
func listDifferences(current, restored iter.Seq2[*client.Record, error]) iter.Seq2[client.Operation, error] {
	return func(yield func(client.Operation, error) bool) {
		nextCurrent, stopCurrent := iter.Pull2(current)
		defer stopCurrent()
		nextRestored, stopRestored := iter.Pull2(restored)
		defer stopRestored()
		newer, newerErr, _ := nextCurrent()
		older, olderErr, _ := nextRestored()
		for newerErr == nil && olderErr == nil && (newer != nil || older != nil) {
			order := compareKeys(newer, older)
			switch {
			case order > 0:
				if !yield(client.Operation{Collection: older.Collection, Key: older.Key, Delete: true}, nil) {
					return
				}
			case order < 0 || older.Revision < newer.Revision || !bytes.Equal(older.Value, newer.Value) ||
				!older.ExpiresAt.Equal(newer.ExpiresAt):
				if !yield(client.Operation{
					Collection: newer.Collection, Key: newer.Key, Value: newer.Value, ExpiresAt: newer.ExpiresAt,
				}, nil) {
					return
				}
			}
			if order <= 0 {
				newer, newerErr, _ = nextCurrent()
			}
			if order >= 0 {
				older, olderErr, _ = nextRestored()
			}
		}
		if err := errors.Join(newerErr, olderErr); err != nil {
			yield(client.Operation{}, err)
		}
	}
}

// compareKeys orders nil after all records.
func compareKeys(a, b *client.Record) int {
	switch {
	case a == nil:
		return 1
	case b == nil:
		return -1
	}
	return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.Key, b.Key))
}

func (j *Job) write(ctx context.Context, write client.Write) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	_, err := j.writer.Write(ctx, write)
	return err
}
