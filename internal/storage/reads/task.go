package reads

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

const (
	// readFailureLifetime is how long a failed read is reported if no other uses the bucket.
	readFailureLifetime = 15 * time.Second
	// While the bucket is overloaded, an account with more than maxLightTaskCount tasks exceeds its share.
	maxLightTaskCount = 4
)

var errReadEnded = record.Errorf(record.CodeUnavailable, "the read was cancelled or has passed its timeout")

var errRestarted = errors.New("the attempt was restarted to release its memtables")

// ErrReadCancelled ends a read whose caller has left. It is no refusal.
var ErrReadCancelled = record.Errorf(record.CodeUnavailable, "the read was cancelled")

// Caller identifies the request that waits for a read. Connection must be comparable.
type Caller struct {
	Connection any
	CallID     uint64
}

// CancelRead ends the pending read of caller, if there is one. Its callback still runs, later.
func (n *Node) CancelRead(caller Caller) {
	if t := n.callers[caller]; t != nil {
		t.isCallerDisconnected = true
		t.cancel()
	}
}

// CancelReads ends the pending reads of a connection.
func (n *Node) CancelReads(connection any) {
	for t := range n.pending {
		if t.Caller.Connection == connection {
			t.isCallerDisconnected = true
			t.cancel()
		}
	}
}

// cancelPending runs no callback, so the order of the map has no effect.
func (n *Node) cancelPending(isCancelled func(*Task) bool) {
	for t := range n.pending {
		if isCancelled(t) {
			t.cancel()
		}
	}
}

// needsRepeat reports whether an attempt lacked a task, or something that only the loop can give it.
func needsRepeat(err error) bool {
	return errors.Is(err, reader.ErrWouldBlock) || errors.Is(err, reader.ErrUnknownEmptyRange)
}

// TableRead is the part of a read or lookup that runs in a task.
type TableRead func(source *reader.Source) error

// Task runs a TableRead once the manifest is loaded, and a new one if a table was replaced meanwhile, or after it
// has logged the deletes of expired records. It ends with its caller, its timeout or its shard.
type Task struct {
	Caller Caller
	// NeedsOwnManifest is true if that of getReadManifest does not suffice.
	NeedsOwnManifest bool
	// Prepare captures the state for an attempt. If it returns neither result, it has arranged for a
	// later call of Attempt.
	Prepare func() (TableRead, *record.Error)
	// Observe, if set, gets the result of each attempt that prepare has returned.
	Observe func(error) (shouldRepeat bool)
	// Intercept, if set, follows Observe. If it returns true, it has called Attempt or will.
	Intercept func(error) bool
	// Done runs once, after start has returned.
	Done func(*record.Error)

	shard                *Shard
	ctx                  context.Context // The loop cancels it, and the task's context exists only in the task.
	cancel               context.CancelFunc
	deadline, bucketWait time.Duration
	accountHash          uint64
	account              []byte
	isCallerDisconnected bool
	hasUsedDisk          bool
	hasCheckedExpiry     bool

	// pins, copiedBytes and cancelAttempt belong to the running attempt. See pinSet.
	pins          []*memtablePin
	copiedBytes   int64
	cancelAttempt context.CancelFunc
	wasRestarted  bool
	// isLate is set at endEarlyAt, for the running attempt to see.
	endEarlyAt time.Duration
	isLate     atomic.Bool
}

// GetBucketWait returns the duration of the attempts that made GETs.
func (t *Task) GetBucketWait() time.Duration { return t.bucketWait }

// HasCheckedExpiry returns the value for reader.Request.SkipsAccountExpiry.
func (t *Task) HasCheckedExpiry() bool { return t.hasCheckedExpiry }

// GetLateFlag returns the value for reader.Request.IsLate.
func (t *Task) GetLateFlag() *atomic.Bool { return &t.isLate }

// computeEarlyEnd returns when a page that starts now should end with the rows that it has.
func (n *Node) computeEarlyEnd(timeout time.Duration) time.Duration {
	return n.config.Executor.Now() + min(timeout/2, maxDeletionTime)
}

// StartTask runs t, and charges its GETs to account, which must stay valid until Done.
func (s *Shard) StartTask(t *Task, account []byte, timeout time.Duration) {
	n, state := s.node, s.store.GetState()
	t.shard, t.accountHash, t.account = s, record.HashAccount(account), account
	t.ctx, t.cancel = context.WithCancel(bucket.WithRequester(context.Background(), t.accountHash))
	n.taskCountByAccount[t.accountHash]++
	t.deadline, n.pending[t] = n.config.Executor.Now()+timeout, struct{}{}
	t.endEarlyAt = cmp.Or(t.endEarlyAt, n.computeEarlyEnd(timeout))
	if t.Caller.Connection != nil {
		n.callers[t.Caller] = t
	}
	mustWait := !state.HasOwnManifest && (t.NeedsOwnManifest || state.Manifest == nil)
	if failure := s.checkPendingCount(mustWait); failure == nil && mustWait {
		s.store.WaitForManifest(t.Attempt)
	} else {
		t.Attempt(failure)
	}
}

