package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/shardlog"
)

const (
	// tailRetention is how long an owner keeps entries that a checkpoint covers, if it has the memory,
	// so that readers of recent changes need no GET.
	tailRetention = 6 * time.Second
	// Backfill leaves 1/backfillMarginDivisor of the limit for the growth of the logs.
	backfillMarginDivisor = 8
)

// logMemory divides Limits.FollowerLogBytes. Unflushed entries, witness runs and memtables come
// first, then recoveries, and followers' durable entries get what is left.
type logMemory struct {
	*environment
	chunks       shardlog.ChunkPool
	witnessBytes int64
	// unindexedBytes of recovered logs have yet to enter a memtable.
	unindexedBytes int64

	// The remaining fields are as of the last tick. pinnedBytes cannot be evicted.
	pinnedBytes, freeBytes int64
	isFollowerBufferFull   bool
}

func (m *logMemory) hasHeapRoom(sizeBytes int) bool {
	return m.HasHeapRoom == nil || m.HasHeapRoom(sizeBytes)
}

// getOverdraftBytes returns what the memtables hold, or are about to, beyond their own limit.
func (m *logMemory) getOverdraftBytes() int64 { return max(m.unindexedBytes-m.Engine.FreeBytes(), 0) }

func (m *logMemory) getRecoveryLimit() (limitBytes int64, willRise bool) {
	overdraftBytes := m.getOverdraftBytes()
	return m.Limits.FollowerLogBytes - m.pinnedBytes - overdraftBytes, overdraftBytes > 0
}

func (m *logMemory) canBackfill(s *shard) bool {
	return !s.isEvicted && m.freeBytes > m.Limits.FollowerLogBytes/backfillMarginDivisor
}

func (m *logMemory) trimLog(s *shard, index uint64) {
	s.log.Trim(index)
	s.log.ReleaseChunks(&m.chunks)
}

// countEvictableBytes returns the size of the entries that the shard holds only to speed up a takeover.
func (s *shard) countEvictableBytes() int64 {
	if s.owner != nil || s.recovery != nil {
		return 0
	}
	return s.log.CountBytes(0, s.durable.Index)
}

// enforceLimit measures the logs, and drops durable entries until they fit beside recoveringBytes.
func (m *logMemory) enforceLimit(recoveringBytes int64) {
	m.trimOwnedLogs()
	var totalBytes, evictableBytes, unflushedBytes int64
	m.witnessBytes = 0
	for _, s := range m.held {
		for _, run := range s.witnessRuns {
			m.witnessBytes += run.SizeBytes()
		}
		if s.transfer != nil {
			totalBytes += s.transfer.sizeBytes
		}
		if s.owner == nil {
			totalBytes, evictableBytes = totalBytes+s.log.SizeBytes(), evictableBytes+s.countEvictableBytes()
			unflushedBytes += s.log.CountBytesAfter(s.durable.Index)
		}
	}
	limitBytes := m.Limits.FollowerLogBytes
	if !m.hasHeapRoom(0) {
		// These entries are the only large part of the heap that can be freed without the bucket.
		limitBytes /= 2
	}
	m.isFollowerBufferFull, m.pinnedBytes = unflushedBytes > 2*m.Limits.BufferBytes, totalBytes-evictableBytes+m.witnessBytes
	m.freeBytes = limitBytes - m.pinnedBytes - evictableBytes - recoveringBytes - m.getOverdraftBytes()
	if m.freeBytes < 0 && evictableBytes > 0 {
		m.evictEntries(-m.freeBytes)
	}
}

// evictEntries drops the durable entries of the largest logs.
func (m *logMemory) evictEntries(excessBytes int64) {
	candidates := slices.DeleteFunc(slices.Clone(m.held), func(s *shard) bool { return s.countEvictableBytes() == 0 })
	slices.SortStableFunc(candidates, func(a, b *shard) int { return cmp.Compare(b.countEvictableBytes(), a.countEvictableBytes()) })
	for _, s := range candidates {
		excessBytes -= s.countEvictableBytes()
		m.trimLog(s, s.durable.Index)
		if s.isEvicted = true; excessBytes <= 0 {
			return
		}
	}
}

// trimOwnedLogs drops the checkpointed entries of owned shards, except recent ones that fit in the
// unused part of the memtables' limit.
func (m *logMemory) trimOwnedLogs() {
	spareBytes := m.Engine.FreeBytes()
	for _, s := range m.held {
		index := s.checkpoint.Position.Index
		if s.owner == nil || index <= s.log.Base().Index {
			continue
		}
		if sizeBytes := s.log.CountBytes(0, index); sizeBytes <= spareBytes && m.Executor.Now()-s.log.GetArrival(index) < tailRetention {
			spareBytes -= sizeBytes
		} else {
			m.trimLog(s, index)
		}
	}
}
