package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

var errSnapshotExpired = record.Errorf(record.CodeRequestExpired, "the owner no longer holds the export's snapshot; start the export again")

// getView returns the current state of an account. It aliases account, and is valid until the next
// call or Apply.
func (s *Shard) getView(account []byte) reader.View {
	view, key := reader.View{Memtables: s.engine.viewScratch[:0], Manifest: s.manifest}, memtable.NewAccountKey(account)
	if s.indexActive(); s.active != nil {
		view.AddMemtable(s.active, key)
	}
	for _, frozen := range slices.Backward(s.frozen) {
		view.AddMemtable(frozen, key)
	}
	s.engine.viewScratch = view.Memtables
	return view
}

// releaseView keeps the last result of getView from pinning its memtables.
func (s *Shard) releaseView() { clear(s.engine.viewScratch) }

// getDetachedView returns the current state of an account, for a task.
func (s *Shard) getDetachedView(account []byte) reader.View {
	view := s.getView(bytes.Clone(account))
	view.Memtables = slices.Clone(view.Memtables)
	s.releaseView()
	// Only the newest part can be in the active memtable.
	if len(view.Memtables) > 0 {
		view.Memtables[0].Detach()
	}
	return view
}

// Read answers a valid query. If memory suffices it returns dst with the encoded record.Page
// appended, or a failure. Otherwise it returns a PendingRead, which has its own copy of the query.
func (s *Shard) Read(query *record.Query, dst []byte) (page []byte, failure *record.Error, pending *PendingRead) {
	if s.failure != nil {
		return nil, s.failure, nil
	}
	if query.Kind == record.QueryRelease {
		released := s.findSnapshot(query)
		s.engine.releaseSnapshots(func(held *snapshot) bool { return held == released })
		return record.AppendPageTrailer(dst, record.Position{}, 0, false), nil, nil
	}
	if query.Kind != record.QueryAccounts && query.Kind != record.QueryExport {
		view := s.getView(query.Account)
		page, _, err := view.AppendPage(dst, s.engine.cachedSource, query, 0)
		s.releaseView()
		if !errors.Is(err, reader.ErrWouldBlock) {
			return page, s.describeFailure(err), nil
		}
	}
	pending = &PendingRead{shard: s, query: *query}
	pending.query.Account, pending.query.Collection, pending.query.Key = bytes.Clone(query.Account), bytes.Clone(query.Collection), bytes.Clone(query.Key)
	pending.query.Start, pending.query.End = bytes.Clone(query.Start), bytes.Clone(query.End)
	return nil, nil, pending
}

// PendingRead is a read that needs a task. It holds no resource until it is started.
type PendingRead struct {
	shard *Shard
	query record.Query
	// snapshot is that of an export.
	snapshot *snapshot

	page    []byte
	hasMore bool
}

// Start runs the read and calls done later, on the loop. The page is the shard's state at one
// instant between the two calls or, for a later page of an export, at the instant of the first.
func (r *PendingRead) Start(done func(page []byte, failure *record.Error)) {
	r.shard.runPending(r.prepare, func(failure *record.Error) {
		r.updateSnapshot(failure)
		if failure != nil {
			r.page = nil
		}
		done(r.page, failure)
	})
}

// prepare captures the state for one attempt.
func (r *PendingRead) prepare() (tableRead, *record.Error) {
	s, query := r.shard, &r.query
	var view reader.View
	var snapshotID uint64
	switch query.Kind {
	case record.QueryAccounts:
		memtables, m := slices.Clone(s.frozen), s.manifest
		if s.indexActive(); s.active != nil {
			memtables = append(memtables, s.active.Snapshot())
		}
		return func(_ context.Context, source *reader.Source) (err error) {
			r.page, err = reader.ListAccounts(source, memtables, m, query)
			return err
		}, nil
	case record.QueryExport:
		if failure := r.acquireSnapshot(); failure != nil {
			return nil, failure
		}
		view, snapshotID = r.snapshot.view, r.snapshot.id
	default:
		view = s.getDetachedView(query.Account)
	}
	return func(_ context.Context, source *reader.Source) (err error) {
		r.page, r.hasMore, err = view.AppendPage(nil, source, query, snapshotID)
		return err
	}, nil
}

