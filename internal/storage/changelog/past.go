package changelog

import (
	"cmp"
	"sort"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// resolvedTime is the last log index at a time, which a rollback needs for many accounts.
type resolvedTime struct {
	timeUs int64
	index  uint64
}

type pastRead struct {
	shard *Shard
	task  reads.Task
	query record.Query
	page  []byte
}

// ReadPast answers a QueryExport, QueryDifference or QueryChangedKeys as of query.AtUs, and calls done later.
// It holds nothing between pages, so another owner can continue an export.
func (s *Shard) ReadPast(query *record.Query, caller reads.Caller, done func(page []byte, failure *record.Error)) {
	r := &pastRead{shard: s, query: query.Clone()}
	if query.IsExportAtRevision() {
		r.query.NowMs, r.query.Snapshot = record.GetSnapshotTimeMs(query.Snapshot), 0
	} else if query.Kind != record.QueryExport {
		r.query.NowMs = s.reads.GetExpiryClock().DueMs
	}
	r.task = reads.Task{Caller: caller, NeedsOwnManifest: true, Prepare: r.prepare}
	r.task.Done = func(failure *record.Error) {
		if failure != nil {
			r.page = nil
		}
		done(r.page, failure)
	}
	s.reads.StartTask(&r.task, r.query.Account, cmp.Or(query.Timeout, record.DefaultQueryTimeout))
}

func (r *pastRead) prepare() (reads.TableRead, *record.Error) {
	s, query, state := r.shard, &r.query, r.shard.store.GetState()
	retained, index := &state.Manifest.History, uint64(0)
	switch number := retained.FindTime(query.AtUs); {
	case s.IsStartUnstored(state.Manifest):
		return nil, errStartUnstored
	case query.IsExportAtRevision():
		index = query.CursorRevision.Index
	case query.SelectsEdits:
		index = state.Applied.Index
	case query.AtUs < retained.StartTimeUs:
		return nil, s.newExpiredError(state.Manifest)
	case query.AtUs == s.resolved.timeUs:
		index = s.resolved.index
	case number < len(retained.Intervals):
		return r.resolveTime(&retained.Intervals[number]), nil
	default:
		index = s.findRecentIndex(query.AtUs)
	}
	// The first page's index excludes the writes since then, unless a loss has reused indexes. Then the time does.
	if query.Snapshot != 0 {
		index = min(index, query.Snapshot-1)
	}
	if index < retained.StartIndex {
		return nil, s.newExpiredError(state.Manifest)
	}
	view, logEnd := r.task.AcquirePastView(), state.GetLogEnd()
	expiredThroughMs := s.reads.GetExpiryClock().DeletableMs
	request := reader.Request{Query: query, SkipsAccountExpiry: r.task.HasCheckedExpiry(), IsLate: r.task.GetLateFlag()}
	return func(source *reader.Source) (err error) {
		r.page, err = view.AppendPastPage(nil, source, request, index, logEnd, expiredThroughMs)
		return err
	}, nil
}

// resolveTime returns an attempt that only finds the query's time in interval, after which the read is
// repeated. If another read is doing that already, it returns nil and waits for it.
func (r *pastRead) resolveTime(interval *manifest.Interval) reads.TableRead {
	s, timeUs := r.shard, r.query.AtUs
	if waiters, isResolving := s.timeWaiters[timeUs]; isResolving {
		s.timeWaiters[timeUs] = append(waiters, &r.task)
		return nil
	}
	if s.timeWaiters == nil {
		s.timeWaiters = map[int64][]*reads.Task{}
	}
	s.timeWaiters[timeUs] = nil
	var index uint64
	r.task.Observe = func(err error) (shouldRepeat bool) {
		waiters := s.timeWaiters[timeUs]
		delete(s.timeWaiters, timeUs)
		r.task.Observe = nil
		if err == nil {
			s.resolved = resolvedTime{timeUs, index}
		}
		for _, waiter := range waiters {
			waiter.Attempt(nil)
		}
		return err == nil
	}
	return func(source *reader.Source) (err error) {
		index, err = history.FindIndexAtTime(source, interval, timeUs)
		return err
	}
}

// findRecentIndex returns the last log index at timeUs, given that no write in the tables is later.
func (s *Shard) findRecentIndex(timeUs int64) uint64 {
	for _, entries := range s.listEntriesInMemory() {
		if count := sort.Search(len(entries), func(offset int) bool {
			write := FindLastWrite(entries[:offset+1])
			return write != nil && write.TimeUs() > timeUs
		}); count < len(entries) {
			return entries[count].Position().Index - 1
		}
	}
	return s.store.GetState().Applied.Index
}
