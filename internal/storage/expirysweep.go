package storage

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A sweep deletes the expired records that nobody reads. Each memtable and each table has the time of its next expiry,
// and is visited only once that has passed. A visit yields keys, whose present records decide; so a replaced row, or
// a repeat by the next owner, costs only a lookup. See journal/decisions/expiry.md.
const (
	expirySweepInterval = time.Second
	// maxMemtableSweepCount sweeps of memtables run on a node, and one of a table.
	maxMemtableSweepCount = 4
	// A scan of a table's keys pauses once it has found maxSweepBytes, at sweptKeyBytes beside each name.
	maxSweepBytes, sweptKeyBytes = 1 << 20, 128
	sweepChunkBytes              = 1 << 20
	// After a scan that has found less, the node scans nothing for scanIdleFactor times as long.
	scanIdleFactor = 9
	// sweepStepKeyCount keys are looked up in one iteration of the event loop.
	sweepStepKeyCount = 128
)

// expirySweeps bounds the sweeps of a node.
type expirySweeps struct {
	memtables, tables limiter.Queue
	scanAt            time.Duration
}

// expirySweepState belongs to one shard.
type expirySweepState struct {
	startAt                             time.Duration
	isSweepingMemtable, isSweepingTable bool
	// scanned has the tables that were scanned, among those of the manifest with the sequence prunedFor.
	scanned   map[table.ID]scannedTable
	prunedFor uint64
	// paused, unless nil, has more keys.
	paused *tableScan
}

type scannedTable struct {
	// nextExpiryMs replaces the table's FirstExpiryMs.
	nextExpiryMs int64
	scannedAt    time.Duration
}

func (s *Shard) maybeSweepExpired(now time.Duration) {
	if now >= s.expirySweep.startAt && s.expiryLog != nil {
		s.expirySweep.startAt = now + expirySweepInterval
		s.indexActive()
		nowMs := s.getExpiryClock().DeletableMs
		s.maybeSweepMemtable(nowMs)
		s.maybeSweepTable(nowMs)
	}
}

func hasExpired(expiryMs, nowMs int64) bool { return expiryMs != 0 && expiryMs <= nowMs }

func (s *Shard) findExpiredMemtable(nowMs int64) *memtable.Memtable {
	for _, m := range s.frozen {
		if hasExpired(m.NextExpiryMs, nowMs) {
			return m
		}
	}
	if s.active != nil && hasExpired(s.active.NextExpiryMs, nowMs) {
		return s.active
	}
	return nil
}

// maybeSweepMemtable goes on until no memtable has a record that expires by nowMs.
func (s *Shard) maybeSweepMemtable(nowMs int64) {
	state, queue := &s.expirySweep, &s.engine.expirySweeps.memtables
	if state.isSweepingMemtable || s.findExpiredMemtable(nowMs) == nil {
		return
	}
	state.isSweepingMemtable = true
	queue.Acquire(0, func() {
		m := cmp.Or(s.findExpiredMemtable(nowMs), new(memtable.Memtable))
		fromMs := m.NextExpiryMs
		s.deleteSwept(m.TakeExpiredKeys(nowMs), nowMs, func(isComplete bool) {
			state.isSweepingMemtable = false
			if queue.Release(0); isComplete {
				s.maybeSweepMemtable(nowMs)
			} else {
				m.NextExpiryMs = table.SelectFirstExpiry(m.NextExpiryMs, fromMs)
			}
		})
	})
}

// tableScan finds the records of a table that expire from fromMs through nowMs.
type tableScan struct {
	info          *table.Info
	fromMs, nowMs int64
	// nextMs is the first later expiry before start.
	start  row.Key
	nextMs int64
}

// selectTableScan returns nil, or a scan of the table with an expired record whose last one is the oldest. So a table
// whose scans fail blocks no other.
func (s *Shard) selectTableScan(nowMs int64) (selected *tableScan) {
	state := &s.expirySweep
	if !hasExpired(s.totals.FirstExpiryMs, nowMs) {
		state.scanned, state.paused = nil, nil
		return nil
	}
	state.prune(s.manifest)
	if state.paused != nil {
		return state.paused
	}
	var oldestAt time.Duration
	for _, run := range s.manifest.Runs {
		if !hasExpired(run.Summarize().FirstExpiryMs, nowMs) {
			continue
		}
		for _, info := range run {
			last := cmp.Or(state.scanned[info.ID], scannedTable{nextExpiryMs: info.FirstExpiryMs})
			if hasExpired(last.nextExpiryMs, nowMs) && (selected == nil || last.scannedAt < oldestAt) {
				selected, oldestAt = &tableScan{info: info, fromMs: last.nextExpiryMs, nowMs: nowMs}, last.scannedAt
			}
		}
	}
	return selected
}

// prune forgets the tables that m lacks. The records of one that was merged are in another, which starts anew.
func (state *expirySweepState) prune(m *manifest.Manifest) {
	if state.scanned == nil {
		state.scanned = map[table.ID]scannedTable{}
	} else if state.prunedFor != m.Sequence {
		ids := m.CollectTableIDs()
		maps.DeleteFunc(state.scanned, func(id table.ID, _ scannedTable) bool { return !ids[id] })
		if state.paused != nil && !ids[state.paused.info.ID] {
			state.paused = nil
		}
	}
	state.prunedFor = m.Sequence
}

