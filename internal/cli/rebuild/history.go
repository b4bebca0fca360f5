package rebuild

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// buildChangesQuery asks for at least the keys that have changed after a log index.
func (j *Job) buildChangesQuery(account string, afterIndex uint64) record.Query {
	return record.Query{
		Kind: record.QueryChangedKeys, Account: []byte(account), Limit: record.MaxPageLimit,
		AtUs: j.restoreTimeUs, Snapshot: afterIndex + 1,
	}
}

// accountHistory tells what the damaged cluster has deleted from what it has lost. The evidence is the delete in its
// history. Only if that history has expired or is damaged, it is a proof that the write was not lost.
type accountHistory struct {
	job         *Job
	destination provenance
	// revision is the account's in the damaged cluster, or zero.
	revision record.Position
	query    record.Query
	// page is nil before the first query. isUnavailable replaces it.
	page          *record.Page
	isUnavailable bool
}

func (j *Job) newAccountHistory(
	ctx context.Context, account string, destination provenance, revision record.Position,
) (accountHistory, error) {
	keptIndex, err := destination.shard.findKeptIndex(ctx, destination.getCompleteSource())
	query := j.buildChangesQuery(account, keptIndex)
	// The damaged cluster may be unable to log an expiry, and the destination makes its own.
	query.SelectsEdits = true
	return accountHistory{job: j, destination: destination, revision: revision, query: query}, err
}

func (h *accountHistory) loadPage(ctx context.Context) error {
	page, err := h.job.query(ctx, h.job.Damaged, h.query)
	h.page, h.isUnavailable = &page, errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrDataCorrupt)
	if h.isUnavailable {
		return nil
	}
	return err
}

// hasLaterDeletion reports whether the account was deleted after all that the destination has of it.
func (h *accountHistory) hasLaterDeletion(ctx context.Context) (bool, error) {
	if err := h.loadPage(ctx); err != nil {
		return false, err
	}
	shard := h.destination.shard
	if h.isUnavailable {
		isKept, err := shard.isKept(ctx, h.destination.getSource(h.destination.revision))
		return h.revision.IsZero() && isKept, err
	}
	deletionIndex := h.page.Snapshot
	keptIndex, err := shard.findKeptIndex(ctx, h.destination.getLatestSource())
	return deletionIndex > keptIndex && err == nil, err
}

// isDeletedAfter takes records that the damaged cluster lacks, ordered by collection and key.
func (h *accountHistory) isDeletedAfter(
	ctx context.Context, stored *client.Record, position record.Position,
) (bool, error) {
	for {
		if h.isUnavailable {
			isKept, err := h.destination.shard.isKept(ctx, position)
			return h.revision.IsAfter(position) && isKept, err
		}
		if h.page != nil {
			index, isFound := slices.BinarySearchFunc(h.page.Rows, stored, compareRowKey)
			if index < len(h.page.Rows) || !h.page.HasMore {
				return isFound && h.page.Rows[index].Revision.IsAfter(position), nil
			}
		}
		h.query.Collection, h.query.Key = []byte(stored.Collection), []byte(stored.Key)
		if err := h.loadPage(ctx); err != nil {
			return false, err
		}
	}
}

func compareRowKey(row record.Row, stored *client.Record) int {
	return compareKeys(&client.Record{Collection: string(row.Collection), Key: string(row.Key)}, stored)
}
