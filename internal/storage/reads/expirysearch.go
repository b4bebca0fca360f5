package reads

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// One search of an account's keys fills its expiryIndex, while the requests that need the index wait. It runs in steps,
// each with a view of its own, and pauses when no request waits. So the repeat of a request continues it.
const (
	// A search covers the memtables and runs with an expiry within searchLookaheadMs.
	searchLookaheadMs = int64(time.Minute / time.Millisecond)
	// A step ends when it has found maxStepFoundBytes, or when names of maxStepWrittenBytes were written meanwhile.
	maxStepFoundBytes, maxStepWrittenBytes = 512 << 10, 4 << 20
)

// expiryWaiter is a task that needs the records that expire by nowMs. since is the end of its counted bucket wait.
type expiryWaiter struct {
	task  *Task
	nowMs int64
	since time.Duration
}

// searchStep is one task of a search.
type searchStep struct {
	index *expiryIndex
	task  Task
	nowMs int64

	// These belong to the running attempt.
	search reader.ExpirySearch
	found  []expiringRecord

	// written has the keys whose records in the attempt's view are outdated.
	written      map[recordName]bool
	writtenBytes int
}

// waitForDueRecords deletes the expired records of the task's account, later, and then continues with an attempt.
func (t *Task) waitForDueRecords(nowMs int64) {
	n, x := t.shard.node, t.shard.findOrAddExpiryIndex(t.account)
	if x.step != nil {
		if failure := t.shard.checkPendingCount(true); failure != nil {
			t.Attempt(failure)
			return
		}
	}
	x.waiters = append(x.waiters, expiryWaiter{t, nowMs, n.config.Executor.Now()})
	if len(x.waiters) > 1 {
		return
	}
	n.expiryIndexes.awaited = append(n.expiryIndexes.awaited, x)
	if x.step == nil {
		// One entry then serves all requests of this iteration of the event loop.
		n.config.Executor.Spawn(func(context.Context) func() { return func() { x.resumeWaiters(nil) } })
	}
}

// takeWaiters removes and returns those for which isTaken holds.
func (x *expiryIndex) takeWaiters(isTaken func(expiryWaiter) bool) (taken []expiryWaiter) {
	x.waiters = slices.DeleteFunc(x.waiters, func(waiter expiryWaiter) bool {
		if !isTaken(waiter) {
			return false
		}
		taken = append(taken, waiter)
		return true
	})
	if set := &x.shard.node.expiryIndexes; len(x.waiters) == 0 {
		set.awaited = slices.DeleteFunc(set.awaited, func(other *expiryIndex) bool { return other == x })
	}
	return taken
}

// endCancelledExpiryWaiters keeps a slow step from holding the reads that have ended.
func (n *Node) endCancelledExpiryWaiters() {
	for _, x := range slices.Clone(n.expiryIndexes.awaited) {
		for _, waiter := range x.takeWaiters(func(waiter expiryWaiter) bool { return waiter.task.ctx.Err() != nil }) {
			waiter.task.Attempt(errReadEnded)
		}
	}
}

// resumeWaiters continues the waiters whose records the index has, and the search for the others, unless that has
// ended with failure.
func (x *expiryIndex) resumeWaiters(failure *record.Error) {
	// The deletes of the latest include those of the others.
	slices.SortStableFunc(x.waiters, func(a, b expiryWaiter) int { return cmp.Compare(b.nowMs, a.nowMs) })
	var continuations []func()
	var due *reader.DueError
	var isKnown bool
	x.takeWaiters(func(waiter expiryWaiter) bool {
		t := waiter.task
		if x.element == nil || t.ctx.Err() != nil {
			continuations = append(continuations, func() { t.Attempt(nil) })
			return true
		}
		if !isKnown || due != nil && due.LastExpiryMs > waiter.nowMs {
			due, isKnown = x.findDueRecords(waiter.nowMs)
		}
		switch found := due; {
		case isKnown:
			continuations = append(continuations, func() { t.continueWithDueRecords(found) })
		case failure != nil:
			continuations = append(continuations, func() { t.Attempt(failure) })
		}
		return isKnown || failure != nil
	})
	for _, resume := range continuations {
		resume()
	}
	if len(x.waiters) > 0 && x.step == nil {
		x.startStep()
	}
}

func (t *Task) continueWithDueRecords(due *reader.DueError) {
	if t.hasCheckedExpiry = true; due == nil {
		t.Attempt(nil)
	} else {
		t.handleResult(due)
	}
}

func (x *expiryIndex) startStep() {
	if x.search.IsComplete {
		x.search, x.unlistedMs = reader.ExpirySearch{Cursor: row.Key{Account: x.account}}, 0
	}
	step := &searchStep{index: x, nowMs: x.waiters[0].nowMs}
	x.step, step.task = step, Task{Prepare: step.prepare, Observe: step.saveResults, Done: step.finish}
	x.shard.StartTask(&step.task, x.account, record.MaxQueryTimeout)
}

func (p *searchStep) prepare() (TableRead, *record.Error) {
	view, unlistedMs := p.task.AcquireView(), p.index.unlistedMs
	p.search, p.found, p.written, p.writtenBytes = p.index.search, nil, map[recordName]bool{}, 0
	p.search.ThroughMs = min(p.nowMs, math.MaxInt64-searchLookaheadMs) + searchLookaheadMs
	var foundBytes, dueCount int
	return func(source *reader.Source) error {
		return p.search.Run(source, &view, func(next *row.Row) {
			if next.IsDue(p.nowMs) {
				dueCount++
			} else if hasExpired(unlistedMs, next.ExpiresAtMs) {
				return
			}
			name := newRecordName(next.Collection, next.Name)
			p.found = append(p.found, expiringRecord{name: name, expiresAtMs: next.ExpiresAtMs})
			foundBytes += name.countBytes()
		}, func() bool { return dueCount >= reader.MaxDueCount || foundBytes >= maxStepFoundBytes })
	}, nil
}

func (p *searchStep) noteWrite(name recordName) {
	if p.written == nil || p.written[name] {
		return
	}
	if p.written[name], p.writtenBytes = true, p.writtenBytes+name.countBytes(); p.writtenBytes > maxStepWrittenBytes {
		p.task.cancel()
	}
}

// saveResults also keeps the progress of an attempt that has failed.
func (p *searchStep) saveResults(error) (shouldRepeat bool) {
	x := p.index
	if x.element != nil {
		for _, found := range p.found {
			if !p.written[found.name] {
				x.addRecord(found.name, found.expiresAtMs)
			}
		}
		x.search, x.unlistedMs = p.search, table.SelectFirstExpiry(x.unlistedMs, p.search.SkippedFirstMs)
		x.enforceLimits()
	}
	p.found, p.written = nil, nil
	return false
}

func (p *searchStep) finish(failure *record.Error) {
	x, now := p.index, p.index.shard.node.config.Executor.Now()
	for index := range x.waiters {
		waiter := &x.waiters[index]
		waiter.task.bucketWait += min(p.task.bucketWait, now-waiter.since)
		waiter.since, waiter.task.hasUsedDisk = now, waiter.task.hasUsedDisk || p.task.hasUsedDisk
	}
	if x.step = nil; failure == errReadEnded {
		// Each waiter has a timeout of its own.
		failure = nil
	}
	x.resumeWaiters(failure)
}