func (r *PendingRead) acquireSnapshot() *record.Error {
	s, isRestart := r.shard, r.snapshot != nil
	if r.query.Snapshot == 0 {
		r.releaseSnapshot()
		if r.snapshot = s.createSnapshot(r.query.Account); r.snapshot == nil {
			return record.Errorf(record.CodeUnavailable, "the owner of shard %d has reached its limit of %d exports", s.id, maxSnapshotCount)
		}
	} else if r.snapshot = s.findSnapshot(&r.query); r.snapshot == nil || isRestart && r.snapshot.isDetached {
		// On a restart, another owner has deleted a table that the snapshot cannot do without.
		return errSnapshotExpired
	}
	r.snapshot.expiresAt = s.engine.executor.Now() + s.engine.config.SnapshotTimeout
	return nil
}

func (r *PendingRead) releaseSnapshot() {
	r.shard.engine.releaseSnapshots(func(held *snapshot) bool { return held == r.snapshot })
}

// updateSnapshot shortens the life of a snapshot that the client will not continue.
func (r *PendingRead) updateSnapshot(failure *record.Error) {
	switch {
	case r.snapshot == nil || failure == nil && r.hasMore:
	case r.query.Snapshot == 0:
		r.releaseSnapshot()
	case failure == nil:
		r.snapshot.expiresAt = min(r.snapshot.expiresAt, r.shard.engine.executor.Now()+finishedSnapshotTimeout)
	}
}

// tableRead is the part of a read or lookup that runs in a task.
type tableRead func(ctx context.Context, source *reader.Source) error

// runPending runs what prepare returns, once the manifest is loaded, and again with a new call of
// prepare if one of its tables was replaced meanwhile. It calls done later.
func (s *Shard) runPending(prepare func() (tableRead, *record.Error), done func(*record.Error)) {
	e := s.engine
	p := &pendingTask{shard: s, prepare: prepare, done: done}
	switch e.stats.PendingReadCount++; {
	case e.stats.PendingReadCount > e.config.getMaxPendingCount():
		p.failLater(record.Errorf(record.CodeUnavailable, "the owner of shard %d has reached its limit of %d reads that wait for tables", s.id, e.config.getMaxPendingCount()))
	case s.manifest == nil:
		s.waitForManifest(p.attempt)
	default:
		p.attempt(nil)
	}
}

type pendingTask struct {
	shard        *Shard
	prepare      func() (tableRead, *record.Error)
	done         func(*record.Error)
	restartCount int
}

// attempt runs the task, unless what it has waited for has failed.
func (p *pendingTask) attempt(failure *record.Error) {
	s, e := p.shard, p.shard.engine
	var read tableRead
	if failure == nil && s.failure == nil {
		read, failure = p.prepare()
	}
	if read == nil {
		p.failLater(failure)
		return
	}
	e.executor.Spawn(func(ctx context.Context) func() {
		source := e.newReadSource(ctx)
		err := read(ctx, source)
		return func() {
			source.Close()
			missing, isMissing := errors.AsType[*reader.MissingTableError](err)
			if p.restartCount++; isMissing && s.failure == nil && p.restartCount <= maxRestartCount {
				s.resolveMissingTable(missing.ID, p.attempt)
			} else {
				p.finish(s.describeFailure(err))
			}
		}
	})
}

func (p *pendingTask) failLater(failure *record.Error) {
	p.shard.engine.executor.Spawn(func(context.Context) func() { return func() { p.finish(failure) } })
}

func (p *pendingTask) finish(failure *record.Error) {
	if p.shard.engine.stats.PendingReadCount--; p.shard.failure != nil {
		failure = p.shard.failure
	}
	p.done(failure)
}

// newReadSource returns the Source of a task that a client waits for.
func (e *Engine) newReadSource(ctx context.Context) *reader.Source {
	return reader.NewSource(bucket.WithPriority(ctx, bucket.PriorityRead), e.client.WithMaxAttempts(maxAttemptCount), e.config.Cache, &e.readBudget)
}
