package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// ReadCheckpoint returns the checkpoint in a shard's manifest, or zero if there is no manifest. A
// damaged manifest gives a *record.Error with CodeDataCorrupt. It blocks, so it belongs in a task.
func ReadCheckpoint(ctx context.Context, client bucket.Client, shard record.ShardID) (record.Checkpoint, error) {
	m, err := manifest.Load(ctx, client, shard)
	if err != nil {
		return record.Checkpoint{}, err
	}
	return m.Checkpoint, nil
}

// loadState tracks the GETs of a shard's manifest. At most one runs at a time.
type loadState struct {
	// isNeeded stays true until the first load succeeds.
	isNeeded, isRunning bool
	retryAt             time.Duration
	// waiters get the result of the running load, and nextWaiters that of the one after it.
	waiters, nextWaiters []func(*record.Error)
}

// waitForManifest calls done, later, when a load has ended.
func (s *Shard) waitForManifest(done func(*record.Error)) {
	if s.loads.isRunning {
		s.loads.waiters = append(s.loads.waiters, done)
	} else {
		s.reloadManifest(done)
	}
}

// reloadManifest calls done, later, when a load that starts after this call has ended.
func (s *Shard) reloadManifest(done func(*record.Error)) {
	s.loads.nextWaiters = append(s.loads.nextWaiters, done)
	s.maybeLoadManifest()
}

func (s *Shard) maybeLoadManifest() {
	state := &s.loads
	if state.isRunning || len(state.nextWaiters) == 0 && !state.isNeeded {
		return
	}
	state.isRunning, state.waiters, state.nextWaiters = true, state.nextWaiters, nil
	client, id, known := s.engine.client.WithMaxAttempts(maxAttemptCount), s.id, s.manifest
	s.engine.executor.Spawn(func(ctx context.Context) func() {
		loaded, err := manifest.Load(bucket.WithPriority(ctx, bucket.PriorityRead), client, id)
		return func() {
			if err == nil && s.failure == nil {
				err = s.adoptManifest(loaded, known)
			}
			s.finishLoad(err)
		}
	})
}

func (s *Shard) finishLoad(err error) {
	state := &s.loads
	waiters, failure := state.waiters, s.describeFailure(err)
	if failure == nil && state.isNeeded {
		// A takeover alone is no reason to estimate garbage, which reads much of the metadata.
		s.compactions.estimated = s.totals
		s.warmMetadata()
	}
	if err != nil {
		state.retryAt = s.noteBackgroundFailure("loading the manifest", err)
	}
	state.isRunning, state.waiters = false, nil
	state.isNeeded = state.isNeeded && err != nil && s.failure == nil
	if len(state.nextWaiters) > 0 {
		s.maybeLoadManifest()
	}
	for _, done := range waiters {
		done(failure)
	}
	s.schedule(s.engine.executor.Now())
}

// adoptManifest takes a manifest from the bucket. known is the shard's from before the request,
// if it had one.
func (s *Shard) adoptManifest(loaded, known *manifest.Manifest) error {
	switch {
	case loaded.Epoch > s.epoch:
		s.stop(record.Errorf(record.CodeNotOwner, "shard %d has an owner in epoch %d, after this node's epoch %d", s.id, loaded.Epoch, s.epoch))
	case loaded.Sequence == 0 && (!s.base.Position.IsZero() || known != nil && known.Sequence > 0):
		return record.NewCorruptionError(manifest.GetObjectKey(s.id), bucket.ErrNotFound)
	case s.base.Position.IsAfter(loaded.Checkpoint.Position) || known != nil && known.Sequence > loaded.Sequence:
		return record.NewCorruptionError(manifest.GetObjectKey(s.id),
			fmt.Errorf("version %d at revision %s is older than one that was stored before", loaded.Sequence, loaded.Checkpoint.Position))
	case s.manifest == nil || loaded.Sequence > s.manifest.Sequence:
		s.installManifest(loaded)
	}
	return nil
}

