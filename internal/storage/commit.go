package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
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
	// hasClaimed is true once this ownership has written the manifest. From then on, no swap of an
	// earlier one can succeed.
	hasClaimed bool
}

type uncommittedTable struct {
	id  table.ID
	job *job
}

func (s *Shard) enqueueCommit(j *job) {
	s.commits.queue = append(s.commits.queue, j)
	s.maybeCommit()
}

func (s *Shard) maybeCommit() {
	e, state := s.engine, &s.commits
	if state.isRunning || len(state.queue) == 0 || s.failure == nil && e.executor.Now() < state.retryAt {
		return
	}
	previous, next := s.manifest, *s.manifest
	next.Epoch, next.Sequence, next.Runs = s.epoch, previous.Sequence+1, slices.Clone(previous.Runs)
	var applied, rejected []*job
	for _, j := range state.queue {
		if !j.hasFailed() && j.edit(&next) {
			applied, j.mayBeCommitted = append(applied, j), true
		} else {
			rejected = append(rejected, j)
		}
	}
	state.queue, state.isRunning = nil, len(applied) > 0
	if state.isRunning {
		// Unlimited attempts: until a swap has a definite result, nothing may be built on it or deleted.
		client := e.client.WithMaxAttempts(0)
		e.executor.Spawn(func(ctx context.Context) func() {
			ctx = bucket.WithPriority(ctx, bucket.PriorityCheckpoint)
			etag, err := client.Swap(ctx, manifest.GetObjectKey(next.Shard), next.Encode(), previous.ETag)
			next.ETag = etag
			return func() { s.finishCommit(applied, previous, &next, err) }
		})
	}
	for _, j := range rejected {
		s.abandonJob(j)
	}
}

func (s *Shard) finishCommit(jobs []*job, previous, next *manifest.Manifest, err error) {
	state := &s.commits
	state.isRunning = false
	conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
	switch {
	case err == nil:
		state.hasClaimed = true
		if s.failure != nil {
			s.discardTables(slices.Concat(previous.Runs...), next)
		} else if next.Sequence > s.manifest.Sequence {
			s.installManifest(next)
		}
		for _, j := range jobs {
			s.releaseTables(j)
			j.finish(nil)
		}
	case isConflict:
		s.resolveConflict(jobs, previous, conflict.Current)
	default:
		s.retryCommit(jobs, err)
	}
	s.maybeCommit()
	s.schedule(s.engine.executor.Now())
}

// resolveConflict continues after another writer has replaced the manifest. The failed swap may
// have been applied before that, so current decides which of the jobs' tables are garbage.
func (s *Shard) resolveConflict(jobs []*job, previous *manifest.Manifest, object bucket.Object) {
	current, err := manifest.Decode(s.id, object)
	if err == nil && s.failure == nil {
		err = s.adoptManifest(current, previous)
	}
	if err != nil {
		s.retryCommit(jobs, err)
		return
	}
	live := current.CollectTableIDs()
	for _, j := range jobs {
		j.mayBeCommitted = slices.ContainsFunc(j.getRun(), func(info *table.Info) bool { return live[info.ID] })
	}
	s.commits.queue = append(jobs, s.commits.queue...)
}

// retryCommit queues jobs again after a swap whose outcome is unknown.
func (s *Shard) retryCommit(jobs []*job, err error) {
	s.commits.retryAt = s.noteBackgroundFailure("writing the manifest", err)
	s.commits.queue = append(jobs, s.commits.queue...)
}

// releaseTables returns the tables of j, which no later swap will add.
func (s *Shard) releaseTables(j *job) (ids []table.ID) {
	s.commits.uncommitted = slices.DeleteFunc(s.commits.uncommitted, func(candidate uncommittedTable) bool {
		if candidate.job == j {
			ids = append(ids, candidate.id)
		}
		return candidate.job == j
	})
	return ids
}

// abandonJob finishes j with its error, and deletes its tables unless a manifest may name them.
func (s *Shard) abandonJob(j *job) {
	if !j.hasFailed() {
		j.err = errSuperseded
	}
	ids := s.releaseTables(j)
	if !j.mayBeCommitted {
		s.deleteTables(ids)
	}
	for _, info := range j.getRun() {
		s.engine.config.Cache.Forget(info)
	}
	if len(ids) > 0 {
		// A PUT that failed may still be applied after the DELETE.
		s.requireCollection(s.engine.executor.Now())
	}
	s.explainFailure(j.err, j.finish)
}

// explainFailure passes the error of a background task to done. For a 404 it first reloads the
// manifest, and passes errSuperseded or the corruption.
func (s *Shard) explainFailure(err error, done func(error)) {
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	if !isMissing || s.failure != nil {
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
