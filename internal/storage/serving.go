package storage

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Evaluate checks a write against the end of the log, after it has logged the deletes of any expired records that the
// result depends on. See evaluation.Evaluator.
func (s *Shard) Evaluate(write *record.Write, lookup *evaluation.Lookup, next record.Revision) evaluation.Verdict {
	if s.failure != nil {
		return evaluation.Verdict{Kind: evaluation.VerdictRefused, Failure: s.failure}
	}
	// This arrives while the caller admits the write.
	if s.active != nil {
		s.active.Prefetch()
	}
	verdict := s.evaluator.Evaluate(write, lookup, next)
	for ; verdict.Kind == evaluation.VerdictExpired; verdict = s.evaluator.Evaluate(write, lookup, next) {
		if failure := s.logExpiry(verdict.Expired); failure != nil {
			return evaluation.Verdict{Kind: evaluation.VerdictRefused, Failure: failure}
		}
		next.Position.Index++
	}
	if write.DeleteAccount && verdict.Kind == evaluation.VerdictAccept && s.mustRefuseDeletions() {
		return evaluation.Verdict{Kind: evaluation.VerdictRefused, Failure: errTooManyDeletions}
	}
	return verdict
}

// Prefetch reads what Evaluate needs for write. See evaluation.Evaluator.
func (s *Shard) Prefetch(write *record.Write, next record.Revision, done func(*evaluation.Lookup, *record.Error)) {
	s.evaluator.Prefetch(write, next, done)
}

// Read answers a valid query about the current state. See reads.Shard.
func (s *Shard) Read(query *record.Query, dst []byte) ([]byte, *record.Error, *reads.PendingRead) {
	if s.failure != nil {
		return nil, s.failure, nil
	}
	return s.reads.Read(query, dst)
}

// IsOpen reports whether the shard still answers requests.
func (s *Shard) IsOpen() bool { return s.failure == nil }

// DetachRead fixes the instant of a read of an open shard. See reads.Shard.
func (s *Shard) DetachRead(r *reads.DetachedRead, id memtable.AccountID, encodedQuery []byte) {
	s.reads.DetachRead(r, id, encodedQuery)
}

// PrefetchAccount takes a step of the loads that a view of the account id needs. The shard may have been closed.
func (s *Shard) PrefetchAccount(id memtable.AccountID, step memtable.PrefetchStep) {
	if s.active != nil {
		s.active.PrefetchAccount(id, step)
	}
}

// PrefetchWrite loads the rest of what Evaluate and AppendWrite use. The shard may have been closed.
func (s *Shard) PrefetchWrite(id record.RequestID, accountHash uint64) {
	s.evaluator.PrefetchRequest(id, accountHash)
	if s.active != nil {
		s.active.PrefetchEnds()
	}
}

// ReleaseRead follows DetachRead. See reads.Shard.
func (s *Shard) ReleaseRead(r *reads.DetachedRead) { s.reads.ReleaseRead(r) }

// FinishRead takes the error of a detached read. See reads.Shard.
func (s *Shard) FinishRead(query *record.Query, err error) (*record.Error, *reads.PendingRead) {
	if s.failure != nil {
		return s.failure, nil
	}
	return s.reads.FinishRead(query, err)
}

// NeedsTables reports whether Evaluate would read tables for write. See evaluation.Evaluator.
func (s *Shard) NeedsTables(write *record.Write) bool { return s.evaluator.NeedsTables(write) }

// DetachLookup prepares the lookup of a write's conditions. See evaluation.Evaluator.
func (s *Shard) DetachLookup(l *evaluation.DetachedLookup) { s.evaluator.DetachLookup(l) }

// NewSource lets a thread run detached reads and lookups. See reads.Node.
func (e *Engine) NewSource() *reader.Source { return e.reads.NewSource() }

// GetDetachedBytes returns the memory that detached reads hold.
func (e *Engine) GetDetachedBytes() int64 { return e.reads.GetDetachedBytes() }

// ReadPast answers a query as of query.AtUs. See changelog.Shard.
func (s *Shard) ReadPast(query *record.Query, caller reads.Caller, done func(page []byte, failure *record.Error)) {
	s.changelog.ReadPast(query, caller, done)
}

// ReadChanges returns the next page of writes. See changelog.Shard.
func (s *Shard) ReadChanges(query changelog.Query) (changelog.Page, *record.Error) {
	page, failure := s.changelog.ReadChanges(query)
	s.loads.hasConsumer = s.loads.hasConsumer || page.IsLoading
	return page, failure
}

// HasReachedEpoch reports whether the log has reached limit.Epoch by limit.Index. See changelog.Shard.
func (s *Shard) HasReachedEpoch(
	limit record.Position, demand *changelog.Demand,
) (hasReached, isLoading bool, failure *record.Error) {
	hasReached, isLoading, failure = s.changelog.HasReachedEpoch(limit, demand)
	s.loads.hasConsumer = s.loads.hasConsumer || isLoading
	return hasReached, isLoading, failure
}

// ReadHistoryStart calls done later with HistoryRange.CompleteAfterUs.
func (s *Shard) ReadHistoryStart(caller reads.Caller, done func(timeUs int64, failure *record.Error)) {
	s.changelog.ReadStartTime(caller, done)
}

// CancelRead ends the pending read of caller, if there is one. Its callback still runs, later.
func (e *Engine) CancelRead(caller reads.Caller) { e.reads.CancelRead(caller) }

// CancelReads ends the pending reads of a connection.
func (e *Engine) CancelReads(connection any) { e.reads.CancelReads(connection) }

// HasLastReadUsedDisk reports whether the Read that has just returned took bytes from the disk cache.
func (e *Engine) HasLastReadUsedDisk() bool { return e.reads.HasLastReadUsedDisk() }

// store implements reads.Store, whose methods are not for a Shard's caller.
type store struct{ shard *Shard }

func (a store) GetState() reads.State {
	s := a.shard
	return reads.State{
		Failure: s.failure, Epoch: s.epoch, Applied: s.applied, Durable: s.durable, CoveredIndex: s.getCoveredIndex(),
		Frozen: s.frozen, Active: s.active,
		Manifest: s.getReadManifest(), HasOwnManifest: s.manifest != nil, Corruption: s.getCorruption(),
	}
}

func (a store) IndexLayers() reads.Layers {
	s := a.shard
	s.indexActive()
	return reads.Layers{Frozen: s.frozen, Active: s.active, Manifest: s.getReadManifest()}
}

func (a store) WaitForManifest(done func(*record.Error)) { a.shard.waitForManifest(done) }

func (a store) ResolveMissingTable(id table.ID, done func(*record.Error)) {
	a.shard.resolveMissingTable(id, done)
}

func (a store) DescribeFailure(err error) *record.Error { return a.shard.describeFailure(err) }

func (a store) SetReadError(err error) { a.shard.noteJobResult(status.JobRead, err) }

func (a store) DeleteUnpinnedTables() { a.shard.deleteUnpinnedTables() }

func (a store) GetExpiryClock() reads.ExpiryClock { return a.shard.getExpiryClock() }

func (a store) DeleteExpired(keys []row.Key, done func(*record.Error)) {
	a.shard.deleteExpired(keys, done)
}

func (a store) LogExpiry(keys []row.Key, lastExpiryMs int64) *record.Error {
	if a.shard.failure != nil {
		return a.shard.failure
	}
	return a.shard.logExpiry(&evaluation.ExpiredRecords{Keys: keys, LastExpiryMs: lastExpiryMs})
}
