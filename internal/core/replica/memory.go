package replica

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
)

// marginDivisor of Limits.FollowerLogBytes may arrive before the logs are measured again, and gap fills
// leaves as much for their growth.
const marginDivisor = 8

const maxBorrowStepBytes = 4 << 20

// logMemory is the one budget of log entries: the memtables' limit plus Limits.FollowerLogBytes. It goes,
// in this order, to:
//
//  1. what cannot be dropped: memtables, unflushed entries, witness fragments and the engine's buffers;
//  2. recoveries, including those that still wait for it. They borrow what they lack from the block cache;
//  3. new writes, up to the memtables' limit and, while checkpoints are late, a third of FollowerLogBytes.
//     The rest is there for takeovers. Inherited entries stay in that rest until their checkpoint;
//  4. followers' durable entries, which only speed up a takeover, and are dropped when others need capacity;
//  5. the takeover indexes, which take whatever is unused in either limit;
//  6. the block cache, which borrows half of what is then left of FollowerLogBytes.
type logMemory struct {
	*environment
	recoveries   *recovery.Manager
	chunks       shardlog.ChunkPool
	retained     retainedLogs
	witnessBytes int64
	// inheritedBytes of recovered logs await their checkpoint, and unindexedBytes have yet to enter a memtable.
	inheritedBytes, unindexedBytes int64
	// unmeasuredBytes have arrived from owners since the last complete sweep began.
	unmeasuredBytes int64
	sizes           logSizes

	// The remaining fields are as of that sweep. pinnedBytes are outside the memtables and cannot be dropped.
	// Recoveries hold or await recoveryBytes. freeBytes is what all leave.
	pinnedBytes, recoveryBytes, freeBytes int64
	// borrowedBytes of the block cache are for recoveries, and then for their logs until a checkpoint.
	borrowedBytes int64
	// unusedBytes also has what the memtables leave of their limit, but not what recoveries await.
	unusedBytes int64
	// hasMemoryToOwn says that the memtables could also take the shards that are moving here.
	hasMemoryToOwn bool
	// See isBufferFull.
	isFollowerBufferFull, isLearnerBufferFull bool
}

// logSizes sums the shards that a sweep has visited.
type logSizes struct {
	witnessBytes, pinnedBytes, unflushedBytes, cachedBytes, incomingBytes, inheritedBytes, ownedBytes int64
	// unsubmittedBytes is the part of unflushedBytes that this process will flush unless the owner does.
	unsubmittedBytes int64
	// ownerlessCount followed shards have a suspected owner and a gap, which their next owner will have to load.
	ownerlessCount int64
	// arrivedBytes is the part of unmeasuredBytes that preceded the sweep.
	arrivedBytes int64
}

// addInherited moves the log of a new owner from the recoveries' memory to the memtables'.
func (m *logMemory) addInherited(o *owner) {
	o.inheritedIndex = o.log.End().Index
	m.recoveryBytes = max(m.recoveryBytes-o.log.SizeBytes(), 0)
	m.inheritedBytes += o.log.SizeBytes()
	// A running sweep may have passed the shard.
	m.sizes.inheritedBytes += o.log.SizeBytes()
}

// getWriteMemory returns what new writes may take.
func (m *logMemory) getWriteMemory() admission.Memory {
	burstBytes := m.Limits.FollowerLogBytes / 3
	unusedBytes := m.Limits.FollowerLogBytes - m.pinnedBytes - m.recoveryBytes
	if m.recoveryBytes > 0 {
		unusedBytes -= m.getDownloadBytes()
	}
	freeBytes := m.getFreeMemtableBytes() + min(m.inheritedBytes+burstBytes, unusedBytes)
	return admission.Memory{FreeBytes: freeBytes, ReserveBytes: burstBytes / 2}
}

// getDownloadBytes returns the capacity that recoveries leave for their segments in flight.
func (m *logMemory) getDownloadBytes() int64 {
	return min(m.Limits.StreamReadBytes, m.Limits.FollowerLogBytes/2)
}

// getFreeMemtableBytes is negative while the memtables hold more than their own limit, or are about to.
func (m *logMemory) getFreeMemtableBytes() int64 { return m.Engine.FreeBytes() - m.unindexedBytes }

// getMaxRecoveryBytes returns what getRecoveryLimit gives on a node that holds nothing else.
func (m *logMemory) getMaxRecoveryBytes() int64 {
	return m.Engine.GetMemtableLimit() + m.Limits.FollowerLogBytes - m.getDownloadBytes()
}

// getRecoveryLimit includes the memtables' limit, because recovered logs become memtables.
func (m *logMemory) getRecoveryLimit() (limitBytes int64, willRise bool) {
	freeBytes := m.getFreeMemtableBytes()
	willRise = freeBytes < 0 && (m.unindexedBytes > 0 || m.Engine.CanCheckpointsFreeMemory())
	return m.Limits.FollowerLogBytes + m.borrowedBytes - m.getDownloadBytes() - m.pinnedBytes + freeBytes, willRise
}

// borrowForRecoveries spares recoveries a wait for checkpoints, which take seconds on a slow bucket.
func (m *logMemory) borrowForRecoveries() {
	lackingBytes := m.pinnedBytes + m.recoveryBytes - m.getFreeMemtableBytes() - m.Limits.FollowerLogBytes
	if m.recoveryBytes > 0 {
		// Each call evicts on the event loop, so it borrows a bounded step.
		lackingBytes = min(lackingBytes+m.getDownloadBytes(), m.borrowedBytes+maxBorrowStepBytes)
	} else {
		lackingBytes = min(lackingBytes, m.borrowedBytes)
	}
	if lackingBytes > 0 || m.borrowedBytes > 0 {
		m.borrowedBytes = m.Engine.BorrowCacheMemory(max(lackingBytes, 0))
	}
}

