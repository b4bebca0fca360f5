package storage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxDamagedTableCount bounds the damaged tables that one shard reports and checks.
	maxDamagedTableCount = 16
	// repairCheckBytesPerSecond spaces the checks of damaged tables, each of which may read all of one.
	repairCheckBytesPerSecond = 4 << 20
)

// failureState is what is wrong with a shard's objects and jobs.
type failureState struct {
	// manifestDamage is set while the manifest is missing, old or foreign, and auditDamage while its
	// tables suggest so. Either marks the shard corrupt: it refuses writes, and commits and deletes nothing,
	// so that putting the right object back repairs it.
	manifestDamage, auditDamage *record.Error

	// copyKey names the copy of the manifest that is stored, or being stored.
	copyKey string

	damagedTables []damagedTable
	isChecking    bool
	checkAt       time.Duration

	// jobErrors has the jobs whose last attempt failed.
	jobErrors map[status.Job]error
}

type damagedTable struct {
	id     table.ID
	damage *record.Error
}

func isCorruption(err error) bool { return record.IsCorruption(err) }

// getCorruption returns why the shard is marked corrupt, or nil.
func (s *Shard) getCorruption() *record.Error {
	if s.failures.manifestDamage != nil {
		return s.failures.manifestDamage
	}
	return s.failures.auditDamage
}

// setCorruption sets or clears one of the two reasons in failureState.
func (s *Shard) setCorruption(reason **record.Error, damage *record.Error) {
	wasCorrupt := s.getCorruption() != nil
	*reason = damage
	switch {
	case damage != nil && !wasCorrupt:
		s.engine.config.Logger.Error("a shard refuses writes until its manifest is restored",
			"shard", s.id, "error", damage)
		releaseLimits(s.commits.queue...)
	case wasCorrupt && s.getCorruption() == nil:
		s.engine.config.Logger.Info("a shard's manifest was restored", "shard", s.id)
		// The repair may have moved the copy.
		s.failures.copyKey = ""
		// The garbage that came due meanwhile was kept.
		s.requireCollection(s.engine.executor.Now())
		s.resumeJobs()
	}
	s.updateRefusal()
}

// maybeStoreManifestCopy saves the manifest in memory, which may be the only one left, beside the damaged
// object. It returns damage with the copy's key.
func (s *Shard) maybeStoreManifestCopy(damage *record.Error) *record.Error {
	m, state := s.manifest, &s.failures
	if m == nil || m.Sequence == 0 || state.auditDamage != nil || s.failure != nil {
		return damage
	}
	key := m.GetCopyKey()
	if client := s.engine.client.WithMaxAttempts(bucket.JobAttemptCount); state.copyKey != key {
		state.copyKey = key
		// The copy has users' keys. It gets the expiry of this moment, at which no erasure has replaced m.
		permitted := client.WithFixedExpiry(bucket.WithPriority(context.Background(), bucket.PriorityCheckpoint))
		s.engine.executor.Spawn(func(ctx context.Context) func() {
			ctx = bucket.WithExpiry(ctx, func(context.Context) (int64, error) { return bucket.GetExpiry(permitted) })
			if client.Create(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), key, m.Encode()) == nil {
				return nil
			}
			// The next check of the manifest tries again.
			return func() { state.copyKey = "" }
		})
	}
	described := *damage
	described.Message += "; the owner saves its version as " + key
	return &described
}

func (s *Shard) updateRefusal() {
	s.mayRefuseWrites = s.getCorruption() != nil || s.failures.jobErrors[status.JobCheckpoint] != nil
}

// CheckWritable returns why the shard must refuse a new write, or nil. A shard whose checkpoints fail
// may use only as much memory as is still free, so that it leaves capacity for the others.
func (s *Shard) CheckWritable() *record.Error {
	switch {
	case !s.mayRefuseWrites:
		return nil
	case s.getCorruption() != nil:
		return s.getCorruption()
	case s.memtableBytes > s.engine.FreeBytes():
		return record.Errorf(record.CodeBufferFull,
			"shard %d has used its share of the node's memory, and its checkpoints fail", s.id)
	}
	return nil
}

// resumeJobs forgets the failures that a repaired object has caused.
func (s *Shard) resumeJobs() {
	s.checkpoints.retryAt, s.commits.retryAt, s.compactions.retryAt, s.collection.retryAt = 0, 0, 0, 0
	s.erasures.retryAt, s.compactions.needsReview = 0, true
	maps.DeleteFunc(s.failures.jobErrors, func(_ status.Job, err error) bool { return isCorruption(err) })
}

// noteJobResult records how a background task has ended, and returns the time of the next attempt.
func (s *Shard) noteJobResult(job status.Job, err error) (retryAt time.Duration) {
	e, state, delay := s.engine, &s.failures, failureDelay
	defer s.updateRefusal()
	if err == nil || s.failure != nil || errors.Is(err, errSuperseded) {
		delete(state.jobErrors, job)
		return 0
	}
	if state.jobErrors == nil {
		state.jobErrors = map[status.Job]error{}
	}
	e.stats.FailureCount++
	switch {
	case isCorruption(err):
		delay = corruptionDelay
	case errors.Is(err, manifest.ErrInvalid):
		delay = corruptionDelay
		e.config.Logger.Error("a storage task failed", "shard", s.id, "operation", job, "error", err)
	default:
		e.config.Logger.Warn("a storage task failed", "shard", s.id, "operation", job, "error", err)
	}
	state.jobErrors[job] = err
	return e.executor.Now() + e.executor.Jitter(delay)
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
	s.noteCorruption(failure)
	return failure
}

