package reads

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// maxSmallOrderCount rows take less time to copy than to narrow to a query's. A DetachedRead keeps that much memory.
const maxSmallOrderCount = 256

// DetachedRead is the work that Shard.Read does on the loop, for another thread. It has the same bounds.
// Its memory is reused after Shard.ReleaseRead.
type DetachedRead struct {
	view    reader.View
	account []byte
	nowMs   int64
	// The view's newest part has its row order in smallOrder, or in largeOrderBytes of memory of its own.
	smallOrder      []uint32
	largeOrderBytes int64
}

// CanDetach reports whether a query may be a DetachedRead.
func CanDetach(query *record.Query) bool {
	return !query.Kind.ListsAccounts() && query.Kind != record.QueryExport && query.Kind != record.QueryRelease
}

// DetachRead fixes the instant of query. ReleaseRead must follow.
func (s *Shard) DetachRead(r *DetachedRead, query *record.Query) {
	r.account, r.nowMs = append(r.account[:0], query.Account...), s.GetExpiryClock().DueMs
	s.fillView(&r.view, r.account)
	r.view.EmptyRanges = r.view.EmptyRanges.Clone()
	if len(r.view.Memtables) == 0 {
		return
	}
	// Only the newest part can be in the active memtable.
	part := &r.view.Memtables[0]
	if part.CountRows() > maxSmallOrderCount {
		r.view.NarrowNewest(query)
	}
	if part.CountRows() <= maxSmallOrderCount {
		r.smallOrder = part.Detach(r.smallOrder[:0])
	} else {
		r.largeOrderBytes = 4 * int64(cap(part.Detach(nil)))
		s.node.detachedBytes += r.largeOrderBytes
	}
}

// ReleaseRead keeps r from pinning memtables and tables. The shard may have been closed.
func (s *Shard) ReleaseRead(r *DetachedRead) {
	s.node.detachedBytes -= r.largeOrderBytes
	clear(r.view.Memtables)
	r.view, r.largeOrderBytes = reader.View{Memtables: r.view.Memtables[:0]}, 0
}

// GetAccount returns the account of DetachRead.
func (r *DetachedRead) GetAccount() []byte { return r.account }

// HasReached reports whether the read arrived at or after expiryMs, of which 0 stands for never.
func (r *DetachedRead) HasReached(expiryMs int64) bool { return expiryMs != 0 && expiryMs <= r.nowMs }

// Run may be called on any thread, and never blocks. It puts the page of query, which equals that of DetachRead,
// into the capacity of the empty buffer. If the page does not fit, the error is reader.ErrBufferTooSmall.
func (r *DetachedRead) Run(source *reader.Source, query *record.Query, buffer []byte) (page []byte, err error) {
	query.NowMs = r.nowMs
	page, _, err = r.view.AppendPage(buffer, source.Begin(), reader.Request{Query: query, HasFixedBuffer: true})
	if len(page) > cap(buffer) {
		return nil, reader.ErrBufferTooSmall
	}
	return page, err
}

// FinishRead returns what Read would have returned for an error of DetachedRead.Run.
func (s *Shard) FinishRead(query *record.Query, err error) (*record.Error, *PendingRead) {
	query.NowMs = s.GetExpiryClock().DueMs
	_, failure, pending := s.finishRead(query, nil, err)
	return failure, pending
}

// NewSource returns a source that never blocks, for one thread's detached reads and lookups. Any thread may call it.
func (n *Node) NewSource() *reader.Source { return reader.NewCachedSource(n.config.Cache) }

// GetDetachedBytes returns the memory of the DetachedReads' large row orders.
func (n *Node) GetDetachedBytes() int64 { return n.detachedBytes }
