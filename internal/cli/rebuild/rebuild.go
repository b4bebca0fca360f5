// Package rebuild brings a restored backup up to date from the damaged cluster that it replaces.
//
// It removes or replaces only what it can prove to be older. The destination's map says where the two histories part,
// and the marker in each write of a run says which revision of the damaged cluster that write copies. So each record
// of the destination has a known position in the damaged cluster's log, and yields only to a put, a delete or an
// account deletion after that position. Any write without a marker, other than an expiry, ends the run.
//
// Equal revisions mean equal content, so it reads only the accounts that have changed since the backup, and writes only
// their differences. An account that the damaged cluster cannot read whole keeps its state in the backup. A run may
// end at any time, and the next one completes it.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Job is one run. It overwrites no other writer of Restored, and may miss concurrent writes to Damaged.
type Job struct {
	Damaged, Restored *client.Client
	// Timeout bounds each request.
	Timeout time.Duration
	// Concurrency is the most accounts in progress.
	Concurrency int
	// OnDamaged is told of each account that Damaged cannot read, or of which it has lost writes that Restored has.
	// Its calls may be concurrent.
	OnDamaged func(account string, isInBackup bool, cause error)
	// OnUncopiedGroups is told why Restored may lack consumer groups of Damaged. Its calls may be concurrent.
	OnUncopiedGroups func(cause error)

	writer writer
	// restoreTimeUs is the time of all queries of changed keys, and so that of the marker of an account deletion.
	restoreTimeUs int64
	shardCount    int
	// shards has a *shardHistory for each record.ShardID that the run has met.
	shards    sync.Map
	revisions revisionIndex
	gapStart  client.HistoryGapStart
	counts    struct{ unchanged, updated, deleted, damaged atomic.Int64 }
}

// writer is implemented by client.LossTracker.
type writer interface {
	Write(context.Context, client.Write) (client.Revision, error)
	CheckLosses(context.Context) error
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
	return j.runWithWriter(ctx, j.Restored.NewLossTracker())
}

func (j *Job) runWithWriter(ctx context.Context, writer writer) (hasHiddenAccounts bool, _ error) {
	j.writer = writer
	if err := j.checkClusters(ctx); err != nil {
		return false, err
	}
	if err := j.visitAccounts(ctx, j.Restored, j.checkOwnWrites); err != nil {
		return false, err
	}
	// This precedes the groups, because only a consumer that has no position yet gets the gap as a loss.
	j.gapStart = j.findGapStart(ctx)
	if err := j.recordHistoryGap(ctx); err != nil {
		return false, fmt.Errorf("record which history the destination lacks: %w", err)
	}
	if err := j.copyGroups(ctx); err != nil {
		return false, err
	}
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
	if err := j.writer.CheckLosses(ctx); err != nil {
		return hasHiddenAccounts, err
	}
	if err := j.recordHistoryGap(ctx); err != nil {
		return hasHiddenAccounts, fmt.Errorf("record which history the destination lacks: %w", err)
	}
	return hasHiddenAccounts, nil
}

// getRevision returns "" for an absent account.
func (j *Job) getRevision(ctx context.Context, cluster *client.Client, account string) (client.Revision, error) {
	query := record.Query{Kind: record.QueryAccount, Account: []byte(account)}
	if cluster == j.Damaged {
		query.AllowUnloggedExpiry()
	}
	page, err := j.query(ctx, cluster, query)
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return client.Revision(page.Timelines.GetRevision(page.Revision).String()), nil
}

func (j *Job) openSnapshot(ctx context.Context, cluster *client.Client, account string) (*client.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	if cluster == j.Damaged {
		return client.Gateway{Client: cluster}.OpenDamagedSnapshot(ctx, account)
	}
	return cluster.OpenSnapshot(ctx, account, time.Time{})
}

func (j *Job) query(ctx context.Context, cluster *client.Client, query record.Query) (record.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	return client.Gateway{Client: cluster}.Query(ctx, &query)
}

// getPosition takes a revision that a client has formatted, and returns the zero position for an absent account.
func getPosition(revision client.Revision) record.Position {
	position, _ := record.ParsePosition(string(revision))
	return position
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
