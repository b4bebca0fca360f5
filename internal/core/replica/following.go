package replica

import (
	"cmp"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/following"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// This file connects owners to package following: those of a source, and those of a standby cluster.

var (
	errStandbyWrite = record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0,
		"this cluster is a standby, and accepts no write")
	errStandbyRead = record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0,
		"this cluster is a standby, and serves a read only with allow_stale")
	errStandbyHistory = record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0,
		"this cluster is a standby, and serves no changes, past states, waiting reads or checks of an erasure")
	errBeingPromoted = record.NewRefusal(record.CodeUnavailable, record.CauseNotPrimary, 0,
		"this cluster is a standby, and is about to become the primary")
	errIncompleteCopy = record.Errorf(record.CodeUnavailable, "the standby's shard has not finished its initial copy")
)

// selectStandbyRefusal lets clients retry during a handover, since other nodes may know of the promotion already.
func (h *Host) selectStandbyRefusal(lasting *record.Error) *record.Error {
	if h.current.Source.Handover != record.HandoverNone {
		return errBeingPromoted
	}
	return lasting
}

// CheckChanges returns the refusal of a request for changes or for the state of an erasure, or nil.
func (h *Host) CheckChanges() *record.Error {
	if h.current.IsStandby() {
		return errStandbyHistory
	}
	return h.stop.refusal
}

// checkStaleQuery returns a standby's refusal of a query, or nil. A read of the past would log a time, and a waiting
// one would take any revision of the standby for a later one than the source's.
func (o *owner) checkStaleQuery(call *Call, query *record.Query) *record.Error {
	switch {
	case query.AtUs != 0 || query.Kind == record.QueryWait || query.Kind == record.QueryHistoryRange ||
		query.Kind == record.QueryDifference || query.Kind == record.QueryChangedKeys:
		return errStandbyHistory
	case call.ID&wire.StaleCallFlag == 0:
		return o.host.selectStandbyRefusal(errStandbyRead)
	case !o.store.IsSourceComplete():
		return errIncompleteCopy
	}
	return nil
}

// FindSourceShard is FindChangeSource for a standby's pull.
func (h *Host) FindSourceShard(id record.ShardID) (following.SourceShard, *record.Error) {
	if _, failure := h.FindChangeSource(id); failure != nil {
		return nil, failure
	}
	return changeSource{h.shards[id].owner}, nil
}

func (s changeSource) GetCheckpoint() record.Checkpoint { return s.checkpoint }

func (s changeSource) GetDelayAfter(index uint64) time.Duration { return s.getDelayAfter(index) }

func (s changeSource) ReadTables(
	caller reads.Caller, timeout time.Duration, read func(*reader.Source, *manifest.Manifest) error,
	done func(*record.Error),
) {
	s.store.ReadTables(caller, timeout, read, done)
}

// pullingOwner implements following.Shard.
type pullingOwner struct{ *owner }

// AppendPullingShards appends the owned shards whose logs are indexed.
func (h *Host) AppendPullingShards(shards []following.Shard) []following.Shard {
	for _, s := range h.owned {
		if s.owner != nil && s.owner.isIndexed() {
			shards = append(shards, pullingOwner{s.owner})
		}
	}
	return shards
}

// GetPullBudgetBytes returns how much the owners may append from a source: as much as of clients' writes.
func (h *Host) GetPullBudgetBytes() int64 {
	if h.writeRefusal != nil || h.flusher.isBucketSlow() {
		return 0
	}
	return min(h.Limits.BufferBytes-h.flusher.unflushedBytes, h.memory.getWriteMemory().FreeBytes)
}

func (o pullingOwner) GetID() record.ShardID { return o.id }

func (o pullingOwner) IsComplete() bool { return o.store.IsSourceComplete() }

func (o pullingOwner) GetHistoryStartUs() int64 { return o.store.GetSourceHistoryStartUs() }

func (o pullingOwner) GetLastTimeUs() int64 { return o.store.GetLastTimeUs() }

func (o pullingOwner) GetLogEnd() (record.Position, bool) {
	return o.log.End(), o.durable == o.log.End() && !o.isEnded
}

func (o pullingOwner) RequestFlush() { o.host.flusher.flushSoon() }

func (o pullingOwner) GetSource() (record.SourcePosition, bool) {
	if o.isEnded {
		return record.SourcePosition{}, false
	}
	position, isKnown := o.store.GetSource()
	return position, isKnown && o.hasReachableFollower() && o.getDelayAfter(o.commitIndex) <= admission.TargetDelay &&
		!o.store.IsWaitingForMerge() && cmp.Or(o.store.CheckWritable(), o.store.CheckDeletionCapacity()) == nil
}

func (o pullingOwner) AppendFromSource(entries []record.Entry) (count int) {
	for ; count < len(entries) && o.host.GetPullBudgetBytes() > 0; count++ {
		o.appliedIndex++
		o.logEntry(o.store.AppendFromSource(o.getNextPosition(), entries[count]))
	}
	o.requestCount += uint32(count)
	return count
}
