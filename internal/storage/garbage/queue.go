// Package garbage deletes the tables that no manifest can name again, in requests that a node's shards share.
// Deleting such a table is safe at any later time, however long the node is paused, unless the bucket rolls the
// manifest back and a later owner builds on it. So only a shard's present owner deletes what a manifest has named,
// and a Guard first makes such a rollback visible.
//
// Each owner has its own tables, guard and retries, so that a fault of one shard's objects delays no other's deletions.
package garbage

import (
	"cmp"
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
	// maxParallelCount bounds the running guards of first attempts, and separately the running retries.
	maxParallelCount = 64
	// maxGuardWait is how long a prepared deletion waits for other owners' guards, to share a DELETE with them.
	maxGuardWait = time.Second
)

// Counts counts the tables of one Owner that have entered the queue. The first Deleted of them have left it.
type Counts struct{ Queued, Deleted uint64 }

// Owner is one ownership of a shard.
type Owner struct {
	Counts
	GetState func() OwnerState
	// Version is that of the owner's manifest.
	Version manifest.Marker
	// NewGuard returns the Guard, or nil, for tables that no manifest from version on names.
	NewGuard func(version manifest.Marker) Guard

	// tables has the oldest first.
	tables []queuedTable
	// retryAt is 0 unless the last deletion has failed.
	retryAt time.Duration
}

// Guard precedes the DELETE of one Owner's tables that a manifest may have named.
type Guard interface {
	// Prepare is task code. Its Permit also holds beside an error.
	Prepare(ctx context.Context, client bucket.Client) (Permit, error)
	// Finish follows the DELETE.
	Finish(isDeleted bool)
}

// Permit says what a Guard lets a DELETE remove. The zero value permits nothing.
type Permit struct {
	// Version permits the tables that no manifest from this version on names. The others stay queued.
	Version manifest.Marker
	// IsRefused leaves all tables in the bucket instead.
	IsRefused bool
	// Keys are further objects to delete.
	Keys []string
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
	id table.ID
	// number is the owner's Counts.Queued before this table.
	number   uint64
	queuedAt time.Duration
	version  manifest.Marker
	// isUncommitted says that no version of the manifest has named the table.
	isUncommitted bool
}

// Stats has a Queue's cumulative counters.
type Stats struct {
	DeletedCount, FailureCount int64
	// LeftCount counts the tables that came due and stayed in the bucket.
	LeftCount int64
	// Err is the last failure, while any owner has yet to recover from one.
	Err error
}

// Queue holds the garbage of all shards. Its methods belong to the event loop.
type Queue struct {
	Executor task.Executor
	Client   bucket.Client
	Logger   *slog.Logger
	// Delay is how long a table waits for others to share its DELETE.
	Delay time.Duration

	// owners have tables and no running deletion. They take turns.
	owners []*Owner
	// A first attempt is waiting for its guard's turn, then counts in guardCount, and then is prepared.
	waiting, prepared []*deletion
	guardCount        int
	// sendAt is the latest time for the DELETE of prepared.
	sendAt time.Duration
	// retryCount counts the running retries, and failingCount the owners with a retryAt.
	retryCount, failingCount int
	isExpedited              bool
	stats                    Stats
}

// AddTable queues a table for deletion.
func (q *Queue) AddTable(owner *Owner, id table.ID, isUncommitted bool) {
	if len(owner.tables) == 0 {
		q.owners = append(q.owners, owner)
	}
	owner.tables = append(owner.tables, queuedTable{id, owner.Queued, q.Executor.Now(), owner.Version, isUncommitted})
	owner.Queued++
}

// ListTables returns the queued tables of owner.
func (q *Queue) ListTables(owner *Owner) (ids []table.ID) {
	for _, queued := range owner.tables {
		ids = append(ids, queued.id)
	}
	return ids
}

// Expedite shortens the wait for the next DELETE to an eighth of Delay.
func (q *Queue) Expedite() { q.isExpedited = true }

// GetStats returns the current statistics.
func (q *Queue) GetStats() Stats { return q.stats }

