package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// In the model a record ends only by a delete in the log, so the ordinary checks already forbid its return. The checks
// here bound when that delete may and must come. They trust the true time, and any two clocks together.

// defaultClockTolerance covers a heartbeat that is a second old, and the bucket's whole seconds.
const defaultClockTolerance = 2100 * time.Millisecond

// clockRange has the highest offsets, in either direction, that two nodes' clocks have had within a heartbeat's age of
// each other.
type clockRange struct {
	lead, lag, tolerance time.Duration
	// readAt has the last time at which a node had an offset.
	readAt map[nodeOffset]time.Duration
}

type nodeOffset struct {
	node   *Node
	offset time.Duration
}

func (k *checker) observeClocks() {
	r := &k.clocks
	if r.readAt == nil {
		r.readAt = map[nodeOffset]time.Duration{}
	}
	for _, n := range k.Nodes {
		r.readAt[nodeOffset{n, n.ClockOffset}] = k.now
	}
	maps.DeleteFunc(r.readAt, func(_ nodeOffset, at time.Duration) bool { return k.now-at > time.Second })
	for a := range r.readAt {
		for b := range r.readAt {
			if a.node != b.node {
				r.lead, r.lag = max(r.lead, min(a.offset, b.offset)), max(r.lag, -max(a.offset, b.offset))
			}
		}
	}
}

// getEarliestMs and getLatestMs bound the cluster's time at the simulation's time at.
func (r clockRange) getEarliestMs(at time.Duration) int64 {
	return originMs + (at - r.lag - r.tolerance).Milliseconds()
}

func (r clockRange) getLatestMs(at time.Duration) int64 {
	return originMs + (at + r.lead).Milliseconds() + 1
}

func hasExpired(row record.Row, nowMs int64) bool {
	return row.ExpiresAtMs != 0 && row.ExpiresAtMs <= nowMs
}

// isExpiry reports whether a write that no client has sent has the form of an owner's deletes.
func isExpiry(write record.Write) bool {
	for _, operation := range write.Operations() {
		if !operation.Delete || operation.HasCondition() {
			return false
		}
	}
	return !write.DeleteAccount && !write.IsResolved && write.OperationCount > 0
}

// addExpiry takes the time of the append from the request ID, since a partition can hide an entry for long.
func (k *checker) addExpiry(write record.Write) *writeHistory {
	appendedAt := time.Duration(write.ID.TimeMs()-originMs)*time.Millisecond - k.clocks.lead
	k.writes[write.ID] = &writeHistory{
		Write: write, unrefusedCount: 1, arrivedAt: min(appendedAt, k.now), isExpiry: true,
	}
	return k.writes[write.ID]
}

// checkExpiry requires that an owner deletes only present records that have expired, at a commit time that says so.
func (k *checker) checkExpiry(s *shardHistory, entry *logEntry, before accountVersion) {
	nowMs := min(k.clocks.getLatestMs(entry.seenAt), entry.TimeUs()/1000)
	for _, operation := range entry.write.Operations() {
		index, isFound := searchRows(before.rows, operation.Collection, operation.Key)
		if !isFound || !hasExpired(before.rows[index], nowMs) {
			k.failf("P1", "entry %v of shard %d deletes %s/%s, which has not expired by %d",
				tracePosition(entry.Position()), s.id, operation.Collection, operation.Key, nowMs)
		}
	}
	k.Coverage[PathExpiry]++
}

// checkUnexpired requires that the owner, whose time had reached nowMs, has used no expired record.
func (k *checker) checkUnexpired(request any, rows []record.Row, nowMs int64) {
	for _, row := range rows {
		if hasExpired(row, nowMs) {
			k.failf("P2", "%v has seen %s/%s at %d, after its expiry at %d",
				request, row.Collection, row.Key, nowMs, row.ExpiresAtMs)
		}
	}
}

// checkRevisionUnexpired requires that a reply with an account's revision follows the deletes of its expired records.
func (k *checker) checkRevisionUnexpired(call *Call, arrived arrival, version accountVersion) {
	kind := call.query.Kind
	if (kind == record.QueryAccount || kind == record.QueryWait || kind == record.QueryAtomic) &&
		!arrived.isOnStandby && !k.mayReportCorruption() {
		k.checkUnexpired(call, version.rows, k.clocks.getEarliestMs(arrived.at))
	}
}

// matchesExportOfCorruptShard reports whether reply lacks exactly the records of version that had expired at one past
// time. No other reply may precede their deletes, which a corrupt shard cannot log.
func (k *checker) matchesExportOfCorruptShard(
	shard record.ShardID, version accountVersion, query *record.Query, reply *wire.Reply,
) bool {
	if query.Kind != record.QueryExport || query.AtUs != 0 || !k.mayBeMarkedCorrupt(shard) {
		return false
	}
	present := accountPast{accountVersion: version}
	return slices.ContainsFunc(version.rows, func(row record.Row) bool {
		return hasExpired(row, k.clocks.getLatestMs(k.now)) &&
			present.removeExpired(row.ExpiresAtMs).matchesReply(query, reply)
	})
}