// checkPendingCount refuses a read if too many are pending. Those that must wait on the loop and
// those that wait for the bucket can each take only a third of the limit.
func (s *Shard) checkPendingCount(mustWait bool) *record.Error {
	limit := s.node.config.Limits.ColdCount
	if !mustWait {
		limit *= 3
	}
	if int64(len(s.node.pending)) <= limit {
		return nil
	}
	return record.Errorf(record.CodeUnavailable,
		"the owner of shard %d has reached its limit of %d reads that wait for tables", s.id, limit)
}

// Attempt runs the task, unless what it has waited for has failed.
func (t *Task) Attempt(failure *record.Error) {
	n := t.shard.node
	if failure == nil && (t.ctx.Err() != nil || t.shard.store.GetState().Failure != nil) {
		failure = errReadEnded
	}
	var read TableRead
	if failure == nil {
		read, failure = t.Prepare()
	}
	if failure != nil {
		n.config.Executor.Spawn(func(context.Context) func() { return func() { t.finish(failure) } })
	}
	if read == nil {
		return
	}
	startedAt, attemptCtx := n.config.Executor.Now(), t.ctx
	if len(t.pins) > 0 {
		attemptCtx, t.cancelAttempt = context.WithCancel(t.ctx)
	}
	n.config.Executor.Spawn(func(ctx context.Context) func() {
		defer context.AfterFunc(ctx, t.cancel)()
		source := reader.NewSource(attemptCtx, n.config.Client, n.config.Cache, n.pool)
		err := source.Run(read)
		return func() {
			source.Close()
			t.releasePins()
			if err != nil && attemptCtx.Err() != nil && t.ctx.Err() == nil && !record.IsCorruption(err) {
				err = errRestarted
			}
			if source.HasUsedBucket() {
				t.bucketWait += n.config.Executor.Now() - startedAt
				t.noteBucketResult(err)
			}
			t.hasUsedDisk = t.hasUsedDisk || source.HasUsedDisk()
			t.endAttempt(err)
		}
	})
}

// noteBucketResult reports a GET that has failed for no reason of the read's own.
func (t *Task) noteBucketResult(err error) {
	s := t.shard
	s.node.coldReadCount++
	_, isMissing := errors.AsType[*reader.MissingTableError](err)
	_, isDescribed := errors.AsType[*record.Error](err)
	_, isDue := errors.AsType[*reader.DueError](err)
	switch {
	case err == nil || isMissing || isDescribed || isDue || needsRepeat(err):
		s.clearReadFailure()
	case errors.Is(err, errRestarted):
	case t.ctx.Err() == nil && !errors.Is(err, reader.ErrOverloaded) && !errors.Is(err, bucket.ErrOverloaded):
		if s.readFailureEndsAt == 0 {
			s.store.SetReadError(err)
		}
		s.readFailureEndsAt = s.node.config.Executor.Now() + readFailureLifetime
	}
}

func (s *Shard) clearReadFailure() {
	if s.readFailureEndsAt != 0 {
		s.readFailureEndsAt = 0
		s.store.SetReadError(nil)
	}
}

func (t *Task) endAttempt(err error) {
	if t.Observe != nil && t.Observe(err) || errors.Is(err, errRestarted) {
		t.Attempt(nil)
	} else {
		t.handleResult(err)
	}
}

func (t *Task) handleResult(err error) {
	s := t.shard
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	due, isDue := errors.AsType[*reader.DueError](err)
	unknown, isUnknown := errors.AsType[*reader.UnknownExpiryError](err)
	switch {
	case t.Intercept != nil && t.Intercept(err):
	case isDue:
		s.deleteDue(due, t.Attempt)
	case isUnknown && s.store.GetState().Failure == nil:
		t.waitForDueRecords(unknown.NowMs)
	case isMissing && s.store.GetState().Failure == nil:
		// Each restart follows a new manifest, and the deadline bounds their number.
		s.store.ResolveMissingTable(missing.ID, t.Attempt)
	case err != nil && t.ctx.Err() != nil && !record.IsCorruption(err):
		t.finish(errReadEnded)
	case errors.Is(err, bucket.ErrOverloaded):
		t.finish(t.newBucketRefusal(err))
	default:
		t.finish(s.store.DescribeFailure(err))
	}
}

// newBucketRefusal uses CodeBufferFull, which a fail-fast client does not retry, for an account that exceeds its share.
// Only the owner can tell: each of many gateways sees a few calls of a flood, and each retry holds an HTTP connection.
func (t *Task) newBucketRefusal(err error) *record.Error {
	code := record.CodeUnavailable
	if len(t.account) > 0 && t.shard.node.taskCountByAccount[t.accountHash] > maxLightTaskCount {
		code = record.CodeBufferFull
	}
	return record.NewRefusal(code, record.CauseBucket, bucket.RequesterTimeout/2, err.Error())
}

func (t *Task) finish(failure *record.Error) {
	n := t.shard.node
	t.cancel()
	delete(n.pending, t)
	if n.taskCountByAccount[t.accountHash]--; n.taskCountByAccount[t.accountHash] == 0 {
		delete(n.taskCountByAccount, t.accountHash)
	}
	if n.callers[t.Caller] == t {
		delete(n.callers, t.Caller)
	}
	if closed := t.shard.store.GetState().Failure; closed != nil {
		failure = closed
	} else if failure == errReadEnded && t.isCallerDisconnected {
		failure = ErrReadCancelled
	}
	t.Done(failure)
}
