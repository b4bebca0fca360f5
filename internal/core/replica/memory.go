package replica

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/core/shardlog"
)

const (
	// Backfill leaves 1/backfillMarginDivisor of the limit for the growth of the logs.
	backfillMarginDivisor = 8
	// The logs are measured before the next tick once 1/unmeasuredDivisor of the limit has arrived.
	unmeasuredDivisor = 8
)

// logMemory divides Limits.FollowerLogBytes. Unflushed entries, witness runs and memtables come
// first, then recoveries, and followers' durable entries get what is left.
type logMemory struct {
	*environment
	chunks       shardlog.ChunkPool
	witnessBytes int64
	// unindexedBytes of recovered logs have yet to enter a memtable.
	unindexedBytes int64
	// unmeasuredBytes have arrived from owners since the last complete sweep began.
	unmeasuredBytes int64
	sizes           logSizes

	// The remaining fields are as of that sweep. pinnedBytes cannot be evicted. unpinnedBytes is what
	// they and the recoveries leave of the limit, and freeBytes what all leave.
	pinnedBytes, unpinnedBytes, freeBytes int64
	// hasRoomToOwn says that the memtables could also take the shards that are moving here.
	hasRoomToOwn         bool
	isFollowerBufferFull bool
}

// logSizes sums the shards that a sweep has visited.
type logSizes struct {
	witnessBytes, pinnedBytes, unflushedBytes, cachedBytes, incomingBytes int64
	// arrivedBytes is the part of unmeasuredBytes that preceded the sweep.
	arrivedBytes int64
}

func (m *logMemory) hasHeapRoom(sizeBytes int) bool {
	return m.HasHeapRoom == nil || m.HasHeapRoom(sizeBytes)
}

// getFreeMemtableBytes is negative while the memtables hold more than their own limit, or are about to.
func (m *logMemory) getFreeMemtableBytes() int64 { return m.Engine.FreeBytes() - m.unindexedBytes }

// getRecoveryLimit includes the memtables' limit, because recovered logs become memtables. It leaves
// room for the segments in flight.
func (m *logMemory) getRecoveryLimit() (limitBytes int64, willRise bool) {
	freeBytes, windowBytes := m.getFreeMemtableBytes(), min(m.Limits.StreamReadBytes, m.Limits.FollowerLogBytes/2)
	return m.Limits.FollowerLogBytes - windowBytes - m.pinnedBytes + freeBytes, freeBytes < 0
}

func (m *logMemory) canBackfill(s *shard) bool {
	return s.config.NextOwner == m.Self && m.hasRoomToOwn || !s.isEvicted && m.freeBytes > m.Limits.FollowerLogBytes/backfillMarginDivisor
}

func (m *logMemory) trimLog(s *shard, index uint64) {
	s.log.Trim(index)
	s.log.ReleaseChunks(&m.chunks)
}

// countCachedBytes returns the size of the entries that the shard holds only to speed up a takeover.
func (s *shard) countCachedBytes() int64 {
	if s.owner != nil || s.recovery != nil {
		return 0
	}
	return s.log.CountBytes(0, s.durable.Index)
}

// isStale reports whether so much has arrived that enforceLimit cannot wait for the next tick.
func (m *logMemory) isStale() bool {
	return m.unmeasuredBytes > m.Limits.FollowerLogBytes/unmeasuredDivisor
}

func (m *logMemory) beginSweep() { m.sizes = logSizes{arrivedBytes: m.unmeasuredBytes} }

func (m *logMemory) visitShards(shards []*shard) {
	sizes := &m.sizes
	for _, s := range shards {
		for _, run := range s.witnessRuns {
			sizes.witnessBytes += run.SizeBytes()
		}
		if s.owner != nil {
			continue
		}
		cachedBytes := s.countCachedBytes()
		sizes.pinnedBytes += s.log.SizeBytes() - cachedBytes
		sizes.unflushedBytes += s.log.CountBytesAfter(s.durable.Index)
		if s.transfer != nil {
			cachedBytes += s.transfer.sizeBytes
		}
		if sizes.cachedBytes += cachedBytes; s.config.NextOwner == m.Self {
			sizes.incomingBytes += cachedBytes
		}
	}
}

// enforceLimit adopts the sizes of all held shards, and drops durable entries until they fit beside recoveringBytes.
func (m *logMemory) enforceLimit(recoveringBytes int64) {
	cachedBytes, incomingBytes := m.sizes.cachedBytes, m.sizes.incomingBytes
	m.witnessBytes, m.pinnedBytes = m.sizes.witnessBytes, m.sizes.pinnedBytes+m.sizes.witnessBytes
	m.unmeasuredBytes -= m.sizes.arrivedBytes
	limitBytes, spareBytes := m.Limits.FollowerLogBytes, m.getFreeMemtableBytes()-recoveringBytes
	m.isFollowerBufferFull, m.hasRoomToOwn = m.sizes.unflushedBytes > 2*m.Limits.BufferBytes, incomingBytes < spareBytes
	m.unpinnedBytes = limitBytes - m.pinnedBytes - recoveringBytes
	if !m.hasHeapRoom(0) {
		// These entries are the only large part of the heap that can be freed without the bucket.
		limitBytes, m.hasRoomToOwn = limitBytes/2, false
	}
	// The logs of the shards that are moving here count against the memtables' limit, as far as they fit.
	m.freeBytes = limitBytes - m.pinnedBytes - cachedBytes + min(spareBytes, incomingBytes)
	if m.freeBytes < 0 && cachedBytes > 0 {
		excessBytes := m.evictEntries(-m.freeBytes, func(s *shard) bool { return s.config.NextOwner == m.Self })
		m.evictEntries(excessBytes, func(*shard) bool { return m.hasRoomToOwn })
	}
}

// evictEntries drops the durable entries of the largest logs that are not exempt, and returns the excess that is left.
func (m *logMemory) evictEntries(excessBytes int64, isExempt func(*shard) bool) int64 {
	candidates := slices.DeleteFunc(slices.Clone(m.held), func(s *shard) bool { return s.countCachedBytes() == 0 || isExempt(s) })
	slices.SortStableFunc(candidates, func(a, b *shard) int { return cmp.Compare(b.countCachedBytes(), a.countCachedBytes()) })
	for index := 0; index < len(candidates) && excessBytes > 0; index++ {
		s := candidates[index]
		excessBytes, s.isEvicted = excessBytes-s.countCachedBytes(), true
		m.trimLog(s, s.durable.Index)
	}
	return excessBytes
}
