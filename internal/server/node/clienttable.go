package node

import (
	"container/list"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/httpapi"
)

const (
	// minClientIdleTime shows that a client has no call pending, because it would have sent a ping or given up.
	minClientIdleTime = dispatch.SilenceTimeout
	// activityResolution spares a busy client's frames the update of the list.
	activityResolution = 100 * time.Millisecond
)

var errEvicted = errors.New("it was the longest idle at the limit on clients")

// admitClient acquires a slot of n.clients. At the limit it closes the connection that has been idle longest, whose
// client connects again for its next call. If none is idle, only an operator gets in.
func (n *node) admitClient(isOperator bool) *record.Error {
	limit := n.connectionLimits.clientCount
	hasSlot := n.clients.acquireSlot(limit)
	if !hasSlot {
		evict := func(handler *clientHandler) { handler.close(errEvicted) }
		n.loop.Call(func() { hasSlot = n.clients.acquireSlotByEviction(limit, n.loop.Now(), evict) })
	}
	if hasSlot || isOperator && n.clients.acquireSlot(limit+n.connectionLimits.operatorCount) {
		return nil
	}
	return record.Errorf(record.CodeUnavailable,
		"node %s has %d active client connections, which is the limit for its --memory-limit and open files",
		n.identity.ID, limit)
}

// clientTable counts the client connections, and orders them by their last activity.
type clientTable struct {
	// count includes the clients that have a slot and are not yet attached. Any goroutine may use it.
	count atomic.Int64
	// byActivity holds *clientActivity, the longest idle first. It belongs to the event loop.
	byActivity list.List
	// embedded serves the HTTP requests of all clients, and lastContinuation numbers them.
	embedded         httpapi.EmbeddedServer
	lastContinuation uint64
}

// clientActivity is the entry of an attached client.
type clientActivity struct {
	handler  *clientHandler
	element  *list.Element
	activeAt time.Duration
}

// acquireSlot may be called from any goroutine. A slot is returned by releaseSlot.
func (t *clientTable) acquireSlot(limit int64) bool {
	for count := t.count.Load(); count < limit; count = t.count.Load() {
		if t.count.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (t *clientTable) releaseSlot() { t.count.Add(-1) }

// acquireSlotByEviction calls evict, which must remove the client, until there is capacity or no client is idle.
func (t *clientTable) acquireSlotByEviction(limit int64, now time.Duration, evict func(*clientHandler)) bool {
	for !t.acquireSlot(limit) {
		oldest := t.byActivity.Front()
		if oldest == nil || now-oldest.Value.(*clientActivity).activeAt < minClientIdleTime {
			return false
		}
		evict(oldest.Value.(*clientActivity).handler)
	}
	return true
}

// add attaches a client that has a slot.
func (t *clientTable) add(handler *clientHandler, now time.Duration) {
	handler.activity = clientActivity{handler: handler, activeAt: now}
	handler.activity.element = t.byActivity.PushBack(&handler.activity)
}

func (t *clientTable) remove(handler *clientHandler) {
	t.byActivity.Remove(handler.activity.element)
	t.releaseSlot()
}

func (t *clientTable) recordActivity(handler *clientHandler, now time.Duration) {
	if activity := &handler.activity; now-activity.activeAt > activityResolution {
		activity.activeAt = now
		t.byActivity.MoveToBack(activity.element)
	}
}

func (t *clientTable) listHandlers() (handlers []*clientHandler) {
	for element := t.byActivity.Front(); element != nil; element = element.Next() {
		handlers = append(handlers, element.Value.(*clientActivity).handler)
	}
	return handlers
}