// isBufferFull reports whether s must refuse new entries. A follower does not count those that it has flushed
// itself. They may be uncommitted because another follower is full, which may in turn wait for this one. Their
// owners count them until they are durable, and take no write for their shards, which bounds them.
func (m *logMemory) isBufferFull(s *shard) bool {
	return m.isFollowerBufferFull || m.isLearnerBufferFull && !s.isReplica
}

func (m *logMemory) canFillGap(s *shard) bool {
	return s.config.NextOwner == m.Self && m.hasMemoryToOwn ||
		!s.isEvicted && m.freeBytes > m.Limits.FollowerLogBytes/marginDivisor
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
	return m.unmeasuredBytes > m.Limits.FollowerLogBytes/marginDivisor
}

func (m *logMemory) beginSweep() { m.sizes = logSizes{arrivedBytes: m.unmeasuredBytes} }

func (m *logMemory) visitShards(shards []*shard) {
	sizes := &m.sizes
	for _, s := range shards {
		for _, fragment := range s.witnessFragments {
			sizes.witnessBytes += fragment.SizeBytes()
		}
		if s.owner != nil {
			sizes.ownedBytes += s.log.SizeBytes()
			sizes.inheritedBytes += s.log.CountBytes(0, s.owner.inheritedIndex)
			// The segments in flight are a second copy.
			sizes.pinnedBytes += s.log.CountBytes(s.owner.flushedIndex, s.submittedIndex)
			continue
		}
		if s.isReplica && s.recovery == nil && s.hasGap() && s.config.Owner() != m.Self &&
			m.Peers.Get(s.config.Owner()).IsSuspected() {
			sizes.ownerlessCount++
			m.recoveries.HandleSuspectedOwner(s.config.Owner())
		}
		cachedBytes := s.countCachedBytes()
		sizes.pinnedBytes += s.log.SizeBytes() - cachedBytes
		sizes.unflushedBytes += s.log.CountBytesAfter(s.durable.Index)
		sizes.unsubmittedBytes += s.log.CountBytes(s.submittedIndex, s.getFlushEndIndex())
		if s.transfer != nil {
			cachedBytes += s.transfer.sizeBytes
		}
		sizes.cachedBytes += cachedBytes
		if s.config.NextOwner == m.Self {
			sizes.incomingBytes += cachedBytes
		}
	}
}

// enforceLimit adopts the sizes of all held shards, and drops durable entries until they fit beside recoveringBytes.
// flushingBytes of followed shards are in this process's PUTs.
func (m *logMemory) enforceLimit(recoveringBytes, awaitedBytes, flushingBytes int64) {
	cachedBytes, incomingBytes := m.sizes.cachedBytes, m.sizes.incomingBytes
	m.witnessBytes, m.inheritedBytes = m.sizes.witnessBytes, m.sizes.inheritedBytes
	m.pinnedBytes = m.sizes.pinnedBytes + m.sizes.witnessBytes + m.Engine.CountExcessBufferBytes()
	// The catalog is never freed, so it leaves the third that writes may take, and one for recoveries.
	m.pinnedBytes += min(m.Engine.CountExcessCatalogBytes(), m.Limits.FollowerLogBytes/3)
	m.recoveryBytes = recoveringBytes + awaitedBytes
	m.unmeasuredBytes -= m.sizes.arrivedBytes
	m.borrowForRecoveries()
	limitBytes, spareBytes := m.Limits.FollowerLogBytes, m.getFreeMemtableBytes()-recoveringBytes
	m.isLearnerBufferFull, m.hasMemoryToOwn =
		m.sizes.unflushedBytes > 2*m.Limits.BufferBytes, incomingBytes < spareBytes
	m.isFollowerBufferFull = m.isLearnerBufferFull && m.sizes.unsubmittedBytes+flushingBytes > 2*m.Limits.BufferBytes
	// The logs of the shards that are moving here count against the memtables' limit, as far as they fit.
	m.freeBytes = limitBytes - m.pinnedBytes - cachedBytes + min(spareBytes, incomingBytes)
	m.retained.enforceLimit(m.Executor.Now(), m.freeBytes)
	m.freeBytes -= m.retained.sizeBytes
	m.unusedBytes = m.freeBytes + max(spareBytes-incomingBytes, 0) - awaitedBytes
	if m.freeBytes < 0 && cachedBytes > 0 {
		excessBytes := m.evictEntries(-m.freeBytes, func(s *shard) bool { return s.config.NextOwner == m.Self })
		m.evictEntries(excessBytes, func(*shard) bool { return m.hasMemoryToOwn })
	}
}

// lendToCache takes what the takeover indexes leave of unusedBytes. The half that it keeps is for the growth of the
// logs until the cache has shrunk, and for the collector.
func (m *logMemory) lendToCache(unusedBytes int64) {
	m.Engine.LendToCache(min(unusedBytes, m.freeBytes-m.recoveryBytes) / 2)
}

// evictEntries drops the durable entries of the largest logs that are not exempt, and returns the excess that is left.
func (m *logMemory) evictEntries(excessBytes int64, isExempt func(*shard) bool) int64 {
	candidates := slices.DeleteFunc(slices.Clone(m.held), func(s *shard) bool {
		return s.countCachedBytes() == 0 || isExempt(s)
	})
	slices.SortStableFunc(candidates, func(a, b *shard) int {
		return cmp.Compare(b.countCachedBytes(), a.countCachedBytes())
	})
	for index := 0; index < len(candidates) && excessBytes > 0; index++ {
		s := candidates[index]
		excessBytes, s.isEvicted = excessBytes-s.countCachedBytes(), true
		m.trimLog(s, s.durable.Index)
	}
	return excessBytes
}
