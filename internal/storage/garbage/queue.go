// Package garbage deletes the tables that no manifest can name again, in requests that a node's shards share.
// Deleting such a table is safe at any later time, however long the node is paused, unless the bucket rolls the
// manifest back and a later owner builds on it. So only a shard's present owner deletes what a manifest has named,
// and a Guard first makes such a rollback visible.
package garbage

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxDeleteCount is the most keys that S3 deletes in one request.
	maxDeleteCount = 1000
	retryDelay     = time.Second
	// maxParallelGuardCount bounds the requests that precede one DELETE.
	maxParallelGuardCount = 64
)

// Counts counts the tables of one Owner that have entered and left the queue. They leave in order.
type Counts struct{ Queued, Deleted uint64 }

// Owner is one ownership of a shard.
type Owner struct {
	Counts
	GetState func() OwnerState
	// Version is that of the owner's manifest.
	Version manifest.Marker
	// NewGuard returns the Guard, or nil, for tables that no manifest from version on names.
	NewGuard func(version manifest.Marker) Guard
}

// Guard precedes the DELETE of one Owner's tables that a manifest may have named.
type Guard interface {
	// Prepare is task code. It returns further keys to delete. Unless mayDelete, the tables stay in the bucket.
	Prepare(ctx context.Context, client bucket.Client) (keys []string, mayDelete bool, err error)
	// Finish follows the DELETE, unless that or any Prepare has failed.
	Finish()
}

// OwnerState decides what happens to an Owner's tables that come due.
type OwnerState uint8

const (
	// OwnerCurrent deletes them.
	OwnerCurrent OwnerState = iota
	// OwnerCorrupt leaves all in the bucket, since a restored manifest may name them.
	OwnerCorrupt
	// OwnerUnconfirmed may have been replaced, and postpones those that a manifest may have named.
	OwnerUnconfirmed
	// OwnerFormer leaves those to the next owner's listing.
	OwnerFormer
)

type queuedTable struct {
	owner    *Owner
	id       table.ID
	queuedAt time.Duration
	version  manifest.Marker
	// isUncommitted says that no version of the manifest has named the table.
	isUncommitted bool
}

// Stats has a Queue's cumulative counters, and the result of its last DELETE.
type Stats struct {
	DeletedCount, FailureCount int64
	// LeftCount counts the tables that came due and stayed in the bucket.
	LeftCount int64
	Err       error
}

// Queue holds the garbage of all shards, the oldest first. Its methods belong to the event loop.
type Queue struct {
	Executor task.Executor
	Client   bucket.Client
	Logger   *slog.Logger
	// Delay is how long a table waits for others to share its DELETE.
	Delay time.Duration

	tables                 []queuedTable
	isRunning, isExpedited bool
	retryAt                time.Duration
	stats                  Stats
}

// AddTable queues a table for deletion.
func (q *Queue) AddTable(owner *Owner, id table.ID, isUncommitted bool) {
	q.tables = append(q.tables, queuedTable{owner, id, q.Executor.Now(), owner.Version, isUncommitted})
	owner.Queued++
}

// ListTables returns the queued tables of owner.
func (q *Queue) ListTables(owner *Owner) (ids []table.ID) {
	for _, queued := range q.tables {
		if queued.owner == owner {
			ids = append(ids, queued.id)
		}
	}
	return ids
}

// Expedite shortens the wait for the next DELETE to an eighth of Delay.
func (q *Queue) Expedite() { q.isExpedited = true }

// GetStats returns the current statistics.
func (q *Queue) GetStats() Stats { return q.stats }

// Tick starts a DELETE if one is due.
func (q *Queue) Tick(now time.Duration) {
	if q.isRunning || len(q.tables) == 0 || now < q.retryAt {
		return
	}
	// Younger tables stay, so that reads that are still using them need not start again.
	minAge := q.Delay / 8
	age := now - q.tables[0].queuedAt
	if age < minAge || age < q.Delay && len(q.tables) < maxDeleteCount && !q.isExpedited {
		return
	}
	var due []queuedTable
	count := 0
	for ; count < min(len(q.tables), maxDeleteCount) && now-q.tables[count].queuedAt >= minAge; count++ {
		queued := q.tables[count]
		if state := queued.owner.GetState(); state == OwnerCurrent || state != OwnerCorrupt && queued.isUncommitted {
			due = append(due, queued)
		} else if state == OwnerUnconfirmed {
			break
		}
	}
	if count == 0 {
		return
	}
	q.isRunning, q.isExpedited = true, false
	client, groups := q.Client.WithMaxAttempts(bucket.JobAttemptCount), groupTables(due)
	q.Executor.Spawn(func(ctx context.Context) func() {
		keyCount, err := deleteGroups(bucket.WithPriority(ctx, bucket.PriorityBackground), client, groups)
		return func() {
			for _, g := range groups {
				if err == nil && g.guard != nil {
					g.guard.Finish()
				}
			}
			q.finishDelete(count, keyCount, err)
		}
	})
}

// tableGroup is the tables of a DELETE that have the same Guard, or need none.
type tableGroup struct {
	guard Guard
	keys  []string
}

// groupTables makes a group of the uncommitted tables, and one for each owner of the others.
func groupTables(tables []queuedTable) (groups []tableGroup) {
	indexes := map[*Owner]int{}
	// The last table of an owner has its latest version.
	for _, queued := range slices.Backward(tables) {
		owner := queued.owner
		if queued.isUncommitted {
			owner = nil
		}
		index, exists := indexes[owner]
		if !exists {
			index, indexes[owner], groups = len(groups), len(groups), append(groups, tableGroup{})
			if owner != nil {
				groups[index].guard = owner.NewGuard(queued.version)
			}
		}
		groups[index].keys = append(groups[index].keys, queued.id.ObjectKey())
	}
	return groups
}

// deleteGroups is task code. It returns the number of tables that the guards have permitted.
func deleteGroups(ctx context.Context, client bucket.Client, groups []tableGroup) (tableCount int, err error) {
	guardKeys, tableKeys := make([][]string, len(groups)), make([][]string, len(groups))
	err = client.Runtime.RunParallel(ctx, len(groups), maxParallelGuardCount,
		func(ctx context.Context, index int) (err error) {
			mayDelete := true
			if guard := groups[index].guard; guard != nil {
				guardKeys[index], mayDelete, err = guard.Prepare(ctx, client)
			}
			if mayDelete {
				tableKeys[index] = groups[index].keys
			}
			return err
		})
	tables := slices.Concat(tableKeys...)
	if err == nil {
		err = client.Delete(ctx, append(slices.Concat(guardKeys...), tables...))
	}
	return len(tables), err
}

func (q *Queue) finishDelete(tableCount, keyCount int, err error) {
	q.isRunning, q.stats.Err = false, err
	if err != nil {
		q.stats.FailureCount++
		q.Logger.Warn("deleting replaced tables failed", "count", keyCount, "error", err)
		q.retryAt = q.Executor.Now() + q.Executor.Jitter(retryDelay)
		return
	}
	q.stats.DeletedCount += int64(keyCount)
	q.stats.LeftCount += int64(tableCount - keyCount)
	for _, queued := range q.tables[:tableCount] {
		queued.owner.Deleted++
	}
	q.tables = slices.Delete(q.tables, 0, tableCount)
}
