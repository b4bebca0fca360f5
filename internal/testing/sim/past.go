package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// accountPast is the model of an account at a past time, and of what has happened to it since.
type accountPast struct {
	accountVersion
	// changed is sorted, and has the last put or delete of each key that was written since. A put since then stands
	// for its own expiry.
	changed []record.Row
	// expiries has the keys whose last write is an expiry, with the revision of that.
	expiries []record.Row
	// deletion is the position of the last deletion of the account since, or zero.
	deletion record.Position
}

// findPast returns the past of current that query selects. An account has none before its last deletion.
func (s *shardHistory) findPast(current accountVersion, query *record.Query) (past accountPast) {
	version := current
	for version.exists {
		entry := s.entries[version.position]
		if entry.TimeUs() <= query.AtUs && (query.Snapshot == 0 || version.position.Index < query.Snapshot) {
			past.accountVersion = version
			return past
		}
		for _, operation := range new(entry.Write()).Operations() {
			past.addEarlierChange(
				record.Row{Collection: operation.Collection, Key: operation.Key, Revision: version.position},
				entry.IsExpiry(entry.Write().ID))
		}
		version = s.findVersion(query.Account, entry.previous)
	}
	if entry := s.entries[version.position]; entry != nil && entry.TimeUs() > query.AtUs {
		past.deletion = version.position
	}
	return past
}

func (p *accountPast) addEarlierChange(change record.Row, isExpiry bool) {
	index, isFound := searchRows(p.changed, change.Collection, change.Key)
	expiryIndex, hasExpired := searchRows(p.expiries, change.Collection, change.Key)
	switch {
	case !isFound:
		if p.changed = slices.Insert(p.changed, index, change); isExpiry {
			p.expiries = slices.Insert(p.expiries, expiryIndex, change)
		}
	case hasExpired && p.changed[index].Revision == p.expiries[expiryIndex].Revision:
		p.changed[index] = change
	}
}

// listUnmarkedExpiries returns the rows of reply that name an expiry's own revision, if tables may lack their marks.
func (s *shardHistory) listUnmarkedExpiries(past *accountPast, reply *wire.Reply) []record.Row {
	if !s.mayLackExpiryMarks {
		return nil
	}
	page, _ := record.ParsePage(reply.Body, nil)
	return slices.DeleteFunc(slices.Clone(past.expiries), func(expiry record.Row) bool {
		replied, _ := findRow(page.Rows, expiry.Collection, expiry.Key)
		return replied.Revision != expiry.Revision
	})
}

// matchesReply reports whether an owner may give reply while the account's version is current. Its time is at most
// latestMs.
func (s *shardHistory) matchesReply(
	current accountVersion, query *record.Query, reply *wire.Reply, latestMs int64,
) bool {
	if query.AtUs == 0 {
		return current.matchesReply(query, reply)
	}
	past := s.findPast(current, query)
	unmarked := s.listUnmarkedExpiries(&past, reply)
	for _, expiry := range unmarked {
		index, _ := searchRows(past.changed, expiry.Collection, expiry.Key)
		past.changed[index] = expiry
	}
	if query.Kind == record.QueryChangedKeys {
		return s.matchesChangedKeys(past, unmarked, query, reply)
	}
	if query.Kind != record.QueryDifference {
		return s.matchesPast(current, past.removeExpired(query.AtUs/1000), query, reply)
	}
	// A difference also omits the records that have expired since.
	atMs := query.AtUs / 1000
	return s.matchesPast(current, past.removeExpired(atMs), query, reply) ||
		slices.ContainsFunc(past.rows, func(row record.Row) bool {
			return row.ExpiresAtMs > atMs && row.ExpiresAtMs <= latestMs &&
				s.matchesPast(current, past.removeExpired(row.ExpiresAtMs), query, reply)
		})
}

func (p *accountPast) removeExpired(nowMs int64) accountPast {
	result := *p
	result.rows = slices.DeleteFunc(slices.Clone(p.rows), func(row record.Row) bool { return hasExpired(row, nowMs) })
	return result
}

func (s *shardHistory) matchesPast(
	current accountVersion, past accountPast, query *record.Query, reply *wire.Reply,
) bool {
	isCursorLost := !query.CursorRevision.IsZero() && !s.contains(current.position, query.CursorRevision)
	isDeleted := !current.exists || !past.deletion.IsZero()
	if _, hasCursorRow := searchRows(past.rows, query.Collection, query.Key); query.Snapshot != 0 && !hasCursorRow {
		// An export must end once a deletion or a loss has removed the last row of its previous page.
		isDeleted = true
	}
	if reply.Failure != nil {
		return reply.Failure.Code == record.CodeNotFound &&
			(isDeleted || isCursorLost || query.Kind == record.QueryExport && len(past.rows) == 0)
	}
	page, err := record.ParsePage(reply.Body, nil)
	if query.Kind == record.QueryDifference {
		return err == nil && !isDeleted && page.Revision == current.position &&
			isPageOf(&page, query, past.listDifferences(current))
	}
	nextPast := s.findPast(current, &record.Query{Account: query.Account, AtUs: math.MaxInt64, Snapshot: page.Snapshot})
	return err == nil && len(past.rows) > 0 && (page.Revision.IsZero() || page.Revision == past.position) &&
		isPageOf(&page, query, past.rows) &&
		(!page.HasMore || nextPast.position == past.position)
}

