package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
)

// copyGroups creates the groups that are newer than the backup. Their consumers would otherwise create them at the
// present, and so skip the writes that the run has copied.
func (j *Job) copyGroups(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(j.Concurrency)
	for shard := range j.shardCount {
		workers.Go(func() error { return j.copyShardGroups(ctx, shard) })
	}
	return workers.Wait()
}

func (j *Job) copyShardGroups(ctx context.Context, shard int) error {
	for after := ""; ; {
		listContext, cancel := context.WithTimeout(ctx, j.Timeout)
		names, err := client.Gateway{Client: j.Damaged}.ListGroups(listContext, shard, after)
		cancel()
		if err != nil || len(names) == 0 {
			return j.reportLastingFailure("list the damaged cluster's groups", err)
		}
		for _, after = range names {
			if err := j.reportLastingFailure(fmt.Sprintf("copy group %q", after), j.copyGroup(ctx, after)); err != nil {
				return err
			}
		}
	}
}

// reportLastingFailure returns only an error that a repeat of the run may resolve. The others come from damage, a
// group beyond the retention, a token without the verb changes, or a node of an earlier release.
func (j *Job) reportLastingFailure(action string, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %w", action, err)
	for _, lasting := range []error{
		client.ErrDataCorrupt, client.ErrCursorExpired, client.ErrPermissionDenied, client.ErrNotFound,
		client.ErrInvalidArgument,
	} {
		if errors.Is(err, lasting) {
			j.OnUncopiedGroups(err)
			return nil
		}
	}
	return err
}

func (j *Job) copyGroup(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	group, err := j.Damaged.GetGroup(ctx, name)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	since := findRestartTime(&group)
	switch copied, err := j.Restored.GetGroup(ctx, name); {
	case errors.Is(err, client.ErrNotFound):
	case err != nil:
		return err
	case copied.AccountPrefix == group.AccountPrefix && slices.Equal(copied.Collections, group.Collections) &&
		len(copied.Partitions) == len(group.Partitions) &&
		(!j.isFromBackup(&copied) || !findRestartTime(&copied).After(since)):
		return nil
	default:
		// The group was deleted and created again since the backup.
		if err := j.Restored.DeleteGroup(ctx, name); err != nil {
			return err
		}
	}
	// Only a poll creates a group. Its page comes again after the shortest lease.
	_, err = j.Restored.PollGroup(ctx, name, client.GroupOptions{
		Since: since, PartitionCount: len(group.Partitions), Collections: group.Collections,
		AccountPrefix: group.AccountPrefix, Limit: 1, LeaseDuration: time.Second,
	})
	return err
}

// isFromBackup is false once a run or a consumer has given a group of the destination a position there.
func (j *Job) isFromBackup(group *client.Group) bool {
	cursor := change.PeekCursor(group.Partitions[0].Cursor)
	return !cursor.IsFromCluster(j.Restored.GetClusterID())
}

// findRestartTime returns a time from which no partition skips an uncommitted change.
func findRestartTime(group *client.Group) (earliest time.Time) {
	for index, partition := range group.Partitions {
		if since := change.PeekCursor(partition.Cursor).GetRestartTime(); index == 0 || since.Before(earliest) {
			earliest = since
		}
	}
	return earliest
}