// installManifest makes next the shard's state, and discards what it replaces.
func (s *Shard) installManifest(next *manifest.Manifest) {
	previous := s.manifest
	s.retireMemtables(next)
	s.setManifest(next)
	if previous != nil {
		s.discardTables(slices.Concat(previous.Runs...), next)
	}
	s.noteCheckpointed()
	s.noteTablesChanged()
}

func (s *Shard) setManifest(next *manifest.Manifest) {
	stats, totals := &s.engine.stats, next.ComputeTotals()
	if s.manifest != nil {
		stats.RunCount -= int64(len(s.manifest.Runs))
	}
	stats.RunCount += int64(len(next.Runs))
	stats.TableCount += totals.TableCount - s.totals.TableCount
	stats.StoredBytes += totals.SizeBytes - s.totals.SizeBytes
	s.manifest, s.totals = next, totals
}

// resolveMissingTable decides what a 404 meant. It calls done, later, with nil if the table was
// replaced, so that the caller may start again.
func (s *Shard) resolveMissingTable(id table.ID, done func(*record.Error)) {
	s.reloadManifest(func(failure *record.Error) {
		if failure == nil && s.failure == nil && s.manifest.CollectTableIDs()[id] {
			failure = s.describeFailure(record.NewCorruptionError(id.ObjectKey(), bucket.ErrNotFound))
		}
		done(failure)
	})
}

// describeFailure converts the result of a task into what a client gets.
func (s *Shard) describeFailure(err error) *record.Error {
	if s.failure != nil || err == nil {
		return s.failure
	}
	failure, isDescribed := errors.AsType[*record.Error](err)
	if !isDescribed {
		return record.Errorf(record.CodeUnavailable, "shard %d cannot read its tables: %v", s.id, err)
	}
	if failure.Code == record.CodeDataCorrupt {
		s.engine.stats.CorruptionCount++
	}
	return failure
}

// noteBackgroundFailure records a failed task and returns the time of the next attempt.
func (s *Shard) noteBackgroundFailure(operation string, err error) (retryAt time.Duration) {
	e, delay := s.engine, failureDelay
	if s.failure != nil {
		return 0
	}
	e.stats.FailureCount++
	if isCorruption(err) {
		delay = corruptionDelay
		e.config.Logger.Error("a stored object is missing or damaged", "shard", s.id, "operation", operation, "error", err)
	} else {
		e.config.Logger.Warn("a storage task failed", "shard", s.id, "operation", operation, "error", err)
	}
	return e.executor.Now() + e.executor.Jitter(delay)
}

// newBackgroundSource returns the Source of a background task.
func (e *Engine) newBackgroundSource(ctx context.Context, priority bucket.Priority) *reader.Source {
	return reader.NewSource(bucket.WithPriority(ctx, priority), e.client.WithMaxAttempts(maxBackgroundAttemptCount), e.config.Cache, nil)
}

// warmMetadata loads the indexes, filters and account revisions of a shard that was just opened,
// the newest first, while the cache has room. Reads load whatever this leaves out.
func (s *Shard) warmMetadata() {
	const batchCount = 4
	e, tables := s.engine, slices.Concat(s.manifest.Runs...)
	if e.config.Cache == nil || len(tables) == 0 {
		return
	}
	var warmNextBatch func()
	warmNextBatch = func() {
		if len(tables) == 0 || s.failure != nil || !e.config.Cache.HasMetadataRoom(batchCount*tables[0].MetadataBytes) {
			e.inspections.release(0)
			return
		}
		batch := tables[:min(batchCount, len(tables))]
		tables = tables[len(batch):]
		e.executor.Spawn(func(ctx context.Context) func() {
			_, err := e.newBackgroundSource(ctx, bucket.PriorityBackground).LoadMetadata(batch...)
			return func() {
				// Queueing again lets every shard's newest tables come before any shard's oldest.
				if err == nil {
					e.inspections.acquire(0, warmNextBatch)
				}
				e.inspections.release(0)
			}
		})
	}
	e.inspections.acquire(0, warmNextBatch)
}
