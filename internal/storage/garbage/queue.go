// Package garbage deletes the tables that no manifest can name again, in requests that a node's shards share.
// Deleting such a table is safe at any later time, however long the node is paused, unless the bucket rolls the
// manifest back and a later owner builds on it. So only a shard's present owner deletes what a manifest has named.
package garbage

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxDeleteCount is the most keys that S3 deletes in one request.
	maxDeleteCount = 1000
	retryDelay     = time.Second
)

// Counts counts the tables of one Owner that have entered and left the queue. They leave in order.
type Counts struct{ Queued, Deleted uint64 }

// Owner is one ownership of a shard.
type Owner struct {
	Counts
	GetState func() OwnerState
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
	q.tables = append(q.tables, queuedTable{owner, id, q.Executor.Now(), isUncommitted})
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
	var keys []string
	count := 0
	for ; count < min(len(q.tables), maxDeleteCount) && now-q.tables[count].queuedAt >= minAge; count++ {
		queued := q.tables[count]
		if state := queued.owner.GetState(); state == OwnerCurrent || state != OwnerCorrupt && queued.isUncommitted {
			keys = append(keys, queued.id.ObjectKey())
		} else if state == OwnerUnconfirmed {
			break
		}
	}
	if count == 0 {
		return
	}
	q.isRunning, q.isExpedited = true, false
	client := q.Client.WithMaxAttempts(bucket.JobAttemptCount)
	q.Executor.Spawn(func(ctx context.Context) func() {
		err := client.Delete(bucket.WithPriority(ctx, bucket.PriorityBackground), keys)
		return func() { q.finishDelete(count, len(keys), err) }
	})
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
