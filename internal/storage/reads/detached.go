package reads

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

const (
	// maxSmallOrderCount rows take less time to copy than to share.
	maxSmallOrderCount = 64
	// maxFreeOrderBytes of unused copies are kept, each of up to 64 KiB.
	maxFreeOrderBytes = 1 << 20
)

// orderCopy is the part of an account in a shard's newest memtable, with its own row order. The DetachedReads
// between two writes of the account share it.
type orderCopy struct {
	part           memtable.Account
	order          []uint32
	referenceCount int
}

func (c *orderCopy) getSizeBytes() int64 { return 4 * int64(cap(c.order)) }

// orderCopies reuses the copies of a Node.
type orderCopies struct {
	free []*orderCopy
	// usedBytes is the capacity of those that have a reference, and freeBytes that of the others.
	usedBytes, freeBytes int64
}

func (c *orderCopies) create(part *memtable.Account) (created *orderCopy) {
	if last := len(c.free) - 1; last >= 0 {
		created, c.free = c.free[last], c.free[:last]
		c.freeBytes -= created.getSizeBytes()
	} else {
		created = new(orderCopy)
	}
	created.part = *part
	created.order = created.part.Detach(created.order[:0])
	c.usedBytes += created.getSizeBytes()
	return created
}

func (c *orderCopies) release(released *orderCopy) {
	if released.referenceCount--; released.referenceCount > 0 {
		return
	}
	c.usedBytes -= released.getSizeBytes()
	released.part = memtable.Account{}
	if c.freeBytes < maxFreeOrderBytes {
		c.free, c.freeBytes = append(c.free, released), c.freeBytes+released.getSizeBytes()
	}
}

// DetachedRead is the work that Shard.Read does on the loop, for another thread. It has the same bounds.
// Its memory is reused after Shard.ReleaseRead.
type DetachedRead struct {
	view    reader.View
	account []byte
	nowMs   int64
	// The view's newest part has its row order in smallOrder or in shared.
	smallOrder []uint32
	shared     *orderCopy
}

// CanDetach reports whether a query may be a DetachedRead.
func CanDetach(query *record.Query) bool {
	return !query.Kind.ListsAccounts() && query.Kind != record.QueryExport && query.Kind != record.QueryRelease
}

// DetachRead fixes the instant of a read of account. ReleaseRead must follow.
func (s *Shard) DetachRead(r *DetachedRead, account []byte) {
	r.account, r.nowMs = append(r.account[:0], account...), s.GetExpiryClock().DueMs
	s.fillView(&r.view, r.account)
	r.view.EmptyRanges = r.view.EmptyRanges.Clone()
	if len(r.view.Memtables) == 0 {
		return
	}
	// Only the newest part can be in the active memtable.
	part := &r.view.Memtables[0]
	if part.CountRows() <= maxSmallOrderCount {
		r.smallOrder = part.Detach(r.smallOrder[:0])
		return
	}
	// An entry writes to one account, so a revision identifies that.
	if s.lastCopy == nil || s.lastCopy.part.Revision != part.Revision {
		s.lastCopy = s.node.orderCopies.create(part)
	}
	r.shared = s.lastCopy
	r.shared.referenceCount++
	*part = r.shared.part
	part.Name = r.account
}

// ReleaseRead keeps r from pinning memtables and tables. The shard may have been closed.
func (s *Shard) ReleaseRead(r *DetachedRead) {
	if r.shared != nil {
		if s.node.orderCopies.release(r.shared); r.shared == s.lastCopy && r.shared.referenceCount == 0 {
			s.lastCopy = nil
		}
	}
	clear(r.view.Memtables)
	r.view, r.shared = reader.View{Memtables: r.view.Memtables[:0]}, nil
}

// GetAccount returns the account of DetachRead.
func (r *DetachedRead) GetAccount() []byte { return r.account }

// Run may be called on any thread, and never blocks. It puts the page of query, which names the account of DetachRead,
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

// GetDetachedBytes returns the memory that the DetachedReads share.
func (n *Node) GetDetachedBytes() int64 { return n.orderCopies.usedBytes }