// findEvaluationTimeMs returns a lower bound of the owner's time for a write. A commit time that has risen is exact.
func (k *checker) findEvaluationTimeMs(s *shardHistory, entry *logEntry) int64 {
	if entry.TimeUs() > s.findTimeUs(entry.previous) {
		return entry.TimeUs() / 1000
	}
	return k.clocks.getEarliestMs(entry.write.arrivedAt)
}

// listReadRows returns the records on which the conditions and operations of write depend.
func (v accountVersion) listReadRows(write *record.Write) (rows []record.Row) {
	if write.HasIfAccountRevision {
		return v.rows
	}
	var seen []int
	for _, operation := range write.Operations() {
		index, isFound := searchRows(v.rows, operation.Collection, operation.Key)
		if !isFound || slices.Contains(seen, index) || operation.Kind == record.OperationAppend {
			continue
		}
		if seen = append(seen, index); operation.HasCondition() || operation.Kind == record.OperationAdd {
			rows = append(rows, v.rows[index])
		}
	}
	return rows
}

// writeClock is the time by which the model resolves a write.
type writeClock struct{ nowMs, passedMs int64 }

// unknownNowMs is above any real expiry.
const unknownNowMs = 1 << 50

// inferWriteClock takes the owner's time from the entry, and checks that it is plausible.
func (k *checker) inferWriteClock(s *shardHistory, entry *logEntry, before accountVersion) writeClock {
	clock := writeClock{nowMs: unknownNowMs}
	if entry.Kind() != record.EntryWrite || !entry.write.HasComputedOperations {
		return clock
	}
	effects := before.executeWrite(&entry.write.Write, entry.Position(), k.current.Timelines, clock).effects
	latestMs := k.clocks.getLatestMs(entry.seenAt)
	for _, logged := range new(entry.Write()).Operations() {
		index := slices.IndexFunc(effects, func(effect record.Operation) bool {
			return bytes.Equal(effect.Collection, logged.Collection) && bytes.Equal(effect.Key, logged.Key)
		})
		switch {
		case index < 0:
		case effects[index].ExpiresAtMs > unknownNowMs:
			clock.nowMs = logged.ExpiresAtMs - (effects[index].ExpiresAtMs - unknownNowMs)
			if clock.nowMs > latestMs || clock.nowMs < k.clocks.getEarliestMs(entry.write.arrivedAt) {
				k.failf("P2", "entry %v of shard %d counts expires_in from the wrong time %d",
					tracePosition(entry.Position()), s.id, clock.nowMs)
			}
		case logged.Delete && effects[index].ExpiresAtMs <= latestMs:
			clock.passedMs = max(clock.passedMs, effects[index].ExpiresAtMs)
		case isImported(&entry.write.Write, logged) && logged.ExpiresAtMs <= s.findTimeUs(entry.previous)/1000:
			k.failf("P2", "entry %v of shard %d stores a record whose expiry the log has passed",
				tracePosition(entry.Position()), s.id)
		}
	}
	return clock
}

// isImported reports whether request has named the expiry of logged.
func isImported(request *record.Write, logged record.Operation) bool {
	for _, operation := range request.Operations() {
		if operation.ExpiresAtMs != 0 && operation.ExpiresAtMs == logged.ExpiresAtMs {
			return true
		}
	}
	return false
}

// findTimeUs returns the last commit time of the log that ends at end.
func (s *shardHistory) findTimeUs(end record.Position) int64 {
	for entry := s.entries[end]; entry != nil; entry = s.entries[entry.previous] {
		if entry.TimeUs() != 0 {
			return entry.TimeUs()
		}
	}
	return 0
}

// resolveExpiry returns the effect of a put, an append or an add on previous, which is nil if absent.
func (c writeClock) resolveExpiry(operation record.Operation, previous *record.Row) record.Operation {
	switch {
	case operation.Kind == record.OperationAdd && previous != nil:
		operation.ExpiresAtMs = previous.ExpiresAtMs
	case operation.ExpiresInMs != 0:
		operation.ExpiresAtMs = c.nowMs + operation.ExpiresInMs
	case operation.ExpiresAtMs != 0 && operation.ExpiresAtMs <= c.passedMs:
		operation.Delete, operation.Value, operation.ExpiresAtMs = true, nil, 0
	}
	return operation
}

func (w *workload) drawExpiresInMs() int64 {
	return 1 + w.drawSkewedDuration(drawOne(w.random, time.Second, time.Second, maxExpiresIn)).Milliseconds()
}

// maxExpiresIn lets a record expire from a table, and under another owner.
const maxExpiresIn = 8 * time.Second

// maybeDrawExpiry gives an absolute time only to a write with distinct keys, since its entry then shows what the owner
// has made of that.
func (w *workload) maybeDrawExpiry(operation *record.Operation, mayBeAbsolute bool) {
	switch {
	case operation.Delete || operation.Kind == record.OperationCheck || w.expiringShare == 0 ||
		!w.drawChance(w.expiringShare):
	case mayBeAbsolute && w.drawChance(0.2):
		operation.ExpiresAtMs = originMs + w.now.Milliseconds() + w.drawExpiresInMs() - w.drawExpiresInMs()
	default:
		operation.ExpiresInMs = w.drawExpiresInMs()
	}
}
