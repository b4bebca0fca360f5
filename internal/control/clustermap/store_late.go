package clustermap

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

// LateReplyDelay is enough for another process to commit a version and advance the root, for the bucket to lose that
// number, and for a late PUT to create it again. Only the root then has the committed content.
const LateReplyDelay = 6 * time.Second

// SpawnRead runs read in a task, and passes its result to onResult on the event loop. If that is a later version than
// known and took LateReplyDelay, it first compares it with the root, which read may have fetched before the commit.
func SpawnRead(
	executor task.Executor, client bucket.Client, known *Map,
	read func(context.Context) (Stored, error), onResult func(Stored, error),
) {
	startedAt := executor.Now()
	executor.Spawn(func(ctx context.Context) func() {
		found, err := read(ctx)
		return func() {
			isLate := executor.Now()-startedAt >= LateReplyDelay
			if err != nil || !isLate || found.Version <= known.Version || !found.HasNumberedNextVersion() {
				onResult(found, err)
				return
			}
			executor.Spawn(func(ctx context.Context) func() {
				found, err := preferRoot(bucket.WithPriority(ctx, bucket.PriorityMap), client, found)
				return func() { onResult(found, err) }
			})
		}
	})
}

// preferRoot reads the root after found, and returns it unless found is later.
func preferRoot(ctx context.Context, client bucket.Client, found Stored) (Stored, error) {
	root, err := readRoot(ctx, client)
	if err == nil {
		err = checkVersion(found.ClusterID, 0, root.Map)
	}
	if err != nil {
		return Stored{}, err
	} else if root.Version < found.Version {
		return found, nil
	}
	return root, nil
}

// searchAfterRoot is search for a task that has no clock, and so cannot tell how old root is.
func searchAfterRoot(ctx context.Context, client bucket.Client, root Stored) (_ Stored, isNumbered bool, _ error) {
	newest, isNumbered, err := search(ctx, client, root)
	if err == nil && newest.Version > root.Version {
		newest, err = preferRoot(ctx, client, newest)
	}
	return newest, isNumbered, err
}
