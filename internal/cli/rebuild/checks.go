package rebuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// minEpochLead is half of what a restore adds to the epochs. The damaged cluster's own failovers never reach it.
const minEpochLead = 1 << 19

var errNoOrigin = errors.New("the destination does not name the cluster that it was restored from; " +
	"restore it with `qshard restore` of this release, and without --as-standby")

// checkClusters requires that the destination is a restored copy of the damaged cluster.
func (j *Job) checkClusters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	if err := j.checkEpochs(ctx); err != nil {
		return err
	}
	// All shards have the same source and time, so any account will do.
	placement, err := j.Restored.GetPlacement(ctx, "account")
	switch {
	case err != nil:
		return fmt.Errorf("the restored cluster: %w", err)
	case placement.Restore == nil:
		return errNoOrigin
	}
	if _, err := j.getShardHistory(ctx, "account"); err != nil {
		return err
	}
	j.restoreTimeUs = placement.Restore.Time.UnixMicro()
	return j.checkRetention(ctx, placement.Restore.Time)
}

// checkOrigin takes one shard of the two clusters. The backup must be of the damaged cluster, or the one from which
// that was itself restored.
func (j *Job) checkOrigin(restored, damaged *client.ShardStatus) error {
	sourceID := restored.Restore.SourceClusterID
	switch {
	case sourceID == j.Damaged.GetClusterID():
		return nil
	case damaged.Restore == nil || damaged.Restore.SourceClusterID != sourceID:
		return fmt.Errorf("the destination was restored from a backup of cluster %s, but --from names cluster %s",
			sourceID, j.Damaged.GetClusterID())
	case damaged.Restore.LastRevision != restored.Restore.LastRevision:
		return fmt.Errorf("the two clusters were restored from different backups of cluster %s: shard %d ends at "+
			"revision %s in the destination's, and at %s in the damaged cluster's; restore the latter backup",
			sourceID, restored.Shard, restored.Restore.LastRevision, damaged.Restore.LastRevision)
	}
	return nil
}

// checkEpochs also refuses one cluster as both, and the two in the wrong order.
func (j *Job) checkEpochs(ctx context.Context) error {
	damagedShards, err := j.Damaged.GetShards(ctx)
	if err != nil {
		return fmt.Errorf("the damaged cluster: %w", err)
	}
	restoredShards, err := j.Restored.GetShards(ctx)
	if err != nil {
		return fmt.Errorf("the restored cluster: %w", err)
	}
	j.shardCount = len(restoredShards)
	var maxDamagedEpoch record.Epoch
	for _, shard := range damagedShards {
		maxDamagedEpoch = max(maxDamagedEpoch, record.Epoch(shard.Epoch))
	}
	for _, shard := range restoredShards {
		if int64(shard.Epoch) < int64(maxDamagedEpoch)+minEpochLead {
			return fmt.Errorf("the destination would reuse revisions: its shard %d has epoch %d, and the damaged "+
				"cluster has reached %d. It must be another cluster, from `qshard restore --above-revision %s`",
				shard.Shard, shard.Epoch, maxDamagedEpoch,
				record.Revision{Position: record.Position{Epoch: maxDamagedEpoch, Index: 1}})
		}
	}
	return nil
}

// checkRetention requires the history in which a run finds its markers, and the deletions of other writers.
func (j *Job) checkRetention(ctx context.Context, restoreTime time.Time) error {
	values, err := j.Restored.GetSettings(ctx)
	if err != nil {
		return fmt.Errorf("the restored cluster: %w", err)
	}
	retention, err := time.ParseDuration(values[settings.HistoryRetentionName])
	if age := time.Since(restoreTime); err == nil && retention <= max(age, 0) {
		return fmt.Errorf("the destination was restored %v ago, and its %s is %v, so its own writes cannot be "+
			"checked; raise that with `qshard settings` until the rebuild is complete",
			age.Round(time.Second), settings.HistoryRetentionName, retention)
	}
	return err
}

// checkOwnWrites keeps a run from changing a cluster that is in use. It passes over the accounts that no run can
// change, in which an operator repeats deletions.
func (j *Job) checkOwnWrites(ctx context.Context, account client.Account) error {
	_, err := j.loadProvenance(ctx, account.Name, account.Revision)
	if errors.Is(err, errOvertaken) {
		// The other run has checked the account, and updateAccount does so again.
		return nil
	}
	if errors.Is(err, ErrInUse) {
		if _, readErr := j.getRevision(ctx, j.Damaged, account.Name); errors.Is(readErr, client.ErrDataCorrupt) {
			return nil
		}
	}
	return err
}
