package reads

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

const (
	// maxSmallOrderCount rows take less time to copy than to narrow to a query's. A DetachedRead keeps that memory.
	maxSmallOrderCount = 256
	// Most accounts have up to inlineOrderCount rows in a memtable.
	inlineOrderCount = 16
)

// DetachedRead is the instant of a read, for another thread. The loop searches only the active memtable, since all
// else is immutable. The other thread only reads it, so that it stays in the loop's cache for its next use.
type DetachedRead struct {
	nowMs  int64
	id     memtable.AccountID
	tables *manifest.Manifest
	frozen []*memtable.Memtable
	// findings is nil for most accounts.
	findings *findings
	// active has its row order in inlineOrder, in smallOrder, or in memory of its own.
	active      memtable.Account
	hasActive   bool
	inlineOrder [inlineOrderCount]uint32
	smallOrder  []uint32
	// chargedBytes is that memory, and that of empty ranges which were cloned for this read.
	chargedBytes int64
}

// findings are what earlier reads have learned of an account.
type findings struct {
	emptyRanges reader.EmptyRanges
	expiryBound reader.ExpiryBound
}

// CanDetach reports whether a query may be a DetachedRead.
func CanDetach(query *record.Query) bool {
	return !query.Kind.ListsAccounts() && query.Kind != record.QueryExport && query.Kind != record.QueryRelease
}

// DetachRead fixes the instant of a query of the account id, which need not be valid. ReleaseRead must follow.
func (s *Shard) DetachRead(r *DetachedRead, id memtable.AccountID, encodedQuery []byte) {
	layers, key := s.store.IndexLayers(), id.NewKey(record.ViewQueryAccount(encodedQuery))
	r.nowMs, r.id, r.tables, r.frozen = s.GetExpiryClock().DueMs, id, layers.Manifest, layers.Frozen
	if found := s.getFindings(key); found.emptyRanges.CountBytes() > 0 || found.expiryBound.IsKnown {
		found.emptyRanges, r.chargedBytes = s.shareEmptyRanges(key.GetName())
		r.findings = new(found)
		s.node.detachedBytes += r.chargedBytes
	}
	if r.hasActive = layers.Active != nil; r.hasActive {
		r.active, r.hasActive = layers.Active.FindAccount(key)
	}
	if !r.hasActive {
		return
	}
	if r.active.CountRows() > maxSmallOrderCount {
		var query record.Query
		_ = query.Decode(encodedQuery) // DetachedQuery.Open reports any error.
		reader.NarrowNewest(&r.active, &query)
	}
	switch count := r.active.CountRows(); {
	case count <= inlineOrderCount:
		r.active.Detach(r.inlineOrder[:0])
	case count <= maxSmallOrderCount:
		r.smallOrder = r.active.Detach(r.smallOrder[:0])
	default:
		orderBytes := 4 * int64(cap(r.active.Detach(nil)))
		r.chargedBytes += orderBytes
		s.node.detachedBytes += orderBytes
	}
}

// ReleaseRead keeps r from pinning memtables and tables. The shard may have been closed.
func (s *Shard) ReleaseRead(r *DetachedRead) {
	s.node.detachedBytes -= r.chargedBytes
	r.tables, r.frozen, r.findings, r.active, r.chargedBytes = nil, nil, nil, memtable.Account{}, 0
}

// HasReached reports whether the read arrived at or after expiryMs, of which 0 stands for never.
func (r *DetachedRead) HasReached(expiryMs int64) bool { return expiryMs != 0 && expiryMs <= r.nowMs }

// DetachedQuery is the work that Shard.Read does on the loop, in the memory of another thread. It has the same bounds.
type DetachedQuery struct {
	query record.Query
	view  reader.View
}

// Open takes the arguments of DetachRead, and fails if the query is invalid. It may be called on any thread.
// Close must follow.
func (q *DetachedQuery) Open(r *DetachedRead, encodedQuery []byte) error {
	if err := q.query.Parse(encodedQuery); err != nil {
		return err
	}
	q.query.NowMs, q.view = r.nowMs, reader.View{Memtables: q.view.Memtables[:0], Manifest: r.tables}
	if r.findings != nil {
		q.view.EmptyRanges, q.view.ExpiryBound = r.findings.emptyRanges, r.findings.expiryBound
	}
	if r.hasActive {
		if count := r.active.CountRows(); count > inlineOrderCount {
			prefetch.LoadSlice(r.smallOrder, 4*count)
		}
		q.view.Memtables = append(q.view.Memtables, r.active)
	}
	key := r.id.NewKey(q.query.Account)
	for _, frozen := range slices.Backward(r.frozen) {
		q.view.AddMemtable(frozen, key)
	}
	return nil
}

// AddToBatch may precede Run.
func (q *DetachedQuery) AddToBatch(batch *reader.Batch) { batch.AddQuery(&q.view, &q.query) }

// Run never blocks. It puts the page into the capacity of the empty buffer. If the page does not fit, the error is
// reader.ErrBufferTooSmall.
func (q *DetachedQuery) Run(source *reader.Source, buffer []byte) (page []byte, err error) {
	page, _, err = q.view.AppendPage(buffer, source.Begin(), reader.Request{Query: &q.query, HasFixedBuffer: true})
	if len(page) > cap(buffer) {
		return nil, reader.ErrBufferTooSmall
	}
	return page, err
}

// Close keeps q from pinning memtables, tables and the query.
func (q *DetachedQuery) Close() {
	clear(q.view.Memtables)
	*q = DetachedQuery{view: reader.View{Memtables: q.view.Memtables[:0]}}
}

// FinishRead returns what Read would have returned for an error of DetachedQuery.Run.
func (s *Shard) FinishRead(query *record.Query, err error) (*record.Error, *PendingRead) {
	query.NowMs = s.GetExpiryClock().DueMs
	_, failure, pending := s.finishRead(query, nil, err)
	return failure, pending
}

// NewSource returns a source that never blocks, for one thread's detached reads and lookups. Any thread may call it.
func (n *Node) NewSource() *reader.Source { return reader.NewCachedSource(n.config.Cache) }

// GetDetachedBytes returns the memory of the DetachedReads' large row orders and empty ranges.
func (n *Node) GetDetachedBytes() int64 { return n.detachedBytes }