// maybeSweepTable goes on until no table has a record that expires by nowMs.
func (s *Shard) maybeSweepTable(nowMs int64) {
	e, state := s.engine, &s.expirySweep
	if state.isSweepingTable || s.selectTableScan(nowMs) == nil || !s.expiryLog.HasCapacityForSweep() {
		return
	}
	state.isSweepingTable = true
	finish := func(shouldContinue bool) {
		state.isSweepingTable = false
		if e.expirySweeps.tables.Release(0); shouldContinue {
			s.maybeSweepTable(nowMs)
		}
	}
	e.expirySweeps.tables.Acquire(0, func() {
		delay := e.expirySweeps.scanAt - e.executor.Now()
		e.executor.Spawn(func(ctx context.Context) func() {
			_ = e.executor.Sleep(ctx, max(delay, 0)) // The context ends only with the node.
			return func() { s.sweepTable(finish) }
		})
	})
}

func (s *Shard) sweepTable(done func(shouldContinue bool)) {
	e, state, startedAt := s.engine, &s.expirySweep, s.engine.executor.Now()
	selected := s.selectTableScan(s.getExpiryClock().DeletableMs)
	if selected == nil {
		done(false)
		return
	}
	scan := *selected
	e.executor.Spawn(func(ctx context.Context) func() {
		keys, hasMore, err := scan.findKeys(e.newBackgroundSource(ctx, bucket.PriorityCompaction))
		return func() {
			if now := e.executor.Now(); !hasMore {
				e.expirySweeps.scanAt = now + min(scanIdleFactor*(now-startedAt), time.Minute)
			}
			finish := func(isComplete bool) {
				state.recordScan(&scan, isComplete, hasMore, e.executor.Now())
				done(isComplete)
			}
			if err != nil {
				s.explainFailure(err, func(error) { finish(false) })
			} else {
				s.deleteSwept(keys, scan.nowMs, finish)
			}
		}
	})
}

// recordScan lets a scan that is not complete start anew.
func (state *expirySweepState) recordScan(scan *tableScan, isComplete, hasMore bool, now time.Duration) {
	switch state.paused = nil; {
	case state.scanned == nil:
	case !isComplete:
		state.scanned[scan.info.ID] = scannedTable{scan.fromMs, now}
	case hasMore:
		state.paused = scan
	default:
		state.scanned[scan.info.ID] = scannedTable{scan.nextMs, now}
	}
}

// findKeys is task code. It reads no value, and moves start past its result.
func (t *tableScan) findKeys(source *reader.Source) (keys []row.Key, hasMore bool, _ error) {
	loaded, err := source.LoadMetadata(t.info)
	if err != nil {
		return nil, false, err
	}
	bounds, sizeBytes := row.Range{Start: t.start, End: row.Everything.End}, 0
	var previous row.Key
	for rows := source.StreamKeys(loaded[0], &bounds, sweepChunkBytes); ; {
		switch next, err := rows.Next(); {
		case next == nil:
			return keys, false, err
		case sizeBytes >= maxSweepBytes:
			t.start = next.Clone()
			return keys, true, nil
		case next.ExpiresAtMs < t.fromMs || next.IsVersion():
		case next.ExpiresAtMs > t.nowMs:
			t.nextMs = table.SelectFirstExpiry(t.nextMs, next.ExpiresAtMs)
		default:
			previous, _ = next.CloneAfter(&previous)
			keys = append(keys, previous)
			sizeBytes += len(next.Account) + len(next.Collection) + len(next.Name) + sweptKeyBytes
		}
	}
}

// deleteSwept deletes those records of keys that expire by nowMs, and calls done later. It is not complete if one
// may remain.
func (s *Shard) deleteSwept(keys []row.Key, nowMs int64, done func(isComplete bool)) {
	slices.SortStableFunc(keys, func(a, b row.Key) int { return bytes.Compare(a.Account, b.Account) })
	isComplete, pendingCount := true, 1
	var startStep func()
	endDeletion := func(failure *record.Error) {
		// A damaged table must not make the sweep repeat its work for good.
		isComplete = isComplete && (failure == nil || failure.Code == record.CodeDataCorrupt) &&
			s.getExpiryClock().DeletableMs >= nowMs
		if pendingCount--; pendingCount == 0 {
			s.engine.executor.Spawn(func(context.Context) func() { return startStep })
		}
	}
	startStep = func() {
		if len(keys) == 0 || s.failure != nil || !s.expiryLog.HasCapacityForSweep() {
			done(isComplete && len(keys) == 0 && s.failure == nil)
			return
		}
		step := keys[:min(len(keys), sweepStepKeyCount)]
		for keys, pendingCount = keys[len(step):], 1; len(step) > 0; {
			count := 1
			for count < len(step) && bytes.Equal(step[count].Account, step[0].Account) {
				count++
			}
			pendingCount++
			s.deleteExpired(step[:count], endDeletion)
			step = step[count:]
		}
		endDeletion(nil)
	}
	endDeletion(nil)
}
