package recovery

import (
	"math"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A log of over Config.MaxAssemblyBytes is recovered in parts. The chain is followed backward as always, but a full
// assembly is dropped, and only the position that it has reached is kept as the end of the next part. Each such end
// is on the chain and durable, so the parts can be checkpointed, oldest first, until the rest fits.
// See journal/bugs/restore-exceeds-small-nodes.md.

// split is the progress of a recovery in parts.
type split struct {
	// partEnds has the ends of the parts that await their checkpoint, newest first.
	partEnds []record.Position
	// finishedIndex is the end of the last finished part. No later one ends at or before it, even if a stop entry
	// has kept the checkpoint lower.
	finishedIndex uint64
}

func (s *split) isSplit() bool { return len(s.partEnds) > 0 }

// getAssemblyEnd returns the position from which the chain is to be followed.
func (r *Recovery) getAssemblyEnd() record.Position {
	if r.isSplit() {
		return r.partEnds[len(r.partEnds)-1]
	}
	return r.end
}

// getSplitRange returns the indexes, in (afterIndex, lastIndex], at which a part before the current one may end.
func (r *Recovery) getSplitRange() (afterIndex, lastIndex uint64) {
	return max(r.finishedIndex, r.checkpoint.Position.Index), min(r.durable.Index, max(r.getAssemblyEnd().Index, 1)-1)
}

func (r *Recovery) newReadLimit() *logstream.ReadLimit {
	memory, maxBytes := r.assembly.memory, r.manager.config.MaxAssemblyBytes
	limit := &logstream.ReadLimit{
		LastIndex: math.MaxUint64, GetFreeBytes: func() int64 { return maxBytes - memory.getRequestedBytes() },
	}
	limit.SplitAfterIndex, limit.LastSplitIndex = r.getSplitRange()
	if r.assembly.isCompacted() {
		limit.LastIndex = r.assembly.compactedAt.Index
	} else if r.isSplit() {
		limit.LastIndex = r.getAssemblyEnd().Index
	}
	return limit
}

// shouldSplit reports whether the assembly is full, and the entry that it lacks can end a part.
func (r *Recovery) shouldSplit() bool {
	a := r.assembly
	missingIndex := a.chain.Missing().Index
	afterIndex, lastIndex := r.getSplitRange()
	return afterIndex < missingIndex && missingIndex <= lastIndex &&
		(missingIndex <= a.omittedIndex || a.memory.getRequestedBytes() >= r.manager.config.MaxAssemblyBytes)
}

// maybeSplit first awaits the running reads and the manifest, whose checkpoint may leave nothing to split off.
func (r *Recovery) maybeSplit() {
	if r.assembly.pendingStreamCount > 0 || !r.isManifestCurrent() {
		return
	}
	if r.assembly.maybeCompact(r.manager.config.MaxAssemblyBytes) {
		// See beginNextPart.
		clear(r.layouts)
		r.Advance()
		return
	}
	r.partEnds = append(r.partEnds, r.assembly.chain.Missing())
	r.beginNextPart()
}

// maybeCompact drops the fragments outside the chain, and reports whether it has. Streams can hold many duplicates of
// an entry, and so fill the assembly with a log that needs no split. A compaction costs another read, so it must free
// a quarter of maxBytes and leave half free, and the chain must have grown since the last.
// See journal/bugs/duplicate-entries-split-log.md.
func (a *assembly) maybeCompact(maxBytes int64) bool {
	chainBytes := shardlog.CountEntryBytes(a.chain.GetFragment().Entries)
	droppedBytes := a.memory.getRequestedBytes() - chainBytes
	if a.chain.Missing() == a.compactedAt || chainBytes > maxBytes/2 || droppedBytes < maxBytes/4 {
		return false
	}
	a.fragments, a.streams, a.omittedIndex, a.compactedAt = nil, nil, 0, a.chain.Missing()
	a.memory.setRequestedBytes(chainBytes)
	return true
}

func (a *assembly) isCompacted() bool { return !a.compactedAt.IsZero() }

// hasFilledAssembly reports whether the streams are to be read one at a time, because together they may not fit.
func (r *Recovery) hasFilledAssembly() bool { return r.isSplit() || r.assembly.isCompacted() }

func (r *Recovery) beginNextPart() {
	r.dropAssembly()
	r.phase, r.neededBytes = phaseQueued, 0
	// With a reused layout, a missing entry would restart the recovery forever and never fail it.
	clear(r.layouts)
	r.Advance()
}

// maybeReadPartStream asks only the stream of the missing entry's owner, and reports whether a read is running. The
// streams of earlier owners would fill the assembly with entries that the chain does not reach.
func (r *Recovery) maybeReadPartStream() bool {
	if !r.hasFilledAssembly() {
		return false
	}
	for _, config := range r.getShard().Configs {
		if config.Epoch == r.assembly.chain.Missing().Epoch {
			r.requestEntries(config.Owner())
		}
	}
	return r.assembly.pendingStreamCount > 0
}

// beginCheckpoint requires an active epoch, because the manifest's swap fences the earlier owners.
func (r *Recovery) beginCheckpoint() {
	if r.getAssemblyEnd().Index <= r.checkpoint.Position.Index {
		r.finishPart()
		return
	}
	r.phase = phaseCheckpointing
	r.assembly.writer = r.manager.config.NewPrefixWriter(r.header.Shard, r.header.Epoch, r.checkpoint, r.listEntries())
}

func (r *Recovery) advanceCheckpoint() {
	switch checkpoint, failure := r.assembly.writer.Advance(); {
	case failure != nil:
		r.fail(failure)
	case checkpoint != nil:
		r.checkpoint = record.MaxCheckpoint(r.checkpoint, *checkpoint)
		r.manager.config.Logger.Info("checkpointed a part of a log that exceeds the node's memory",
			"shard", r.header.Shard, "checkpoint", r.checkpoint.Position, "end", r.end)
		r.finishPart()
	}
}

func (r *Recovery) finishPart() {
	r.finishedIndex, r.partEnds = r.getAssemblyEnd().Index, r.partEnds[:len(r.partEnds)-1]
	r.beginNextPart()
}
