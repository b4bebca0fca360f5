package storage

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// resolvedTime is the last log index at a time, which a rollback needs for many accounts.
type resolvedTime struct {
	timeUs int64
	index  uint64
}

type pastRead struct {
	shard    *Shard
	query    record.Query
	resolved resolvedTime
	page     []byte
}

// ReadPast answers a QueryExport or QueryDifference as of query.AtUs, and calls done later. It holds
// nothing between pages, so another owner can continue an export.
func (s *Shard) ReadPast(query *record.Query, caller Caller, done func(page []byte, failure *record.Error)) {
	r := &pastRead{shard: s, query: *query}
	r.query.Account, r.query.Collection, r.query.Key = bytes.Clone(query.Account), bytes.Clone(query.Collection), bytes.Clone(query.Key)
	task := &pendingTask{shard: s, caller: caller, needsOwnManifest: true, prepare: r.prepare, done: func(failure *record.Error) {
		if r.resolved.timeUs != 0 {
			s.history.resolved = r.resolved
		}
		if failure != nil {
			r.page = nil
		}
		done(r.page, failure)
	}}
	task.start(cmp.Or(query.Timeout, record.DefaultQueryTimeout))
}

func (r *pastRead) prepare() (tableRead, *record.Error) {
	s, query := r.shard, &r.query
	retained, index := &s.manifest.History, query.Snapshot-1
	var interval *manifest.Interval
	switch number := retained.FindTime(query.AtUs); {
	case query.Snapshot != 0:
	case query.AtUs < s.getHistoryStartTimeUs():
		return nil, s.newExpiredError()
	case query.AtUs == s.history.resolved.timeUs:
		index = s.history.resolved.index
	case number < len(retained.Intervals):
		interval = &retained.Intervals[number]
	default:
		index = s.findRecentIndex(query.AtUs)
	}
	if index < retained.StartIndex {
		return nil, s.newExpiredError()
	}
	view := s.getDetachedView(query.Account)
	return func(source *reader.Source) (err error) {
		if interval != nil {
			timeline, err := history.ReadTimeline(source, interval)
			if err != nil {
				return err
			}
			index = timeline.FindIndex(query.AtUs)
			r.resolved = resolvedTime{query.AtUs, index}
		}
		r.page, err = view.AppendPastPage(nil, source, query, index)
		return err
	}, nil
}

// findRecentIndex returns the last log index at timeUs, given that no write in the tables is later.
func (s *Shard) findRecentIndex(timeUs int64) uint64 {
	for _, entries := range s.listEntriesInMemory() {
		if count := sort.Search(len(entries), func(offset int) bool {
			write := findLastWrite(entries[:offset+1])
			return write != nil && write.TimeUs() > timeUs
		}); count < len(entries) {
			return entries[count].Position().Index - 1
		}
	}
	return s.applied.Index
}
