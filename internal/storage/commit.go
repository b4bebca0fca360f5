package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// commitState serialises a shard's swaps of the manifest. Jobs that finish during one swap share
// the next.
type commitState struct {
	// uncommitted are the tables that a swap of this ownership may still add to the manifest.
	uncommitted []uncommittedTable
	queue       []*job
	isRunning   bool
	retryAt     time.Duration
	// baseSequence is that of the manifest which the running swap replaces.
	baseSequence uint64
	// hasClaimed is true once this ownership has written the manifest. From then on, no swap of an
	// earlier one can succeed.
	hasClaimed bool
	// isIsolating makes each job commit alone, to find the one that has made a shared manifest invalid.
	isIsolating bool
	// adoptedCount counts the manifests of earlier ownerships that this one has taken.
	adoptedCount int
}

type uncommittedTable struct {
	id  table.ID
	job *job
}

func (s *Shard) enqueueCommit(j *job) {
	s.commits.queue = append(s.commits.queue, j)
	s.maybeCommit()
}

// enqueueEdit commits a job that writes no table.
func (s *Shard) enqueueEdit(edit func(next *manifest.Manifest) bool, finish func(error)) {
	j := s.newJob(pipeline.Pipeline{})
	j.edit, j.finish = edit, finish
	s.enqueueCommit(j)
}

// enqueueEmptyCommit writes a new version of the manifest, and calls done when that has succeeded or failed.
func (s *Shard) enqueueEmptyCommit(done func()) {
	s.enqueueEdit(func(*manifest.Manifest) bool { return true }, func(err error) {
		if errors.Is(err, manifest.ErrInvalid) {
			s.noteJobResult(status.JobCollection, err)
		}
		done()
	})
}

func (s *Shard) maybeCommit() {
	e, state := s.engine, &s.commits
	mustWait := e.executor.Now() < state.retryAt || s.collection.needsAudit || s.getCorruption() != nil
	// The first audit after a takeover is brief, and its jobs remain paced.
	if mustWait && (!s.collection.needsAudit || s.getCorruption() != nil || len(s.failures.jobErrors) > 0) {
		releaseLimits(state.queue...)
	}
	if state.isRunning || len(state.queue) == 0 || s.failure == nil && mustWait {
		return
	}
	previous, next := s.manifest, *s.manifest
	next.ClusterID, next.Epoch, next.Sequence = e.config.ClusterID, s.epoch, previous.Sequence+1
	next.DropHeads()
	var applied, rejected []*job
	for len(state.queue) > 0 && (len(applied) == 0 || !state.isIsolating) {
		j := state.queue[0]
		state.queue = slices.Delete(state.queue, 0, 1)
		if !j.HasFailed() && j.edit(&next) {
			applied = append(applied, j)
		} else {
			rejected = append(rejected, j)
		}
	}
	state.isRunning, state.isIsolating = len(applied) > 0, len(state.queue) > 0
	if state.isRunning {
		s.expireHistory(&next)
		if !next.ComputeTotals().HasUnerasedDeletion {
			next.ErasedIndex = next.Checkpoint.Position.Index
		}
		state.baseSequence = previous.Sequence
		s.startCommit(applied, previous, &next)
	}
	for _, j := range rejected {
		s.abandonJob(j)
	}
}

// startSwap repeats the same swap until it has a definite result. Until then, nothing may be built on
// it or deleted.
func (s *Shard) startSwap(jobs []*job, previous, next *manifest.Manifest) {
	e := s.engine
	client := e.client.WithMaxAttempts(bucket.JobAttemptCount)
	e.executor.Spawn(func(ctx context.Context) func() {
		data, err := next.EncodeValidated(describeChange(jobs, previous))
		if err != nil {
			return func() { s.rejectCommit(jobs, err) }
		}
		ctx = bucket.WithPriority(ctx, bucket.PriorityCheckpoint)
		etag, err := client.Swap(ctx, manifest.GetObjectKey(next.Shard), data, previous.ETag)
		replaced := listReplacedTables(jobs, previous, next)
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		var current *manifest.Manifest
		if isConflict {
			current, err = manifest.LoadFrom(ctx, client, next.Shard, conflict.Current, previous)
			if err == nil {
				err = integrity.CheckOrigin(ctx, client, current, next.ClusterID, next.Epoch)
			}
		}
		return func() {
			for _, j := range s.appendListUpload(jobs) {
				j.mayBeCommitted = true
			}
			switch {
			case isConflict:
				s.resolveConflict(jobs, previous, current, err)
			case err != nil:
				s.noteJobResult(status.JobCheckpoint, err)
				releaseLimits(slices.Concat(jobs, s.commits.queue)...)
				s.startSwap(jobs, previous, next)
				return
			default:
				next.ETag = etag
				s.finishCommit(jobs, previous, next, replaced)
			}
			s.endListUpload()
			s.commits.isRunning = false
			s.maybeCommit()
			s.schedule(e.executor.Now())
		}
	})
}

