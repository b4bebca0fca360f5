package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// releaseTimeout bounds the attempts to release a snapshot, which otherwise expires on its owner.
const releaseTimeout = time.Second

// Snapshot is an account at one revision, to be read once. It is not safe for concurrent use.
type Snapshot struct {
	// Revision is that of the last write that the snapshot includes. For a past time it can be
	// unknown, and is then empty.
	Revision Revision

	client *Client
	// clusterID is that of the first page. The next three fields mean nothing in another cluster.
	clusterID string
	revision  record.Revision
	// start is the shard's position before the first page of a past time.
	start change.Position
	// firstID is the first page's snapshot. usesHistory is set once that is lost and the account has changed.
	firstID     uint64
	usesHistory atomic.Bool
	// query continues after the last record that was yielded.
	query record.Query
	// page has the rows that have arrived and were not yet yielded.
	page record.Page
	// beforeLast precedes the record at which an iteration was stopped.
	beforeLast snapshotCursor
	// next reads the page after that one, or is nil. It outlives an iteration.
	next *prefetch[record.Page]
}

// snapshotCursor has the unread rows of a page, and the record that precedes them.
type snapshotCursor struct {
	rows            []record.Row
	collection, key []byte
}

// Export iterates over all records of an account at one revision, ordered by collection and key.
// An absent account gives ErrNotFound. See Snapshot.Records for the other errors.
func (c *Client) Export(ctx context.Context, account string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		snapshot, err := c.OpenSnapshot(ctx, account, time.Time{})
		if err != nil {
			yield(Record{}, err)
			return
		}
		defer snapshot.Close()
		snapshot.Records(ctx)(yield)
	}
}

// OpenSnapshot returns an account as it was at a time, or as it is now for the zero time. An account
// that had no records then, or was deleted since, gives ErrNotFound. A time outside the history
// gives the errors of CheckPastTime.
func (c *Client) OpenSnapshot(ctx context.Context, account string, at time.Time) (*Snapshot, error) {
	return c.openSnapshotOnPrimary(ctx, newExportQuery(account, at), at)
}

func newExportQuery(account string, at time.Time) record.Query {
	return record.Query{
		Kind: record.QueryExport, Account: []byte(account), Limit: record.MaxPageLimit, AtUs: convertTime(at),
		AcceptsCursorRow: true,
	}
}

func (c *Client) openSnapshotOnPrimary(ctx context.Context, query record.Query, at time.Time) (*Snapshot, error) {
	if err := record.ValidateAccount(query.Account); err != nil {
		return nil, err
	}
	return runOnPrimary(ctx, c, func(ctx context.Context, _ *routeTable) (*Snapshot, error) {
		return c.openSnapshot(ctx, query, at)
	})
}

func (c *Client) openSnapshot(ctx context.Context, query record.Query, at time.Time) (_ *Snapshot, err error) {
	s := &Snapshot{client: c, clusterID: getBoundCluster(ctx), query: query}
	if s.query.AtUs != 0 {
		if s.start, err = c.readPresent(ctx, s.query.Account); err != nil {
			return nil, err
		}
	}
	page, err := c.query(ctx, new(s.query))
	if errors.Is(err, ErrNotFound) && s.query.AtUs != 0 {
		// An owner that does not know the cluster's creation time says that of any earlier time too.
		err = cmp.Or(c.checkState(ctx, &change.Cursor{Positions: []change.Position{s.start}}, at), err)
	}
	if err != nil {
		return nil, err
	}
	s.revision, s.firstID = page.Timelines.GetRevision(page.Revision), page.Snapshot
	if s.query.AtUs == 0 || !page.Revision.IsZero() {
		s.Revision = Revision(s.revision.String())
	}
	s.setPage(page)
	return s, nil
}

// convertTime returns 0 only for the zero time, which stands for now.
func convertTime(t time.Time) (unixUs int64) { return record.ConvertTime(t) }

func (s *Snapshot) setPage(page record.Page) {
	s.page, s.query.Snapshot = page, page.Snapshot
}

// Records iterates over the records that earlier iterations have not reached, ordered by collection
// and key. It reads one page ahead, and keeps both pages when the caller stops it. If the owner loses the snapshot of
// an account that has changed since and the history lacks its revision, if the shard reports a loss during the export
// of a past time, or after a switchover, the iteration ends with ErrUnavailable, and the records so far are incomplete.
func (s *Snapshot) Records(ctx context.Context) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for {
			s.maybeReadAhead(ctx)
			if !s.yieldRows(yield) {
				return
			}
			if !s.page.HasMore {
				s.Close()
				return
			}
			page, err := s.waitForPage(ctx)
			if err != nil {
				yield(Record{}, err)
				return
			}
			s.setPage(page)
			reportProgress(ctx)
		}
	}
}

// UnreadRecord makes the next iteration begin with the record at which the caller has just stopped one. It does nothing
// otherwise, or after DropPages.
func (s *Snapshot) UnreadRecord() {
	if last := &s.beforeLast; last.rows != nil {
		s.page.Rows, last.rows = last.rows, nil
		s.query.Collection, s.query.Key = bytes.Clone(last.collection), bytes.Clone(last.key)
	}
}

// DropPages frees the pages that a stopped iteration has kept, and the next one reads them again. It keeps
// an export of at most 32 KiB, for which the owner holds no snapshot.
func (s *Snapshot) DropPages() {
	s.beforeLast = snapshotCursor{}
	if s.query.Snapshot == 0 && s.query.AtUs == 0 && !s.page.HasMore {
		return
	}
	if s.next != nil {
		s.next.abandon()
	}
	s.next, s.page.Rows, s.page.HasMore = nil, nil, s.page.HasMore || len(s.page.Rows) > 0
}

