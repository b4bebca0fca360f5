package replica

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// These name no shard, because one request for changes can get them thousands of times.
var (
	errNotOwner   = record.Errorf(record.CodeNotOwner, "the node does not own the shard")
	errNotServing = record.Errorf(record.CodeUnavailable, "the shard is recovering")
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
	default:
		return changeSource{s.owner}, nil
	}
}

func (s changeSource) GetCommitPosition() record.Position { return s.log.GetPosition(s.commitIndex) }

func (s changeSource) ReadChanges(query storage.ChangeQuery) (storage.ChangePage, *record.Error) {
	return s.store.ReadChanges(query)
}

func (s changeSource) RequestConfirmation() uint64 { return s.requestConfirmation() }

func (s changeSource) IsConfirmed(round uint64) bool { return round <= s.confirmedRound }

// GetErasedIndex returns the log index through which a shard's tables have lost all deleted accounts.
func (h *Host) GetErasedIndex(id record.ShardID) (index uint64, isOwner bool) {
	if s := h.shards[id]; s != nil && s.owner != nil {
		return s.owner.store.GetErasedIndex(), true
	}
	return 0, false
}

// maybeReadPast reports whether the query is about a past time, and then answers it like any pending read.
func (h *Host) maybeReadPast(o *owner, call Call, query *record.Query) bool {
	if query.Kind != record.QueryDifference && (query.Kind != record.QueryExport || query.AtUs == 0) {
		return false
	}
	account, startedAt := bytes.Clone(query.Account), h.Executor.Now()
	o.store.ReadPast(query, storage.Caller{Connection: call.Client, CallID: call.ID}, func(page []byte, failure *record.Error) {
		wait := h.Executor.Now() - startedAt
		h.confirmRead(o, call.addWait(wait, wait), o.beginRequest(account, record.HashAccount(account)), page, failure)
	})
	return true
}
