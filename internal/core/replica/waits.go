package replica

import (
	"bytes"
	"container/list"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

const (
	// waitOverheadBytes is the memory of a wait besides its payload. Waits take up to waitLimitDivisor of
	// Limits.RequestBytes.
	waitOverheadBytes = 512
	waitLimitDivisor  = 4
	// maxResumedWaitCount waits are read again in one iteration of the event loop.
	maxResumedWaitCount = 256
)

var errWaitsFull = record.Errorf(record.CodeUnavailable, "the node has no memory for another read that waits")

// wait is a held record.QueryWait.
type wait struct {
	call        Call
	payload     []byte
	owner       *owner
	accountHash uint64
	heldAt      time.Duration
	// element is in waitSet.held, or in waitSet.woken if accountElement is nil.
	element, accountElement *list.Element
	// A write during the read only sets hasMissedWrite. Otherwise no read of a busy account might ever count.
	isReading, hasMissedWrite bool
}

// waitSet holds the waits of a node. It never answers one: whatever may have changed the answer wakes the wait, which
// is then handled as a new request. So its result is admitted, committed and confirmed like that of any read, and a
// client repeats it at the next owner. See journal/decisions/waiting-reads.md.
type waitSet struct {
	// held is in the order of heldAt, and byAccount has the same waits.
	held, woken list.List
	byAccount   map[uint64]*list.List
	byCaller    map[wire.Sender]map[uint64]*wait
	sizeBytes   int64
}

// handleWait holds the query before it reads, so that no write can pass between the two.
func (h *Host) handleWait(o *owner, call Call, query *record.Query, payload []byte) {
	w := &wait{
		call: Call{Client: call.Client, ID: call.ID}, payload: bytes.Clone(payload), owner: o,
		accountHash: record.HashAccount(query.Account), heldAt: h.Executor.Now(),
	}
	h.holdWait(w)
	after, account := query.IfNotRevision, bytes.Clone(query.Account)
	isForeign := h.current.Timelines.IsForeign(after.Epoch, record.TimelineID(query.Snapshot))
	finish := func(page []byte, failure *record.Error) {
		isPending := !isForeign && !isWaitOver(after, page, failure)
		w.isReading = false
		switch {
		case w.accountElement == nil:
			// It was woken or cancelled during the read.
		case !isPending:
			h.removeWait(w)
			h.confirmRead(o, call, o.beginRequest(account, w.accountHash), page, failure)
		case w.hasMissedWrite:
			h.waits.wake(w)
		case h.waits.sizeBytes > h.Limits.RequestBytes/waitLimitDivisor:
			h.removeWait(w)
			h.responder.fail(call, errWaitsFull)
		}
	}
	if page, failure, pending := o.store.Read(query, nil); pending != nil {
		w.isReading = true
		pending.Start(finish)
	} else {
		finish(page, failure)
	}
}

func isWaitOver(after record.Position, page []byte, failure *record.Error) bool {
	if failure != nil {
		return failure.Code != record.CodeNotFound || !after.IsZero()
	}
	parsed, _ := record.ParsePage(page, nil) // This node has encoded it.
	return parsed.Revision.IsAfter(after)
}

func (w *wait) getSizeBytes() int64 { return int64(len(w.payload)) + waitOverheadBytes }

func (h *Host) holdWait(w *wait) {
	s := &h.waits
	if s.byAccount == nil {
		s.byAccount, s.byCaller = map[uint64]*list.List{}, map[wire.Sender]map[uint64]*wait{}
	}
	// A client that reuses a call ID has given up the earlier call.
	h.CancelWait(w.call.Client, w.call.ID)
	if s.byAccount[w.accountHash] == nil {
		s.byAccount[w.accountHash] = list.New()
	}
	if s.byCaller[w.call.Client] == nil {
		s.byCaller[w.call.Client] = map[uint64]*wait{}
	}
	w.element, w.accountElement = s.held.PushBack(w), s.byAccount[w.accountHash].PushBack(w)
	s.byCaller[w.call.Client][w.call.ID] = w
	s.sizeBytes += w.getSizeBytes()
	h.responder.lookupBytes += w.getSizeBytes()
}

func (s *waitSet) wake(w *wait) {
	waits := s.byAccount[w.accountHash]
	if waits.Remove(w.accountElement); waits.Len() == 0 {
		delete(s.byAccount, w.accountHash)
	}
	s.held.Remove(w.element)
	w.element, w.accountElement = s.woken.PushBack(w), nil
}

func (h *Host) removeWait(w *wait) {
	s := &h.waits
	if w.accountElement != nil {
		s.wake(w)
	}
	s.woken.Remove(w.element)
	if delete(s.byCaller[w.call.Client], w.call.ID); len(s.byCaller[w.call.Client]) == 0 {
		delete(s.byCaller, w.call.Client)
	}
	s.sizeBytes -= w.getSizeBytes()
	h.responder.lookupBytes -= w.getSizeBytes()
}

// CancelWait ends the wait with callID, if there is one.
func (h *Host) CancelWait(client wire.Sender, callID uint64) {
	if w := h.waits.byCaller[client][callID]; w != nil {
		h.removeWait(w)
		h.responder.fail(w.call, reads.ErrReadCancelled)
	}
}

// CancelWaits forgets the waits of a connection that has closed.
func (h *Host) CancelWaits(client wire.Sender) {
	// This runs no callback, so the order of the map has no effect.
	for _, w := range h.waits.byCaller[client] {
		h.removeWait(w)
	}
}

// wakeAccount follows each entry that an owner appends.
func (s *waitSet) wakeAccount(entry record.Entry) {
	if len(s.byAccount) == 0 || entry.Kind() != record.EntryWrite {
		return
	}
	waits := s.byAccount[record.HashAccount(entry.Write().Account)]
	if waits == nil {
		return
	}
	for element := waits.Front(); element != nil; {
		w := element.Value.(*wait)
		if element = element.Next(); w.isReading {
			w.hasMissedWrite = true
		} else {
			s.wake(w)
		}
	}
}

func (s *waitSet) wakeIf(isSelected func(*wait) bool) {
	for element := s.held.Front(); element != nil; {
		w := element.Value.(*wait)
		if element = element.Next(); isSelected(w) {
			s.wake(w)
		}
	}
}

func (s *waitSet) wakeEnded() { s.wakeIf(func(w *wait) bool { return w.owner.isEnded }) }

// tick turns the oldest waits into plain reads. An isolated node does so with all, since another may own their shards.
func (s *waitSet) tick(now time.Duration, isIsolated bool) {
	for s.held.Len() > 0 {
		w := s.held.Front().Value.(*wait)
		if !isIsolated && now-w.heldAt < record.MaxQueryTimeout {
			return
		}
		w.payload[0] = byte(record.QueryAccount)
		s.wake(w)
	}
}

// resumeWaits reports whether more are left.
func (h *Host) resumeWaits() (hasMore bool) {
	for range min(h.waits.woken.Len(), maxResumedWaitCount) {
		if element := h.waits.woken.Front(); element != nil {
			w := element.Value.(*wait)
			h.removeWait(w)
			h.HandleRequest(w.call, w.payload)
		}
	}
	return h.waits.woken.Len() > 0
}
