package client

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

const lossCheckConcurrency = 64

var errTrackedClusterLeft = record.Errorf(record.CodeOutcomeUnknown,
	"a switchover or a promotion has followed writes of this run, so their cluster's loss reports cannot be checked")

// LossTracker sends the writes of a long job, and can tell afterwards whether a shard may have lost any of them.
// It is safe for concurrent use.
type LossTracker struct {
	client *Client
	mutex  sync.Mutex
	// firstWrites has each shard's acknowledged write of the lowest epoch.
	firstWrites map[record.ShardID]trackedWrite
}

type trackedWrite struct {
	account, clusterID string
	epoch              record.Epoch
}

// NewLossTracker returns a LossTracker without writes.
func (c *Client) NewLossTracker() *LossTracker {
	return &LossTracker{client: c, firstWrites: map[record.ShardID]trackedWrite{}}
}

// Write is Client.Write.
func (t *LossTracker) Write(ctx context.Context, write Write) (Revision, error) {
	revision, err := t.client.Write(ctx, write)
	if err != nil {
		return "", err
	}
	position, err := record.ParsePosition(string(revision))
	t.trackEpoch(write.Account, position.Epoch)
	return revision, err
}

// trackEpoch makes CheckLosses cover what an account's shard has acknowledged in epoch.
func (t *LossTracker) trackEpoch(account string, epoch record.Epoch) {
	table := t.client.routes.Load()
	shard := table.selectShard(record.HashAccount([]byte(account)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if first, exists := t.firstWrites[shard]; !exists || epoch < first.epoch {
		t.firstWrites[shard] = trackedWrite{account, table.clusterID, epoch}
	}
}

// CheckLosses returns ErrOutcomeUnknown if a shard has reported a loss since it acknowledged one of the writes.
func (t *LossTracker) CheckLosses(ctx context.Context) error {
	t.mutex.Lock()
	firstWrites := maps.Clone(t.firstWrites)
	t.mutex.Unlock()
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(lossCheckConcurrency)
	for shard, first := range firstWrites {
		checks.Go(func() error {
			return t.client.runLossCheck(ctx, first.clusterID, func(ctx context.Context) error {
				// A report that concerns the write has a later epoch.
				present, err := t.client.readPresent(ctx, []byte(first.account))
				if err != nil || present.LossEpoch <= first.epoch {
					return err
				}
				start := change.Position{Shard: shard, LossEpoch: first.epoch}
				return t.client.checkLossSince(ctx, []byte(first.account), start)
			})
		})
	}
	return checks.Wait()
}

// runLossCheck runs check in the cluster that has acknowledged the writes.
func (c *Client) runLossCheck(ctx context.Context, clusterID string, check func(context.Context) error) error {
	err := c.runWithoutResult(bindToCluster(ctx, clusterID), check)
	if c.hasLeftCluster(clusterID) || isNotPrimary(err) {
		return errTrackedClusterLeft
	}
	return err
}
