package reads

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// Arena is reused memory for the views of several DetachedReads. The zero Arena is empty.
type Arena struct {
	parts  []memtable.Account
	orders []uint32
}

// SizeBytes returns the size of the copied row orders, which is all that can be large.
func (a *Arena) SizeBytes() int { return 4 * len(a.orders) }

// Reset invalidates the views, and keeps them from pinning their memtables.
func (a *Arena) Reset() {
	clear(a.parts)
	a.parts, a.orders = a.parts[:0], a.orders[:0]
}

// detachPart lets the views of an unchanged account share one copy of its row order, which can have 64 KiB.
func (a *Arena) detachPart(index int) {
	part := &a.parts[index]
	for earlierIndex := range a.parts[:index] {
		earlier := &a.parts[earlierIndex]
		if earlier.Revision == part.Revision && earlier.FirstIndex == part.FirstIndex &&
			bytes.Equal(earlier.Name, part.Name) {
			*part = *earlier
			return
		}
	}
	a.orders = part.Detach(a.orders)
}

// detachView returns the current state of an account for another thread. It aliases account and arena.
func (s *Shard) detachView(account []byte, arena *Arena) reader.View {
	view := s.AcquireView(account)
	detached, start := view, len(arena.parts)
	arena.parts = append(arena.parts, view.Memtables...)
	detached.Memtables, detached.EmptyRanges = slices.Clip(arena.parts[start:]), slices.Clone(view.EmptyRanges)
	s.ReleaseView(&view)
	// Only the newest part can be in the active memtable.
	if len(detached.Memtables) > 0 {
		arena.detachPart(start)
	}
	return detached
}

// DetachedRead is the work that Shard.Read does on the loop, for another thread. It has the same bounds.
type DetachedRead struct {
	Query record.Query

	view        reader.View
	page        []byte
	err         error
	hasUsedDisk bool
}

// CanDetach reports whether a query may be a DetachedRead.
func CanDetach(query *record.Query) bool {
	return !query.Kind.ListsAccounts() && query.Kind != record.QueryExport && query.Kind != record.QueryRelease
}

// DetachRead fixes the instant of r. What r.Query aliases must stay valid until FinishRead.
func (s *Shard) DetachRead(r *DetachedRead, arena *Arena) {
	r.view = s.detachView(r.Query.Account, arena)
}

// Run may be called on any thread, and never blocks. It puts the page into the unused capacity of buffer, and returns
// the extended buffer. If the page does not fit, the read has no result and must be repeated.
func (r *DetachedRead) Run(source *reader.Source, buffer []byte) (extended []byte, hasResult bool) {
	unused := buffer[len(buffer):]
	r.page, _, r.err = r.view.AppendPage(unused, source.Begin(), reader.Request{Query: &r.Query, HasFixedBuffer: true})
	r.hasUsedDisk = source.HasUsedDisk()
	if errors.Is(r.err, reader.ErrBufferTooSmall) || len(r.page) > cap(unused) {
		r.page = nil
		return buffer, false
	}
	return buffer[:len(buffer)+len(r.page)], true
}

// HasUsedDisk reports whether Run took bytes from the disk cache.
func (r *DetachedRead) HasUsedDisk() bool { return r.hasUsedDisk }

// FinishRead returns what Read would have returned at the instant of DetachRead.
func (s *Shard) FinishRead(r *DetachedRead) (page []byte, failure *record.Error, pending *PendingRead) {
	return s.finishRead(&r.Query, r.page, r.err)
}

// sourcePool has the sources of the threads that run DetachedReads. Its size follows their concurrency.
type sourcePool struct {
	mutex sync.Mutex
	idle  []*reader.Source
}

// RunWithSource calls run with a source that never blocks. Any thread may call it.
func (n *Node) RunWithSource(run func(*reader.Source)) {
	p := &n.sources
	var source *reader.Source
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		source, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if source == nil {
		source = reader.NewCachedSource(n.config.Cache)
	}
	run(source)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, source)
}