// hasUnfinishedCommit reports whether a reload has installed the result of the running swap, whose
// replaced tables are not queued as garbage yet.
func (s *Shard) hasUnfinishedCommit() bool {
	return s.commits.isRunning && s.manifest.Sequence > s.commits.baseSequence
}

func describeChange(jobs []*job, previous *manifest.Manifest) manifest.Change {
	change := manifest.Change{Previous: previous}
	for _, j := range jobs {
		change.Outputs = append(change.Outputs, j.ListTables()...)
		change.Inputs = append(change.Inputs, compaction.ListInputTables(j.Steps)...)
	}
	return change
}

// rejectCommit fails the job whose manifest is invalid. Several jobs are first repeated one at a time.
func (s *Shard) rejectCommit(jobs []*job, err error) {
	state := &s.commits
	s.engine.stats.InvalidManifestCount++
	s.endListUpload()
	if len(jobs) == 1 {
		jobs[0].Err = err
	}
	state.queue, state.isRunning, state.isIsolating = append(jobs, state.queue...), false, len(jobs) > 1
	// The delay paces jobs that have no retry time of their own.
	state.retryAt = s.engine.executor.Now() + failureDelay
	s.maybeCommit()
}

func (s *Shard) finishCommit(jobs []*job, previous, next *manifest.Manifest, replaced []table.ID) {
	s.commits.hasClaimed, s.collection.needsAudit = true, false
	s.noteManifestResult(nil)
	s.noteJobResult(status.JobCheckpoint, nil)
	if s.failure == nil && next.Sequence > s.manifest.Sequence {
		s.installManifest(next)
	}
	s.deleteTables(replaced, erasure.GetRewrittenIndex(previous, previous.ComputeTotals()))
	releaseLimits(jobs...)
	for _, j := range s.appendListUpload(jobs) {
		s.releaseTables(j)
		j.finish(nil)
	}
}

// resolveConflict continues after another writer has replaced the manifest with current, unless err
// is set. The failed swap may have been applied before that, so current decides which of the jobs'
// tables are garbage.
func (s *Shard) resolveConflict(jobs []*job, previous, current *manifest.Manifest, err error) {
	s.commits.queue = append(jobs, s.commits.queue...)
	if err == nil && s.failure == nil {
		err = s.adoptManifest(current, previous)
	}
	s.noteCorruption(err)
	s.noteJobResult(status.JobCheckpoint, nil)
	s.noteManifestResult(err)
	if err != nil {
		s.commits.retryAt = s.loads.retryAt
		return
	}
	for _, j := range s.appendListUpload(jobs) {
		ids := s.listTablesOf(j)
		j.mayBeCommitted = !current.IsDescendantOf(previous) || len(current.SelectUnnamed(ids)) < len(ids)
	}
}

func (s *Shard) listTablesOf(j *job) (ids []table.ID) {
	for _, candidate := range s.commits.uncommitted {
		if candidate.job == j {
			ids = append(ids, candidate.id)
		}
	}
	return ids
}

// releaseTables returns the tables of j, which no later swap will add.
func (s *Shard) releaseTables(j *job) []table.ID {
	ids := s.listTablesOf(j)
	s.commits.uncommitted = slices.DeleteFunc(s.commits.uncommitted, func(candidate uncommittedTable) bool {
		return candidate.job == j
	})
	return ids
}

// abandonJob finishes j with its error, and deletes its tables unless a manifest may name them.
func (s *Shard) abandonJob(j *job) {
	if !j.HasFailed() {
		j.Err = errSuperseded
	}
	releaseLimits(j)
	ids := s.releaseTables(j)
	if !j.mayBeCommitted {
		for _, id := range ids {
			s.engine.garbage.AddTable(&s.garbage, id, true)
		}
	}
	if len(ids) > 0 {
		// A PUT that failed may still be applied after the DELETE.
		s.requireCollection(s.engine.executor.Now())
	}
	s.explainFailure(j.Err, j.finish)
}

// explainFailure passes the error of a background task to done. For a 404 it first reloads the
// manifest, and passes errSuperseded or the corruption.
func (s *Shard) explainFailure(err error, done func(error)) {
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	if !isMissing || s.failure != nil {
		s.noteCorruption(err)
		done(err)
		return
	}
	s.resolveMissingTable(missing.ID, func(failure *record.Error) {
		if failure == nil {
			done(errSuperseded)
		} else {
			done(failure)
		}
	})
}
