package storage

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// readFailureLifetime is how long a failed read is reported if no other uses the bucket.
const readFailureLifetime = 15 * time.Second

var errReadEnded = record.Errorf(record.CodeUnavailable, "the read was cancelled or has passed its timeout")

// ErrReadCancelled ends a read whose caller has left. It is no refusal.
var ErrReadCancelled = record.Errorf(record.CodeUnavailable, "the read was cancelled")

// Caller identifies the request that waits for a read. Connection must be comparable.
type Caller struct {
	Connection any
	CallID     uint64
}

// CancelRead ends the pending read of caller, if there is one. Its callback still runs, later.
func (e *Engine) CancelRead(caller Caller) {
	if p := e.callers[caller]; p != nil {
		p.isCallerGone = true
		p.cancel()
	}
}

// CancelReads ends the pending reads of a connection.
func (e *Engine) CancelReads(connection any) {
	for p := range e.pending {
		if p.caller.Connection == connection {
			p.isCallerGone = true
			p.cancel()
		}
	}
}

// cancelPending runs no callback, so the order of the map has no effect.
func (e *Engine) cancelPending(isCancelled func(*pendingTask) bool) {
	for p := range e.pending {
		if isCancelled(p) {
			p.cancel()
		}
	}
}

// tableRead is the part of a read or lookup that runs in a task.
type tableRead func(source *reader.Source) error

// pendingTask runs a tableRead once the manifest is loaded, and a new one if a table was replaced
// meanwhile. It ends with its caller, its timeout or its shard.
type pendingTask struct {
	shard  *Shard
	caller Caller
	// needsOwnManifest is true if that of getReadManifest does not suffice.
	needsOwnManifest bool
	// prepare captures the state for an attempt. If it returns neither result, it has arranged for a
	// later call of attempt.
	prepare func() (tableRead, *record.Error)
	// observe, if set, gets the result of each attempt that prepare has returned.
	observe func(error) (shouldRepeat bool)
	// done runs once, after start has returned.
	done func(*record.Error)

	ctx                  context.Context // The loop cancels it, and the task's context exists only in the task.
	cancel               context.CancelFunc
	deadline, bucketWait time.Duration
	restartCount         int
	isCallerGone         bool
	hasUsedDisk          bool
}

// start charges the GETs of the task to account.
func (p *pendingTask) start(account []byte, timeout time.Duration) {
	s, e := p.shard, p.shard.engine
	p.ctx, p.cancel = context.WithCancel(bucket.WithRequester(context.Background(), record.HashAccount(account)))
	p.deadline, e.pending[p] = e.executor.Now()+timeout, struct{}{}
	if p.caller.Connection != nil {
		e.callers[p.caller] = p
	}
	mustWait := s.manifest == nil && (p.needsOwnManifest || s.getReadManifest() == nil)
	if failure := s.checkPendingCount(mustWait); failure == nil && mustWait {
		s.waitForManifest(p.attempt)
	} else {
		p.attempt(failure)
	}
}

// checkPendingCount refuses a read if too many are pending. Those that must wait on the loop and
// those that wait for the bucket can each take only a third of the limit.
func (s *Shard) checkPendingCount(mustWait bool) *record.Error {
	limit := s.engine.config.getMaxPendingCount()
	if !mustWait {
		limit *= 3
	}
	if int64(len(s.engine.pending)) <= limit {
		return nil
	}
	return record.Errorf(record.CodeUnavailable,
		"the owner of shard %d has reached its limit of %d reads that wait for tables", s.id, limit)
}

// attempt runs the task, unless what it has waited for has failed.
func (p *pendingTask) attempt(failure *record.Error) {
	e := p.shard.engine
	if failure == nil && (p.ctx.Err() != nil || p.shard.failure != nil) {
		failure = errReadEnded
	}
	var read tableRead
	if failure == nil {
		read, failure = p.prepare()
	}
	if failure != nil {
		e.executor.Spawn(func(context.Context) func() { return func() { p.finish(failure) } })
	}
	if read == nil {
		return
	}
	startedAt := e.executor.Now()
	e.executor.Spawn(func(ctx context.Context) func() {
		defer context.AfterFunc(ctx, p.cancel)()
		source := reader.NewSource(p.ctx, e.client.WithMaxAttempts(maxAttemptCount), e.config.Cache, e.readPool)
		err := source.Run(read)
		return func() {
			source.Close()
			if source.HasUsedBucket() {
				p.bucketWait += e.executor.Now() - startedAt
				p.noteBucketResult(err)
			}
			p.hasUsedDisk = p.hasUsedDisk || source.HasUsedDisk()
			p.endAttempt(err)
		}
	})
}

// noteBucketResult reports a GET that has failed for no reason of the read's own.
func (p *pendingTask) noteBucketResult(err error) {
	s := p.shard
	s.engine.coldReadCount++
	_, isMissing := errors.AsType[*reader.MissingTableError](err)
	_, isDescribed := errors.AsType[*record.Error](err)
	switch {
	case err == nil || isMissing || isDescribed || errors.Is(err, reader.ErrUnknownEmptyRange):
		s.clearReadFailure()
	case p.ctx.Err() == nil && !errors.Is(err, reader.ErrOverloaded) && !errors.Is(err, bucket.ErrOverloaded):
		if s.readFailureEndsAt == 0 {
			s.noteJobResult(status.JobRead, err)
		}
		s.readFailureEndsAt = s.engine.executor.Now() + readFailureLifetime
	}
}

func (s *Shard) clearReadFailure() {
	if s.readFailureEndsAt != 0 {
		s.readFailureEndsAt = 0
		s.noteJobResult(status.JobRead, nil)
	}
}

func (p *pendingTask) endAttempt(err error) {
	s := p.shard
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	switch {
	case p.observe != nil && p.observe(err):
		p.attempt(nil)
	case isMissing && s.failure == nil && p.restartCount < maxRestartCount:
		p.restartCount++
		s.resolveMissingTable(missing.ID, p.attempt)
	case err != nil && p.ctx.Err() != nil && !isCorruption(err):
		p.finish(errReadEnded)
	case errors.Is(err, bucket.ErrOverloaded):
		p.finish(record.NewRefusal(record.CodeUnavailable, record.CauseBucket, bucket.RequesterTimeout/2, err.Error()))
	default:
		p.finish(s.describeFailure(err))
	}
}

func (p *pendingTask) finish(failure *record.Error) {
	e := p.shard.engine
	p.cancel()
	delete(e.pending, p)
	if e.callers[p.caller] == p {
		delete(e.callers, p.caller)
	}
	if p.shard.failure != nil {
		failure = p.shard.failure
	} else if failure == errReadEnded && p.isCallerGone {
		failure = ErrReadCancelled
	}
	p.done(failure)
}
