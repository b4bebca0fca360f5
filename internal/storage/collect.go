package storage

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxDeleteCount is the most keys that S3 deletes in one request.
const maxDeleteCount = 1000

// garbageQueue holds the tables of all shards that no manifest can name again, the oldest first.
// Deleting one is safe at any later time, however long this node is paused.
type garbageQueue struct {
	tables    []garbageTable
	isRunning bool
	retryAt   time.Duration
}

type garbageTable struct {
	id       table.ID
	queuedAt time.Duration
}

// discardTables deletes those of tables that current, a later manifest, does not name.
func (s *Shard) discardTables(tables []*table.Info, current *manifest.Manifest) {
	live := current.CollectTableIDs()
	var ids []table.ID
	for _, info := range tables {
		if !live[info.ID] {
			s.engine.config.Cache.Forget(info)
			ids = append(ids, info.ID)
		}
	}
	s.deleteTables(ids)
}

// deleteTables queues garbage, or holds it while an export reads it.
func (s *Shard) deleteTables(ids []table.ID) {
	if len(ids) == 0 {
		return
	}
	e, pinned := s.engine, s.collectPinnedTables()
	for _, id := range ids {
		if !pinned[id] {
			e.garbage.tables = append(e.garbage.tables, garbageTable{id, e.executor.Now()})
		} else if !slices.Contains(s.collection.pinned, id) {
			s.collection.pinned = append(s.collection.pinned, id)
		}
	}
}

// deleteUnpinnedTables reconsiders the held garbage after an export has ended or moved on.
func (s *Shard) deleteUnpinnedTables() {
	ids := s.collection.pinned
	s.collection.pinned = nil
	s.deleteTables(ids)
}

func (e *Engine) maybeDeleteGarbage(now time.Duration) {
	queue, delay := &e.garbage, e.config.CollectionDelay
	if queue.isRunning || len(queue.tables) == 0 || now < queue.retryAt {
		return
	}
	if age := now - queue.tables[0].queuedAt; age < delay && (len(queue.tables) < maxDeleteCount || age < delay/8) {
		return
	}
	var keys []string
	for _, garbage := range queue.tables[:min(len(queue.tables), maxDeleteCount)] {
		// The youngest stay, so that reads that are still using them need not start again.
		if now-garbage.queuedAt >= delay/8 {
			keys = append(keys, garbage.id.ObjectKey())
		}
	}
	queue.isRunning = true
	client := e.client.WithMaxAttempts(maxBackgroundAttemptCount)
	e.executor.Spawn(func(ctx context.Context) func() {
		err := client.Delete(bucket.WithPriority(ctx, bucket.PriorityBackground), keys)
		return func() {
			if queue.isRunning = false; err != nil {
				e.stats.FailureCount++
				e.config.Logger.Warn("deleting replaced tables failed", "count", len(keys), "error", err)
				queue.retryAt = e.executor.Now() + e.executor.Jitter(failureDelay)
				return
			}
			e.stats.DeletedTableCount += int64(len(keys))
			queue.tables = slices.Delete(queue.tables, 0, len(keys))
		}
	})
}

// collectionState tracks the search for orphans: tables that a crashed or stale owner wrote but
// never committed, or replaced but never deleted. It costs a LIST, so it follows only an event
// that can leave one: a takeover, a failed job, or an erasure on a shard that was taken over.
type collectionState struct {
	hasPredecessor      bool
	isNeeded, isRunning bool
	// dueAt applies to a busy shard, and retryAt to any.
	dueAt, retryAt time.Duration
	// pinned is the garbage that exports still read.
	pinned []table.ID
}

func (s *Shard) requireCollection(now time.Duration) {
	if e, state := s.engine, &s.collection; !state.isNeeded {
		state.isNeeded, state.dueAt = true, now+e.executor.Jitter(e.config.getErasurePhase()/2)
	}
}

func (s *Shard) maybeCollectOrphans(now time.Duration) {
	state := &s.collection
	if !state.isNeeded || state.isRunning || s.loads.isNeeded || now < state.retryAt || now < state.dueAt && !s.isQuiet(now) {
		return
	}
	state.isNeeded, state.isRunning = false, true
	client, id := s.engine.client.WithMaxAttempts(maxBackgroundAttemptCount), s.id
	var orphans []table.ID
	s.inspect(func(ctx context.Context) (func(), error) {
		objects, err := client.List(bucket.WithPriority(ctx, bucket.PriorityBackground), table.GetKeyPrefix(id))
		return func() { orphans = s.selectOrphans(objects) }, err
	}, func(err error) {
		switch {
		case err != nil:
			state.isNeeded, state.isRunning, state.retryAt = true, false, s.noteBackgroundFailure("listing tables", err)
		case len(orphans) == 0 || s.commits.hasClaimed:
			state.isRunning = false
			s.deleteTables(orphans)
		default:
			// An earlier owner could still commit one of them. Fence it, and then look again.
			s.enqueueCommit(&job{
				shard: s, edit: func(*manifest.Manifest) bool { return true },
				finish: func(error) { state.isNeeded, state.isRunning = true, false },
			})
		}
	})
}

// selectOrphans returns the tables among objects that no manifest can name once this ownership
// has written one. Every later manifest adds only tables that are uncommitted here, or that belong
// to a higher epoch.
func (s *Shard) selectOrphans(objects []bucket.ObjectInfo) (orphans []table.ID) {
	known := s.manifest.CollectTableIDs()
	for _, uncommitted := range s.commits.uncommitted {
		known[uncommitted.id] = true
	}
	for _, object := range objects {
		if id, isTable := table.ParseObjectKey(object.Key); isTable && id.Epoch <= s.epoch && !known[id] {
			orphans = append(orphans, id)
		}
	}
	return orphans
}