// noteCorruption records err if it names a damaged object.
func (s *Shard) noteCorruption(err error) {
	damage, isDescribed := errors.AsType[*record.Error](err)
	if isDescribed && damage.Code == record.CodeDataCorrupt && s.failure == nil {
		s.noteDamage(damage)
	}
}

// noteDamage counts a damaged object and, if it is a table, reports it until it is repaired or replaced.
func (s *Shard) noteDamage(damage *record.Error) {
	e, state := s.engine, &s.failures
	e.stats.CorruptionCount++
	id, isTable := table.ParseObjectKey(damage.ObjectKey)
	if !isTable || s.isDamaged(id) || len(state.damagedTables) == maxDamagedTableCount {
		return
	}
	e.config.Logger.Error("a stored object is missing or damaged", "shard", s.id, "error", damage)
	state.damagedTables = append(state.damagedTables, damagedTable{id, damage})
	// A pending audit tells whether the manifest is the cause.
	s.collection.dueAt = 0
}

func (s *Shard) isDamaged(id table.ID) bool {
	return slices.ContainsFunc(s.failures.damagedTables, func(damaged damagedTable) bool { return damaged.id == id })
}

// maybeCheckRepairs reads the damaged tables again, and forgets those that are intact or no longer needed.
func (s *Shard) maybeCheckRepairs(now time.Duration) {
	e, state := s.engine, &s.failures
	if len(state.damagedTables) == 0 || state.isChecking || now < state.checkAt {
		return
	}
	checkedCount, delay := len(state.damagedTables), bucket.RepairCheckInterval
	tables := slices.DeleteFunc(slices.Collect(s.manifest.AllTables()), func(info *table.Info) bool {
		return !s.isDamaged(info.ID)
	})
	client, checkpoint := e.client.WithMaxAttempts(bucket.JobAttemptCount), s.manifest.Checkpoint.Position
	state.isChecking = true
	s.inspect(func(ctx context.Context) (func(), error) {
		remaining := map[table.ID]bool{}
		for _, info := range tables {
			err := integrity.VerifyTable(bucket.WithPriority(ctx, bucket.PriorityBackground), client, info, checkpoint)
			remaining[info.ID] = err != nil
			if isCorruption(err) {
				delay += time.Duration(info.SizeBytes()) * time.Second / repairCheckBytesPerSecond
			}
		}
		return func() { s.forgetRepairedTables(checkedCount, remaining) }, nil
	}, func(error) { state.isChecking, state.checkAt = false, e.executor.Now()+delay })
}

func (s *Shard) forgetRepairedTables(checkedCount int, remaining map[table.ID]bool) {
	state := &s.failures
	kept := slices.DeleteFunc(slices.Clone(state.damagedTables[:checkedCount]), func(damaged damagedTable) bool {
		return !remaining[damaged.id]
	})
	if len(kept) == checkedCount {
		return
	}
	if checkedCount == maxDamagedTableCount {
		s.collection.isNeeded, s.collection.dueAt = true, 0
	}
	state.damagedTables = append(kept, state.damagedTables[checkedCount:]...)
	s.resumeJobs()
}

// ListFailures describes the damaged objects and the failed jobs of all open shards.
func (e *Engine) ListFailures() (failures []status.Failure) {
	for _, s := range e.shards {
		failures = s.appendFailures(failures)
	}
	if err := cmp.Or(e.config.Cache.GetDiskError(), e.checkCatalogMemory()); err != nil {
		failures = append(failures, status.NewFailure(status.JobDiskCache, status.NoShard, err, false))
	}
	if err := e.garbage.GetStats().Err; err != nil {
		failures = append(failures, status.NewFailure(status.JobCollection, status.NoShard, err, false))
	}
	return failures
}

func (s *Shard) appendFailures(failures []status.Failure) []status.Failure {
	add := func(job status.Job, err error, refusesWrites bool) {
		failures = append(failures, status.NewFailure(job, int(s.id), err, refusesWrites))
	}
	if damage := s.getCorruption(); damage != nil {
		add(status.JobCheckpoint, damage, true)
	}
	for _, damaged := range s.failures.damagedTables {
		add(status.JobRead, damaged.damage, false)
	}
	for _, job := range [...]status.Job{
		status.JobRead, status.JobCheckpoint, status.JobCompaction, status.JobCollection,
	} {
		if err := s.failures.jobErrors[job]; err != nil {
			add(job, err, job == status.JobCheckpoint && s.CheckWritable() != nil)
		}
	}
	if err := s.checkErasureDeadline(); err != nil {
		add(status.JobErasure, err, false)
	}
	return failures
}

// countCorruptBytes returns the memtables that no checkpoint can free.
func (e *Engine) countCorruptBytes() (sizeBytes int64) {
	for _, s := range e.shards {
		if s.mayRefuseWrites && s.getCorruption() != nil {
			sizeBytes += s.memtableBytes
		}
	}
	return sizeBytes
}
