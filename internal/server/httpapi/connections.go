package httpapi

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// minIdleTime protects a connection whose first request, or next one, is probably on its way.
	minIdleTime = 500 * time.Millisecond
	// admissionRetryDelay separates the attempts to free capacity for a new connection.
	admissionRetryDelay = 2 * time.Millisecond
)

// connectionTable bounds the connections of a server, such that applications cannot lock out probes and operators.
//
// A connection's purpose is unknown until it sends a request. So up to dataLimit connections become data connections,
// at their first request for data, and reserveCount more may be open. At either limit, the one that has been idle
// longest is closed.
type connectionTable struct {
	dataLimit, reserveCount int

	mutex   sync.Mutex
	entries map[net.Conn]*connectionEntry
	// dataCount includes reservedCount.
	dataCount, reservedCount int
	// waitingCount requests are in waitForIdleData.
	waitingCount int
	// These hold *connectionEntry, the longest idle first.
	idleData, idleOthers list.List
}

type connectionEntry struct {
	connection net.Conn
	isData     bool
	// idleElement is nil during a request.
	idleElement *list.Element
	idleSince   time.Time
}

func newConnectionTable(dataLimit, reserveCount int64) connectionTable {
	return connectionTable{
		dataLimit: int(dataLimit), reserveCount: int(reserveCount), entries: map[net.Conn]*connectionEntry{},
	}
}

// add waits for capacity until ctx ends. That delays the next accept, so further connections wait in the listener's
// queue.
func (t *connectionTable) add(ctx context.Context, connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.entries) >= t.dataLimit+t.reserveCount && ctx.Err() == nil &&
		!t.closeLongestIdle(&t.idleOthers) && !t.closeLongestIdle(&t.idleData) {
		t.mutex.Unlock()
		time.Sleep(admissionRetryDelay)
		t.mutex.Lock()
	}
	t.entries[connection] = &connectionEntry{connection: connection}
	t.markIdle(t.entries[connection], true)
}

// admitData reports whether connection, which has a request in progress, is or has now become a data connection.
func (t *connectionTable) admitData(connection net.Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[connection]
	if entry != nil && !entry.isData && (t.hasDataCapacity() || t.waitForIdleData()) &&
		t.entries[connection] == entry {
		entry.isData = true
		t.dataCount++
	}
	return entry != nil && entry.isData
}

// reserveData takes the share of count data connections until releaseData. It leaves half of the limit to real ones.
func (t *connectionTable) reserveData(count int) (isReserved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reservedCount+count > t.dataLimit/2 {
		return false
	}
	for t.dataCount+count > t.dataLimit {
		if !t.closeLongestIdle(&t.idleData) {
			return false
		}
	}
	t.dataCount, t.reservedCount = t.dataCount+count, t.reservedCount+count
	return true
}

func (t *connectionTable) releaseData(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dataCount, t.reservedCount = t.dataCount-count, t.reservedCount-count
}

func (t *connectionTable) setIdle(connection net.Conn, isIdle bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[connection]; entry != nil {
		t.markIdle(entry, isIdle)
	}
}

func (t *connectionTable) remove(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[connection]; entry != nil {
		t.removeEntry(entry)
	}
}

// The methods below require the mutex.

func (t *connectionTable) hasDataCapacity() bool {
	return t.dataCount < t.dataLimit || t.closeLongestIdle(&t.idleData)
}

// waitForIdleData repeats hasDataCapacity until the connections that are idle now have passed minIdleTime. It releases
// the mutex meanwhile. Waiting requests leave half of the reserve to probes.
func (t *connectionTable) waitForIdleData() (hasCapacity bool) {
	if t.waitingCount >= t.reserveCount/2 {
		return false
	}
	t.waitingCount++
	for deadline, isLast := time.Now().Add(minIdleTime), false; !hasCapacity && !isLast && t.idleData.Len() > 0; {
		t.mutex.Unlock()
		time.Sleep(admissionRetryDelay)
		t.mutex.Lock()
		isLast = time.Now().After(deadline)
		hasCapacity = t.hasDataCapacity()
	}
	t.waitingCount--
	return hasCapacity
}

func (t *connectionTable) markIdle(entry *connectionEntry, isIdle bool) {
	idle := &t.idleOthers
	if entry.isData {
		idle = &t.idleData
	}
	if entry.idleElement != nil {
		idle.Remove(entry.idleElement)
		entry.idleElement = nil
	}
	if isIdle {
		entry.idleElement, entry.idleSince = idle.PushBack(entry), time.Now()
	}
}

func (t *connectionTable) removeEntry(entry *connectionEntry) {
	t.markIdle(entry, false)
	delete(t.entries, entry.connection)
	if entry.isData {
		t.dataCount--
	}
}

func (t *connectionTable) closeLongestIdle(idle *list.List) (isClosed bool) {
	if idle.Len() == 0 {
		return false
	}
	entry := idle.Front().Value.(*connectionEntry)
	if time.Since(entry.idleSince) < minIdleTime {
		return false
	}
	t.removeEntry(entry)
	// The alert that closes TLS could block.
	_ = unwrapTLS(entry.connection).Close()
	return true
}
