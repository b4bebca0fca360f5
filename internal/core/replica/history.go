package replica

import (
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// These name no shard, because one request for changes can get them thousands of times.
var (
	errNotOwner   = record.Errorf(record.CodeNotOwner, "the node does not own the shard")
	errNotServing = record.Errorf(record.CodeUnavailable, "the shard is recovering")
	errNoFollower = record.Errorf(record.CodeUnavailable, "the shard has fewer than two reachable replicas")
)

// changeSource is an owner as the change stream sees it.
type changeSource struct{ *owner }

// FindChangeSource returns a shard whose inherited log is indexed and committed.
func (h *Host) FindChangeSource(id record.ShardID) (changefeed.Source, *record.Error) {
	switch s := h.shards[id]; {
	case s == nil || s.owner == nil && s.recovery == nil:
		return nil, errNotOwner
	case s.recovery != nil && s.recovery.GetRefusal() != nil:
		return nil, s.recovery.GetRefusal()
	case s.recovery != nil || !s.owner.isIndexed() || s.owner.commitIndex < s.owner.startIndex:
		return nil, errNotServing
	case !s.owner.hasReachableFollower():
		return nil, errNoFollower
	default:
		return changeSource{s.owner}, nil
	}
}

// IsBeyondInheritedLog reports whether an acknowledged position of an earlier epoch is certainly lost, because the
// shard's log has not reached its index.
func (h *Host) IsBeyondInheritedLog(id record.ShardID, position record.Position) bool {
	if _, failure := h.FindChangeSource(id); failure != nil {
		return false
	}
	o := h.shards[id].owner
	return position.Epoch < o.config.Epoch && position.Index > o.commitIndex
}

func (s changeSource) GetCommitPosition() record.Position { return s.log.GetPosition(s.commitIndex) }

func (s changeSource) ReadChanges(query changelog.Query) (changelog.Page, *record.Error) {
	page, failure := s.store.ReadChanges(query)
	// The previous owner may have flushed more than this one knows to be durable.
	page.IsStalled = page.IsStalled || !page.HasMore && page.EndIndex < s.inheritedIndex
	return page, failure
}

func (s changeSource) HasReachedEpoch(
	limit record.Position, demand *changelog.Demand,
) (hasReached, isLoading bool, _ *record.Error) {
	return s.store.HasReachedEpoch(limit, demand)
}

func (s changeSource) GetSource() (record.SourcePosition, bool) { return s.store.GetSource() }

func (s changeSource) RequestConfirmation() uint64 { return s.requestConfirmation() }

func (s changeSource) IsConfirmed(round uint64) bool { return round <= s.confirmedRound }

// maybeReadPast reports whether the query is about the past, and then answers it like any pending read.
func (h *Host) maybeReadPast(o *owner, call Call, query *record.Query) bool {
	switch query.Kind {
	case record.QueryHistoryRange:
		h.readHistoryRange(o, call)
	case record.QueryDifference, record.QueryChangedKeys:
		h.readPast(o, call, query)
	case record.QueryExport:
		if query.AtUs == 0 {
			return false
		}
		h.readPast(o, call, query)
	default:
		return false
	}
	return true
}

func (o *owner) getHistoryRange() record.HistoryRange {
	retained := o.store.GetHistoryRange()
	retained.CreationUs = o.host.current.CreatedMs * 1000
	return retained
}

func (h *Host) readHistoryRange(o *owner, call Call) {
	caller := reads.Caller{Connection: call.Client, CallID: call.ID}
	o.store.ReadHistoryStart(caller, func(timeUs int64, failure *record.Error) {
		retained := o.getHistoryRange()
		retained.CompleteAfterUs = timeUs
		h.confirmRead(o, call, o.beginRequest(nil, 0), record.AppendHistoryRange(nil, retained), failure)
	})
}