// Tick starts the deletions that are due.
func (q *Queue) Tick(now time.Duration) {
	// Younger tables stay, so that reads that are still using them need not start again.
	maxQueuedAt, freeCount := now-q.Delay/8, 0
	if len(q.waiting) == 0 && q.isBatchDue(now) {
		freeCount = maxDeleteCount
	}
	q.owners = slices.DeleteFunc(q.owners, func(owner *Owner) bool {
		if owner.retryAt == 0 {
			d := newDeletion(owner, maxQueuedAt, freeCount)
			if d != nil {
				q.waiting, q.isExpedited, freeCount = append(q.waiting, d), false, freeCount-len(d.tables)
			}
			return d != nil
		}
		if now < owner.retryAt || q.retryCount >= maxParallelCount {
			return false
		}
		d := newDeletion(owner, maxQueuedAt, maxDeleteCount)
		if d != nil {
			// A retry shares no DELETE, since its keys may be what has failed the last one.
			q.retryCount++
			q.runGuard(d, func() { q.sendDelete([]*deletion{d}) })
		}
		return d != nil
	})
	q.advanceFirstAttempts()
}

func (q *Queue) isBatchDue(now time.Duration) bool {
	count, age := 0, time.Duration(0)
	for _, owner := range q.owners {
		if owner.retryAt == 0 {
			count, age = count+len(owner.tables), max(age, now-owner.tables[0].queuedAt)
		}
	}
	return age >= q.Delay || count >= maxDeleteCount || q.isExpedited
}

func (q *Queue) advanceFirstAttempts() {
	for len(q.waiting) > 0 && q.guardCount < maxParallelCount {
		d := q.waiting[0]
		q.waiting = q.waiting[1:]
		if d.guard == nil {
			q.addPrepared(d)
			continue
		}
		q.guardCount++
		q.runGuard(d, func() {
			q.guardCount--
			q.addPrepared(d)
			q.advanceFirstAttempts()
		})
	}
	if prepared := q.prepared; len(prepared) > 0 && (q.guardCount == 0 || q.Executor.Now() >= q.sendAt) {
		q.prepared = nil
		q.sendDelete(prepared)
	}
}

func (q *Queue) addPrepared(d *deletion) {
	if len(q.prepared) == 0 {
		q.sendAt = q.Executor.Now() + maxGuardWait
	}
	q.prepared = append(q.prepared, d)
}

func (q *Queue) runGuard(d *deletion, done func()) {
	client := q.Client.WithMaxAttempts(bucket.JobAttemptCount)
	q.Executor.Spawn(func(ctx context.Context) func() {
		if d.guard != nil {
			d.permit, d.guardErr = d.guard.Prepare(ctx, client)
		}
		return done
	})
}

func (q *Queue) sendDelete(deletions []*deletion) {
	var keys []string
	for _, d := range deletions {
		keys = d.appendKeys(keys)
	}
	client := q.Client.WithMaxAttempts(bucket.JobAttemptCount)
	q.Executor.Spawn(func(ctx context.Context) func() {
		err := client.Delete(bucket.WithPriority(ctx, bucket.PriorityBackground), keys)
		return func() {
			for _, d := range deletions {
				q.finishDeletion(d, err)
			}
		}
	})
}

func (q *Queue) finishDeletion(d *deletion, deleteErr error) {
	owner := d.owner
	if d.guard != nil {
		d.guard.Finish(deleteErr == nil)
	}
	if deleteErr == nil {
		d.removeTables(&q.stats)
	}
	if len(owner.tables) > 0 {
		q.owners = append(q.owners, owner)
	}
	if owner.retryAt != 0 {
		q.retryCount, q.failingCount, owner.retryAt = q.retryCount-1, q.failingCount-1, 0
	}
	if err := cmp.Or(d.guardErr, deleteErr); err != nil && len(owner.tables) > 0 {
		q.stats.FailureCount++
		q.Logger.Warn("deleting replaced tables failed", "shard", d.tables[0].id.Shard, "error", err)
		q.stats.Err, q.failingCount = err, q.failingCount+1
		owner.retryAt = q.Executor.Now() + q.Executor.Jitter(retryDelay)
	} else if q.failingCount == 0 {
		q.stats.Err = nil
	}
}