func (s *Snapshot) maybeReadAhead(ctx context.Context) {
	if s.next != nil || !s.page.HasMore {
		return
	}
	query := s.query
	if rows := s.page.Rows; len(rows) > 0 {
		query.Collection, query.Key = rows[len(rows)-1].Collection, rows[len(rows)-1].Key
	}
	s.next = startPrefetch(context.WithoutCancel(ctx), func(ctx context.Context) (record.Page, error) {
		return s.readPageInCluster(ctx, &query)
	})
}

func (s *Snapshot) readPageInCluster(ctx context.Context, query *record.Query) (record.Page, error) {
	page, err := runOnPrimary(bindToCluster(ctx, s.clusterID), s.client,
		func(ctx context.Context, _ *routeTable) (record.Page, error) { return s.readPage(ctx, query) })
	if err != nil && s.client.hasLeftCluster(s.clusterID) {
		err = wrapFailure(err, record.CodeUnavailable,
			"the snapshot is from before a switchover or a promotion, so the export must start again")
	}
	return page, err
}

func (s *Snapshot) waitForPage(ctx context.Context) (record.Page, error) {
	s.maybeReadAhead(ctx)
	next := s.next
	s.next = nil
	defer context.AfterFunc(ctx, next.cancel)()
	page, err := next.wait()
	if interrupted, ok := errors.AsType[*interruptedError](err); ok && ctx.Err() != nil {
		err = attachCause(interrupted.failure, ctx.Err())
	}
	return page, err
}

// yieldRows removes rows from the page until it is empty or the caller stops.
func (s *Snapshot) yieldRows(yield func(Record, error) bool) (isContinued bool) {
	for isContinued = true; isContinued && len(s.page.Rows) > 0; {
		row := &s.page.Rows[0]
		s.beforeLast = snapshotCursor{s.page.Rows, s.query.Collection, s.query.Key}
		s.page.Rows, s.query.Collection, s.query.Key = s.page.Rows[1:], row.Collection, row.Key
		isContinued = row.IsCursor() || yield(Record{
			Collection: string(row.Collection), Key: string(row.Key), Value: row.Value,
			Revision: formatRevision(s.page.Timelines, row.Revision), ExpiresAt: decodeExpiry(row.ExpiresAtMs),
		}, nil)
	}
	if isContinued {
		s.beforeLast = snapshotCursor{}
	}
	// The cursor must not keep the page's buffer alive.
	s.query.Collection, s.query.Key = bytes.Clone(s.query.Collection), bytes.Clone(s.query.Key)
	return isContinued
}

// readPage reads a later page. A revision determines an account's content, so a new snapshot with the same revision can
// replace one that a change of owner has discarded. After a write or an expiry, the history replaces it.
func (s *Snapshot) readPage(ctx context.Context, query *record.Query) (page record.Page, err error) {
	hasOtherRevision := func() bool {
		return err == nil && query.AtUs == 0 && page.Timelines.GetRevision(page.Revision) != s.revision
	}
	if !s.usesHistory.Load() {
		if page, err = s.client.query(ctx, query); errors.Is(err, ErrRequestExpired) {
			query.Snapshot = 0
			page, err = s.client.query(ctx, query)
		}
		if hasOtherRevision() && record.GetSnapshotTimeMs(s.firstID) != 0 {
			s.releaseSnapshot(page.Snapshot)
			s.usesHistory.Store(true)
		}
	}
	isLost := false
	if s.usesHistory.Load() {
		past := *query
		past.SetExportRevision(s.revision.Position, s.firstID)
		page, err = s.client.query(ctx, &past)
		isLost = errors.Is(err, ErrCursorExpired)
	}
	if isLost || errors.Is(err, ErrNotFound) || errors.Is(err, ErrRequestExpired) || hasOtherRevision() {
		return record.Page{}, record.Errorf(record.CodeUnavailable,
			"the owner no longer holds the snapshot at revision %s, so the export must start again", s.revision)
	}
	if err == nil && query.AtUs != 0 && !page.HasMore {
		err = s.checkLossEpoch(ctx, query.Account)
	}
	return page, err
}

// checkLossEpoch fails if a loss may have changed the past between two pages.
func (s *Snapshot) checkLossEpoch(ctx context.Context, account []byte) error {
	hasLoss, err := s.client.hasLossSince(ctx, account, s.start)
	if hasLoss {
		return record.Errorf(record.CodeUnavailable,
			"the account's shard has reported a loss, so the export must start again")
	}
	return err
}

// Close lets the owner free a snapshot that was not read to its end. It does not wait.
func (s *Snapshot) Close() {
	s.DropPages()
	// The owner holds nothing for a past time.
	if s.query.AtUs == 0 {
		s.releaseSnapshot(s.query.Snapshot)
		s.query.Snapshot = 0
	}
}

func (s *Snapshot) releaseSnapshot(id uint64) {
	if id == 0 {
		return
	}
	now := time.Now()
	release := record.Query{Kind: record.QueryRelease, Account: s.query.Account, Snapshot: id}
	if k, err := newQueryCall(&release, now.Add(releaseTimeout)); err == nil {
		k.ClusterID, k.onPage = s.clusterID, func(Page, error) {}
		s.client.start(k, now, now.Add(releaseTimeout))
	}
}
