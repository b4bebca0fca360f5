package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// pageLimit is the number of records that a list asks for.
const pageLimit = 10

// A write's state is one of these, or else the count of acknowledgements that includes its own.
const (
	// stateUnresolved writes are in flight, or have an unknown outcome.
	stateUnresolved int64 = math.MaxInt64 - iota
	stateRefused
)

type liveWrite struct{ timeUs, state int64 }

// timelineID names one collection of one account.
type timelineID struct {
	accountIndex uint32
	collection   collection
}

// ledger records the writes of a load, which is the only writer of its shards.
type ledger struct {
	// startUs precedes all of its writes. Records between dataSetEndUs and startUs are those of earlier loads.
	startUs int64

	mutex sync.Mutex
	// writes are in time order.
	writes            map[timelineID][]liveWrite
	lastTimeUs        int64
	acknowledgedCount int64
}

func newLedger(startUs int64) *ledger {
	return &ledger{startUs: startUs, lastTimeUs: startUs, writes: map[timelineID][]liveWrite{}}
}

// addWrite returns the unique time of a new record, and its index for resolveWrite.
func (l *ledger) addWrite(id timelineID, nowUs int64) (timeUs int64, index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastTimeUs = max(l.lastTimeUs+1, nowUs)
	l.writes[id] = append(l.writes[id], liveWrite{l.lastTimeUs, stateUnresolved})
	return l.lastTimeUs, len(l.writes[id]) - 1
}

func (l *ledger) resolveWrite(id timelineID, index int, isAcknowledged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writes[id][index].state = stateRefused; isAcknowledged {
		l.acknowledgedCount++
		l.writes[id][index].state = l.acknowledgedCount
	}
}

func (l *ledger) countAcknowledged() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acknowledgedCount
}

// listNewest returns the times of the newest page of records that are certain to exist once
// acknowledgedCount writes have been acknowledged.
func (l *ledger) listNewest(a *account, c collection, acknowledgedCount int64) []int64 {
	timesUs := make([]int64, 0, pageLimit)
	l.mutex.Lock()
	for _, write := range slices.Backward(l.writes[timelineID{a.index, c}]) {
		if len(timesUs) == pageLimit {
			break
		}
		if write.state <= acknowledgedCount {
			timesUs = append(timesUs, write.timeUs)
		}
	}
	l.mutex.Unlock()
	return a.appendTimes(timesUs, c, a.recordCount, pageLimit)
}

// mayExist reports whether a record that is not certain to exist can have been written.
func (l *ledger) mayExist(id timelineID, timeUs int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, isFound := slices.BinarySearchFunc(l.writes[id], timeUs, func(write liveWrite, timeUs int64) int { return int(write.timeUs - timeUs) })
	return isFound && l.writes[id][index].state != stateRefused || dataSetEndUs < timeUs && timeUs < l.startUs
}

// checkNewest checks the reply to a list of the newest records that was sent after acknowledgedCount acknowledgements.
func (l *ledger) checkNewest(a *account, c collection, acknowledgedCount int64, timesUs []int64) error {
	required := l.listNewest(a, c, acknowledgedCount)
	for index, timeUs := range timesUs {
		switch {
		case index == pageLimit || index > 0 && timeUs >= timesUs[index-1]:
			return fmt.Errorf("the page %v is too long or out of order", timesUs)
		case len(required) > 0 && timeUs == required[0]:
			required = required[1:]
		case len(required) > 0 && timeUs < required[0]:
			return fmt.Errorf("the page %v skips the record of time %d", timesUs, required[0])
		case !l.mayExist(timelineID{a.index, c}, timeUs):
			return fmt.Errorf("the record of time %d was refused or never written", timeUs)
		}
	}
	if len(timesUs) < pageLimit && len(required) > 0 {
		return fmt.Errorf("the page %v ends before the record of time %d", timesUs, required[0])
	}
	return nil
}