// isPageOf reports whether page has the first of the rows that follow the cursor of query.
func isPageOf(page *record.Page, query *record.Query, rows []record.Row) bool {
	start, isFound := searchRows(rows, query.Collection, query.Key)
	if isFound {
		start++
	}
	end := start + len(page.Rows)
	return end <= len(rows) && len(page.Rows) <= query.Limit &&
		slices.EqualFunc(page.Rows, rows[start:end], areRowsEqual) &&
		(page.HasMore && end > start || !page.HasMore && end == len(rows))
}

func findRow(rows []record.Row, collection, key []byte) (_ record.Row, exists bool) {
	if index, isFound := searchRows(rows, collection, key); isFound {
		return rows[index], true
	}
	return record.Row{}, false
}

// listDifferences returns the rows of a QueryDifference.
func (p *accountPast) listDifferences(current accountVersion) (rows []record.Row) {
	for _, row := range p.changed {
		then, existedThen := findRow(p.rows, row.Collection, row.Key)
		now, existsNow := findRow(current.rows, row.Collection, row.Key)
		if existsNow != existedThen || !bytes.Equal(now.Value, then.Value) || now.ExpiresAtMs != then.ExpiresAtMs {
			row.ExpiresAtMs = then.ExpiresAtMs
			row.Value = record.AppendDifference(nil, record.Difference{
				ExistedThen: existedThen, ExistsNow: existsNow, PastValue: then.Value,
				HasExpiryNow: now.ExpiresAtMs != 0,
			})
			rows = append(rows, row)
		}
	}
	return rows
}

// mayExpireHistory reports whether the retention is shorter than a run and its clock faults.
func (c *Cluster) mayExpireHistory() bool { return c.Settings.Storage.HistoryRetention < time.Hour }

// mayPrecedeHistory also allows for an owner whose clock gave commit times before the cluster's creation.
func (c *Cluster) mayPrecedeHistory(query *record.Query) bool {
	return c.mayExpireHistory() || query.AtUs != 0 && query.AtUs < c.GetMap().CreatedMs*1000
}

// drawPastTime returns the commit time of one of the shard's writes, or a microsecond beside it.
func (w *workload) drawPastTime(shard record.ShardID) int64 {
	s := w.checker.shards[shard]
	skipCount := w.random.Uint64N(s.committed.Index+1) >> w.random.IntN(4)
	for entry := s.entries[s.committed]; entry != nil; entry = s.entries[entry.previous] {
		if entry.Position().Index+skipCount <= s.committed.Index && entry.Kind() == record.EntryWrite {
			return entry.TimeUs() + drawOne[int64](w.random, -1, 0, 0, 1)
		}
	}
	return originMs*1000 + w.now.Microseconds()
}

// startPastRead reads all pages of an export or a difference. Its pauses let faults and merges come between them.
func (w *workload) startPastRead(query record.Query) {
	call := w.NewQuery(query)
	w.startCall(call, func() {
		if page, _ := record.ParsePage(call.Body, nil); call.IsOK() && page.HasMore {
			last := page.Rows[len(page.Rows)-1]
			query.Collection, query.Key = last.Collection, last.Key
			if query.Kind == record.QueryExport {
				query.Snapshot = page.Snapshot
				w.Coverage[PathPastExport]++
			} else {
				query.CursorRevision = last.Revision
				w.Coverage[PathDifference]++
			}
			w.scheduleStep(func() { w.startPastRead(query) })
		}
	})
}

// scheduleStep continues a sequence of calls, unless the load is paused by then.
func (w *workload) scheduleStep(step func()) {
	w.After(w.drawSkewedDuration(time.Second), func() {
		if !w.isPaused {
			step()
		}
	})
}

func (w *workload) drawPastQuery(kind record.QueryKind) record.Query {
	account := drawOne(w.random, w.accounts...)
	return record.Query{
		Kind: kind, Account: account, AtUs: w.drawPastTime(w.selectShard(account)),
		Limit: drawOne(w.random, 1+len(w.keyNames)/3, record.MaxPageLimit),
	}
}
