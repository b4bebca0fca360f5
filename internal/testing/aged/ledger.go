package main

import (
	"fmt"
	"slices"
	"sync"
)

const (
	// pageLimit is the number of records that a list asks for.
	pageLimit = 10
	// generationSize is the number of acknowledgements in a generation.
	generationSize = 1 << 14
)

// timelineID names one collection of one account.
type timelineID struct {
	accountIndex uint32
	collection   collection
}

// generation holds consecutively acknowledged writes by their times. Only pending reads refer to any
// but the last, so the others are freed once no reply can need them.
type generation struct {
	writes map[int64]timelineID
	next   *generation
}

// ledger records the writes of a load, which is the only writer of its shards. Its memory follows the
// number of collections, not that of writes.
type ledger struct {
	// startUs precedes all of its writes. Records between dataSetEndUs and startUs are those of earlier loads.
	startUs int64

	mutex sync.Mutex
	// newest has the highest times of acknowledged writes in descending order, followed by zeros.
	newest map[timelineID][pageLimit]int64
	// unresolved has the writes that are in flight or have an unknown outcome, by their times.
	unresolved   map[int64]timelineID
	acknowledged *generation
	lastTimeUs   int64
}

func newLedger(startUs int64) *ledger {
	return &ledger{
		startUs: startUs, lastTimeUs: startUs, newest: map[timelineID][pageLimit]int64{},
		unresolved: map[int64]timelineID{}, acknowledged: &generation{writes: map[int64]timelineID{}},
	}
}

// addWrite returns the unique time of a new record.
func (l *ledger) addWrite(id timelineID, nowUs int64) (timeUs int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastTimeUs = max(l.lastTimeUs+1, nowUs)
	l.unresolved[l.lastTimeUs] = id
	return l.lastTimeUs
}

func (l *ledger) resolveWrite(timeUs int64, isAcknowledged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := l.unresolved[timeUs]
	if delete(l.unresolved, timeUs); !isAcknowledged {
		return
	}
	if len(l.acknowledged.writes) == generationSize {
		l.acknowledged.next = &generation{writes: map[int64]timelineID{}}
		l.acknowledged = l.acknowledged.next
	}
	l.acknowledged.writes[timeUs] = id
	timesUs := l.newest[id]
	for index, otherUs := range timesUs {
		timesUs[index], timeUs = max(otherUs, timeUs), min(otherUs, timeUs)
	}
	l.newest[id] = timesUs
}

// expectation is what a read of a collection's newest records may return.
type expectation struct {
	id timelineID
	// requiredUs has the times of the newest page of records that existed when the read was sent.
	requiredUs []int64
	// acknowledged leads to all writes that were acknowledged since then.
	acknowledged *generation
}

// getExpectation must be called before the read is sent.
func (l *ledger) getExpectation(a *account, c collection) expectation {
	id := timelineID{a.index, c}
	l.mutex.Lock()
	newest, acknowledged := l.newest[id], l.acknowledged
	l.mutex.Unlock()
	timesUs := slices.DeleteFunc(newest[:], func(timeUs int64) bool { return timeUs == 0 })
	return expectation{id, a.appendTimes(timesUs, c, a.recordCount, pageLimit), acknowledged}
}

// mayExist reports whether a record that e does not require can have been written.
func (l *ledger) mayExist(e expectation, timeUs int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id, isFound := l.unresolved[timeUs]
	for g := e.acknowledged; g != nil && !isFound; g = g.next {
		id, isFound = g.writes[timeUs]
	}
	return isFound && id == e.id || dataSetEndUs < timeUs && timeUs < l.startUs
}

// checkNewest checks the reply to a list of the newest records.
func (l *ledger) checkNewest(e expectation, timesUs []int64) error {
	required := e.requiredUs
	for index, timeUs := range timesUs {
		switch {
		case index == pageLimit || index > 0 && timeUs >= timesUs[index-1]:
			return fmt.Errorf("the page %v is too long or out of order", timesUs)
		case len(required) > 0 && timeUs == required[0]:
			required = required[1:]
		case len(required) > 0 && timeUs < required[0]:
			return fmt.Errorf("the page %v skips the record of time %d", timesUs, required[0])
		case !l.mayExist(e, timeUs):
			return fmt.Errorf("the record of time %d was refused or never written", timeUs)
		}
	}
	if len(timesUs) < pageLimit && len(required) > 0 {
		return fmt.Errorf("the page %v ends before the record of time %d", timesUs, required[0])
	}
	return nil
}
