package storage

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// loadState tracks the GETs of a shard's manifest. At most one runs at a time.
type loadState struct {
	// isNeeded stays true until the first load succeeds.
	isNeeded, isRunning bool
	// hasConsumer says that a page of changes has had to wait.
	hasConsumer bool
	// hasFailed says that the last load must be repeated at retryAt.
	hasFailed bool
	retryAt   time.Duration
	// The stored manifest was last seen at checkedAt. The log then ended at checkedIndex.
	checkedAt    time.Duration
	checkedIndex uint64
	// No later owner had written the manifest by ownershipCheckedAt.
	ownershipCheckedAt time.Duration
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

// maybeCheckManifest repeats a failed load, and checks that a shard that takes writes still has its manifest.
func (s *Shard) maybeCheckManifest(now time.Duration) {
	state, known := &s.loads, s.manifest
	switch {
	case state.isRunning || s.canDeferLoad():
	case state.isNeeded || state.hasFailed || s.getCorruption() != nil:
		if now >= state.retryAt {
			s.reloadManifest(func(*record.Error) {})
		}
	case now-state.checkedAt >= bucket.AuditInterval &&
		s.applied.Index > state.checkedIndex && known != nil && known.Sequence > 0:
		state.checkedAt, state.checkedIndex = now, s.applied.Index
		client := s.engine.client.WithMaxAttempts(maxAttemptCount)
		s.engine.executor.Spawn(func(ctx context.Context) func() {
			object, _ := client.Get(bucket.WithPriority(ctx, bucket.PriorityBackground),
				manifest.GetObjectKey(known.Shard), bucket.Range{Length: 1})
			return func() {
				if object.ETag != known.ETag && s.manifest == known && !s.commits.isRunning {
					s.reloadManifest(func(*record.Error) {})
				}
			}
		})
	}
}

// canDeferLoad paces the first loads that reads will not need, and on a saturated node all for which no read or
// checkpoint waits. A thousand at once would take a fifth of its processor time during the takeover. See
// journal/decisions/saturated-failovers.md.
func (s *Shard) canDeferLoad() bool {
	e, maxCount := s.engine, maxInspectionCount
	if s.loads.isNeeded && e.manifestLoadCount >= e.config.getMaxJobCount() {
		return true
	}
	if e.warming.isYielding && !s.loads.hasConsumer {
		maxCount = 1
	}
	return s.loads.isNeeded && !s.checkpoints.isScheduled && e.manifestLoadCount >= maxCount &&
		(e.warming.isThrottled[cache.LaneBackground] || e.warming.isYielding || s.getReadManifest() != nil)
}

func (s *Shard) maybeLoadManifest() {
	e, state := s.engine, &s.loads
	if state.isRunning || len(state.nextWaiters) == 0 && (!state.isNeeded || s.canDeferLoad()) {
		return
	}
	state.isRunning, state.waiters, state.nextWaiters = true, state.nextWaiters, nil
	e.manifestLoadCount++
	client, id, epoch, known := e.client.WithMaxAttempts(maxAttemptCount), s.id, s.epoch, s.manifest
	listed := known
	if f := e.findFollowedShard(id); f != nil && known == nil {
		listed = f.manifest
	}
	e.executor.Spawn(func(ctx context.Context) func() {
		loaded, err := manifest.Reload(ctx, client, id, listed)
		if err == nil {
			err = integrity.CheckOrigin(ctx, client, loaded, e.config.ClusterID, epoch)
		}
		return func() {
			e.manifestLoadCount--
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
	}
	s.noteManifestResult(err)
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

// noteManifestResult records what a load or a swap has found out about the stored manifest.
func (s *Shard) noteManifestResult(err error) {
	state, executor := &s.loads, s.engine.executor
	hadFailed := state.hasFailed
	state.hasFailed = err != nil
	damage, isDamaged := errors.AsType[*record.Error](err)
	if err != nil && !isDamaged {
		state.retryAt = s.noteJobResult(status.JobRead, err)
		return
	}
	state.checkedAt, state.retryAt = executor.Now(), executor.Now()+bucket.RepairCheckInterval
	if hadFailed {
		s.noteJobResult(status.JobRead, nil)
	}
	if damage != nil {
		damage = s.maybeStoreManifestCopy(damage)
	}
	s.setCorruption(&s.failures.manifestDamage, damage)
}

// adoptManifest takes a manifest that integrity.CheckOrigin has accepted. known is the shard's from before the
// request, if it had one.
func (s *Shard) adoptManifest(loaded, known *manifest.Manifest) error {
	if loaded.Epoch > s.epoch {
		s.stop(record.Errorf(record.CodeNotOwner, "shard %d has an owner in epoch %d, after this node's epoch %d",
			s.id, loaded.Epoch, s.epoch))
		return nil
	}
	if known != nil && !loaded.IsDescendantOf(known) {
		return integrity.NewManifestError(loaded, "version %d at revision %s was stored before",
			known.Sequence, known.Checkpoint.Position)
	}
	if err := integrity.CheckFloor(loaded, s.base.Position); err != nil {
		return err
	}
	if s.manifest == known && known != nil && loaded.Sequence == known.Sequence && loaded.ETag != known.ETag {
		s.manifest = new(*known)
		s.manifest.ETag = loaded.ETag
	}
	if s.manifest == nil || loaded.Sequence > s.manifest.Sequence {
		s.installManifest(loaded)
		if !s.commits.hasClaimed {
			s.commits.adoptedCount++
			s.collection.needsAudit, s.collection.retryAt = true, 0
			s.requireCollection(s.engine.executor.Now())
		}
	}
	return nil
}

// installManifest makes next the shard's state.
func (s *Shard) installManifest(next *manifest.Manifest) {
	if next.ClusterID == "" {
		s.changelog.NoteUntimedWrites()
	}
	s.retireMemtables(next)
	s.setManifest(next)
	s.noteManifest()
	s.loads.checkedIndex = max(s.loads.checkedIndex, next.Checkpoint.Position.Index)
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
	s.manifest, s.totals, s.garbage.Version = next, totals, next.GetMarker()
}

// resolveMissingTable decides what a 404 meant. It calls done, later, with nil if the table was
// replaced, so that the caller may start again.
func (s *Shard) resolveMissingTable(id table.ID, done func(*record.Error)) {
	s.reloadManifest(func(failure *record.Error) {
		if failure == nil && s.failure == nil && len(s.manifest.SelectUnnamed([]table.ID{id})) == 0 {
			failure = s.describeFailure(record.NewCorruptionError(id.ObjectKey(), bucket.ErrNotFound))
		}
		done(failure)
	})
}

// newBackgroundSource returns the Source of a background task.
func (e *Engine) newBackgroundSource(ctx context.Context, priority bucket.Priority) *reader.Source {
	return reader.NewSource(bucket.WithPriority(ctx, priority),
		e.client.WithMaxAttempts(bucket.JobAttemptCount), e.config.Cache, nil)
}

// ReadCheckpoint returns the checkpoint in a shard's manifest, or zero if the shard has never had one.
// A manifest that violates constraint gives a *record.Error with CodeDataCorrupt. It is task code.
func (e *Engine) ReadCheckpoint(ctx context.Context, constraint integrity.Constraint) (record.Checkpoint, error) {
	return integrity.ReadCheckpoint(ctx, e.client, e.config.ClusterID, constraint)
}
