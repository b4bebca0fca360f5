// Package rebuild brings a restored backup up to date from the damaged cluster that it replaces.
//
// Equal revisions mean equal content, so it reads only the accounts that have changed since the backup, and writes only
// their differences. An account that the damaged cluster cannot read whole keeps its state in the backup. A run may
// end at any time, and the next one completes it.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// minEpochLead is half of what a restore adds to the epochs. The damaged cluster's own failovers never reach it.
const minEpochLead = 1 << 19

// Job is one run. Neither cluster may have other writers.
type Job struct {
	Damaged, Restored *client.Client
	// Timeout bounds each request.
	Timeout time.Duration
	// Concurrency is the most accounts in progress.
	Concurrency int
	// OnDamaged is told of each account whose writes since the backup are lost. Its calls may be concurrent.
	OnDamaged func(account string, isInBackup bool, cause error)

	writer *client.LossTracker
	// maxDamagedEpoch separates the revisions that Restored has inherited from its own.
	maxDamagedEpoch record.Epoch
	counts          struct{ unchanged, updated, deleted, damaged atomic.Int64 }
}

// Counts classifies the accounts that a Job has handled.
type Counts struct {
	Unchanged int64 `json:"unchanged"`
	Updated   int64 `json:"updated"`
	Deleted   int64 `json:"deleted"`
	Damaged   int64 `json:"damaged"`
}

// GetCounts may be called during Run.
func (j *Job) GetCounts() Counts {
	return Counts{j.counts.unchanged.Load(), j.counts.updated.Load(), j.counts.deleted.Load(), j.counts.damaged.Load()}
}

// Run changes nothing unless Restored passes its checks. hasHiddenAccounts says that damage hides some names, so
// accounts that were created since the backup may be lost without a call of OnDamaged.
func (j *Job) Run(ctx context.Context) (hasHiddenAccounts bool, _ error) {
	if err := j.checkClusters(ctx); err != nil {
		return false, err
	}
	if err := j.visitAccounts(ctx, j.Restored, j.checkOwnWrites); err != nil {
		return false, err
	}
	j.writer = j.Restored.NewLossTracker()
	if err := j.visitAccounts(ctx, j.Restored, j.updateAccount); err != nil {
		return false, err
	}
	err := j.visitAccounts(ctx, j.Damaged, j.addAccount)
	if listing, isListing := errors.AsType[listingError](err); isListing {
		hasHiddenAccounts = errors.Is(listing.error, client.ErrDataCorrupt)
	}
	if err != nil && !hasHiddenAccounts {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	return hasHiddenAccounts, j.writer.CheckLosses(ctx)
}

// checkClusters also refuses one cluster as both, and the two in the wrong order.
func (j *Job) checkClusters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	damagedShards, err := j.Damaged.GetShards(ctx)
	if err != nil {
		return fmt.Errorf("the damaged cluster: %w", err)
	}
	restoredShards, err := j.Restored.GetShards(ctx)
	if err != nil {
		return fmt.Errorf("the restored cluster: %w", err)
	}
	for _, shard := range damagedShards {
		j.maxDamagedEpoch = max(j.maxDamagedEpoch, record.Epoch(shard.Epoch))
	}
	for _, shard := range restoredShards {
		if int64(shard.Epoch) < int64(j.maxDamagedEpoch)+minEpochLead {
			return fmt.Errorf("the destination would reuse revisions: its shard %d has epoch %d, and the damaged "+
				"cluster has reached %d. It must be another cluster, from `qshard restore --above-revision %s`",
				shard.Shard, shard.Epoch, j.maxDamagedEpoch,
				record.Revision{Position: record.Position{Epoch: j.maxDamagedEpoch, Index: 1}})
		}
	}
	return nil
}

// checkOwnWrites keeps a run from deleting the accounts of a cluster that is in use.
func (j *Job) checkOwnWrites(ctx context.Context, account client.Account) error {
	if !j.isOwn(account.Revision) {
		return nil
	}
	revision, err := j.getRevision(ctx, j.Damaged, account.Name)
	if revision != "" || errors.Is(err, client.ErrDataCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	// The destination's own expiries write no record.
	if _, hasOwnRecord, err := j.scanRestoredRecords(ctx, account.Name); !hasOwnRecord {
		return err
	}
	return errors.New("it was written in the destination, and the damaged cluster lacks it. " +
		"The destination must be a restored copy that has no other writers; delete the account if it was a test")
}

// isOwn reports whether a revision is of a write in the destination.
func (j *Job) isOwn(revision client.Revision) bool {
	parsed, err := record.ParseRevision(string(revision))
	return err == nil && parsed.Position.Epoch > j.maxDamagedEpoch
}

// getRevision returns "" for an absent account.
func (j *Job) getRevision(ctx context.Context, cluster *client.Client, account string) (client.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	revision, err := cluster.GetAccountRevision(ctx, account)
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	}
	return revision, err
}

// listingError is the end of a list of accounts, all of whose elements have been visited.
type listingError struct{ error }

func (j *Job) visitAccounts(
	ctx context.Context, cluster *client.Client, visit func(context.Context, client.Account) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(j.Concurrency)
	for account, err := range client.WithElementTimeout(ctx, j.Timeout, cluster.Accounts) {
		if err != nil {
			if visitErr := group.Wait(); visitErr != nil {
				return visitErr
			}
			return listingError{fmt.Errorf("list the accounts: %w", err)}
		}
		group.Go(func() error {
			if err := visit(ctx, account); err != nil {
				return fmt.Errorf("account %q: %w", account.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
