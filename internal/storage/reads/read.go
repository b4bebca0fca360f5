package reads

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var errSnapshotExpired = record.Errorf(record.CodeRequestExpired,
	"the owner no longer holds the export's snapshot; start the export again")

// Read answers a valid query on an open shard. If it need not wait it returns dst with the encoded record.Page
// appended, or a failure. Otherwise it returns a PendingRead, which has its own copy of the query.
func (s *Shard) Read(query *record.Query, dst []byte) (page []byte, failure *record.Error, pending *PendingRead) {
	if query.Kind == record.QueryRelease {
		released := s.findSnapshot(query)
		s.node.releaseSnapshots(func(held *snapshot) bool { return held == released })
		return record.AppendPageTrailer(dst, record.Position{}, 0, false), nil, nil
	}
	query.NowMs = s.GetExpiryClock().DueMs
	if !CanDetach(query) {
		return s.finishRead(query, nil, reader.ErrWouldBlock)
	}
	// A local View would escape to the heap.
	s.node.view = s.AcquireView(query.Account)
	page, _, err := s.node.view.AppendPage(dst, s.BeginSource(), reader.Request{Query: query})
	s.ReleaseView(&s.node.view)
	return s.finishRead(query, page, err)
}

// finishRead takes the result of an attempt that could not block.
func (s *Shard) finishRead(query *record.Query, page []byte, err error) ([]byte, *record.Error, *PendingRead) {
	if !needsRepeat(err) {
		return page, s.store.DescribeFailure(err), nil
	}
	pending := &PendingRead{shard: s, query: *query, hasMetEmptyRange: errors.Is(err, reader.ErrUnknownEmptyRange)}
	_, pending.needsDueRecords = errors.AsType[*reader.UnknownExpiryError](err)
	pending.query.Account, pending.query.Collection, pending.query.Key =
		bytes.Clone(query.Account), bytes.Clone(query.Collection), bytes.Clone(query.Key)
	pending.query.Start, pending.query.End = bytes.Clone(query.Start), bytes.Clone(query.End)
	return nil, nil, pending
}

// PendingRead is a read that needs a task. It holds no resource until it is started.
type PendingRead struct {
	// Caller, if set before Start, lets Node.CancelRead and Node.CancelReads end the read.
	Caller Caller

	shard *Shard
	query record.Query
	task  Task
	// snapshot is that of an export.
	snapshot *snapshot
	// hasMetEmptyRange is true if the last attempt needed a recorder.
	hasMetEmptyRange bool
	recorder         *reader.EmptyRangeRecorder
	// needsDueRecords saves the attempt that would repeat the loop's reader.UnknownExpiryError.
	needsDueRecords bool
	// accountListBytes is what the read has requested of Node.accountLists.
	accountListBytes int64
	// lostTables have failed earlier tasks of a QueryIntactAccounts.
	lostTables []table.ID
	// hasMissedTable says that the last attempt has got a 404, and hasMetDue that any has met expired records.
	hasMissedTable, hasMetDue bool
	// deletedThrough is the last key of the last expired records that the read has deleted, or nil.
	deletedThrough *row.Key
	// deletedKeys has, for a QueryAtomic, each deletedThrough, and all keys that were deleted from endEarlyAt on.
	deletedKeys []row.Key
	// omitsDue is set if the shard logs no delete. From endEarlyAt on, a page ends before further expired records.
	omitsDue   bool
	endEarlyAt time.Duration

	page    []byte
	hasMore bool
}

// Start runs the read and calls done later, on the loop. The page is the shard's state at one
// instant between the two calls or, for a later page of an export, at the instant of the first.
// The read fails once the query's timeout has passed.
func (r *PendingRead) Start(done func(page []byte, failure *record.Error)) {
	timeout := cmp.Or(r.query.Timeout, record.DefaultQueryTimeout)
	r.endEarlyAt = r.shard.node.computeEarlyEnd(timeout)
	r.startTask(timeout, done)
}

func (r *PendingRead) startTask(timeout time.Duration, done func(page []byte, failure *record.Error)) {
	r.task = Task{
		Caller: r.Caller, Prepare: r.prepare, Observe: r.observeAttempt, Intercept: r.maybeDeleteDue,
		NeedsOwnManifest: r.query.Kind == record.QueryExport, endEarlyAt: r.endEarlyAt,
		Done: func(failure *record.Error) {
			r.updateSnapshot(failure)
			r.releaseAccountList()
			if r.addLostTable(failure) {
				r.startTask(r.task.deadline-r.shard.node.config.Executor.Now(), done)
				return
			}
			if failure != nil {
				r.page = nil
			}
			done(r.page, failure)
		},
	}
	r.shard.StartTask(&r.task, r.query.Account, timeout)
}

