package client

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

// backfillRequest is one attempt of a caller's request. The markers do not tell it from a later request with the same
// time, so a delayed attempt would replace that one's writes. The methods accept nil.
type backfillRequest struct {
	// id is zero if the caller has given none.
	id record.RequestID
	// fence, unless zero, is the position at which the request began to delete the account record by record.
	fence          record.Position
	mayHaveWritten atomic.Bool
}

// newChain returns that of a chunk of the operations, or with index 0 of the account deletion.
func (r *backfillRequest) newChain(account string, index int) *writechain.Chain {
	// Attempts list different records after the fence, which protects later writes by itself.
	if r == nil || !r.fence.IsZero() {
		return new(writechain.Chain)
	}
	return writechain.New(r.id, account, strconv.Itoa(index))
}

// send passes write to sendWrite with the next ID of chain.
func (r *backfillRequest) send(chain *writechain.Chain, write Write, sendWrite func(Write) error) error {
	err := chain.Send(func(id record.RequestID) error {
		write.ID = RequestID(id)
		return sendWrite(write)
	})
	if r != nil && (err == nil || errors.Is(err, writechain.ErrApplied) || errors.Is(err, ErrOutcomeUnknown)) {
		r.mayHaveWritten.Store(true)
	}
	return err
}

// mayReplace reports whether the write at position is the backfill's own, and does not follow the request's fence.
func (b *Backfill) mayReplace(shard record.ShardID, position record.Position) bool {
	isFenced := b.request != nil && !b.request.fence.IsZero() && position.IsAfter(b.request.fence)
	return !isFenced && b.own.contains(shard, position)
}

// deleteByRecord ends the chain of an account deletion with a check, which has the same position for all attempts, and
// deletes only records from before that. It does nothing if an attempt has deleted the account instead.
func (b *Backfill) deleteByRecord(
	ctx context.Context, chain *writechain.Chain, account string,
) (BackfillResult, error) {
	if r := b.request; r != nil && r.id != (record.RequestID{}) {
		check := Operation{Collection: markerCollection, Key: RequestID(r.id).String(), Check: true, IfAbsent: true}
		err := chain.Send(func(id record.RequestID) error {
			write := Write{Account: account, Operations: []Operation{check}, ID: RequestID(id)}
			revision, err := b.client.Write(ctx, write)
			if err == nil {
				r.fence, err = record.ParsePosition(string(revision))
			}
			return err
		})
		if errors.Is(err, writechain.ErrApplied) {
			return BackfillResult{}, nil
		} else if err != nil {
			return BackfillResult{}, err
		}
	}
	return BackfillResult{IsAccountKept: true}, b.deleteUnchangedRecords(ctx, account)
}