// GetBucketWait returns the duration of the read's attempts that made GETs.
func (r *PendingRead) GetBucketWait() time.Duration { return r.task.bucketWait }

// HasUsedDisk reports whether the read took bytes from the disk cache.
func (r *PendingRead) HasUsedDisk() bool { return r.task.hasUsedDisk }

// prepare captures the state for one attempt.
func (r *PendingRead) prepare() (TableRead, *record.Error) {
	s, query := r.shard, &r.query
	if query.Kind.ListsAccounts() {
		return r.prepareAccountList(), nil
	}
	if r.needsDueRecords {
		r.needsDueRecords = false
		r.task.waitForDueRecords(query.NowMs)
		return nil, nil
	}
	if r.hasMetEmptyRange {
		if mayRecord, failure := s.beginRecording(query.Account, &r.task); !mayRecord {
			r.hasMetEmptyRange = false
			return nil, failure
		}
	}
	r.recorder = nil
	if r.hasMetEmptyRange || r.continuesExport() {
		r.recorder = new(reader.EmptyRangeRecorder)
	}
	var view reader.View
	request := r.newRequest()
	if query.Kind != record.QueryExport {
		view = r.task.AcquireView()
	} else if failure := r.acquireSnapshot(); failure != nil {
		return nil, failure
	} else {
		view, request.Snapshot, query.NowMs = r.snapshot.view, r.snapshot.id, r.snapshot.nowMs
		request.SnapshotRevision = r.snapshot.revision
		for _, part := range view.Memtables {
			r.task.pinMemtable(part.FirstIndex)
		}
	}
	return func(source *reader.Source) (err error) {
		r.page, r.hasMore, err = view.AppendPage(nil, source, request)
		return err
	}, nil
}

func (r *PendingRead) continuesExport() bool {
	return r.query.Kind == record.QueryExport && r.query.Snapshot != 0
}

// observeAttempt keeps the empty ranges of an attempt, so that the next read resumes where it has ended.
func (r *PendingRead) observeAttempt(err error) (shouldRepeat bool) {
	if r.hasMetEmptyRange && r.omitsDue {
		// The omitted records are still present for other reads.
		r.shard.endRecording(r.query.Account, reader.EmptyRanges{})
	} else if r.hasMetEmptyRange {
		r.shard.endRecording(r.query.Account, r.recorder.ListEmptyRanges())
	} else if r.continuesExport() {
		r.snapshot.view.EmptyRanges = r.snapshot.view.EmptyRanges.Join(r.recorder.ListEmptyRanges())
	}
	_, r.hasMissedTable = errors.AsType[*reader.MissingTableError](err)
	r.hasMetEmptyRange = errors.Is(err, reader.ErrUnknownEmptyRange)
	return r.hasMetEmptyRange
}

func (r *PendingRead) acquireSnapshot() *record.Error {
	s := r.shard
	if r.query.Snapshot == 0 {
		r.releaseSnapshot()
		r.snapshot = s.createSnapshot(r.query.Account, r.query.NowMs)
	} else {
		r.snapshot = s.findSnapshot(&r.query)
		if r.snapshot == nil || r.hasMissedTable && r.snapshot.isDetached {
			// Another owner has deleted a table that the snapshot cannot do without.
			return errSnapshotExpired
		}
	}
	r.snapshot.expiresAt = s.node.config.Executor.Now() + s.node.config.SnapshotTimeout
	return nil
}

func (r *PendingRead) releaseSnapshot() {
	r.shard.node.releaseSnapshots(func(held *snapshot) bool { return held == r.snapshot })
}

// updateSnapshot releases a snapshot that the client will not ask for. Any other outlives its last page, because a
// client that lacks memory drops pages and reads them again.
func (r *PendingRead) updateSnapshot(failure *record.Error) {
	switch {
	case r.snapshot == nil || failure != nil && r.continuesExport():
	case failure != nil:
		r.releaseSnapshot()
	case !r.continuesExport() && !r.hasMore && len(r.page) <= smallExportBytes:
		r.releaseSnapshot()
		record.ClearPageSnapshot(r.page)
	default:
		trailer, _ := record.ParsePage(r.page[len(r.page)-record.PageTrailerBytes:], nil) // This read has encoded it.
		r.snapshot.isFinished, r.snapshot.revision = !r.hasMore, trailer.Revision
	}
}
