package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// shardHistory says how the logs of one shard in the two clusters are related.
type shardHistory struct {
	// backupEnd is the last position that the destination has inherited.
	backupEnd record.Position
	losses    []loss
}

// loss is a loss report of the damaged cluster, whose log continues with epoch after last.
type loss struct {
	last  record.Position
	epoch record.Epoch
}

func (j *Job) getShardHistory(ctx context.Context, account string) (*shardHistory, error) {
	id := record.SelectShard(record.HashAccount([]byte(account)), j.shardCount)
	if shard, isLoaded := j.shards.Load(id); isLoaded {
		return shard.(*shardHistory), nil
	}
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	restored, err := j.Restored.GetPlacement(ctx, account)
	if err != nil || restored.Restore == nil {
		return nil, cmp.Or(err, errNoOrigin)
	}
	damaged, err := j.Damaged.GetPlacement(ctx, account)
	if err != nil {
		return nil, fmt.Errorf("the damaged cluster: %w", err)
	}
	shard := &shardHistory{backupEnd: getPosition(client.Revision(restored.Restore.LastRevision))}
	for _, report := range damaged.LossReports {
		shard.losses = append(shard.losses,
			loss{getPosition(client.Revision(report.LastRevision)), record.Epoch(report.Epoch)})
	}
	j.shards.Store(id, shard)
	return shard, nil
}

// findKeptIndex returns how much of the log through position the damaged cluster has kept, by its loss reports. Its
// entries with a higher index are later than position.
func (s *shardHistory) findKeptIndex(position record.Position) uint64 {
	index := position.Index
	for _, lost := range s.losses {
		if lost.epoch > position.Epoch {
			index = min(index, lost.last.Index)
		}
	}
	return index
}

func (s *shardHistory) isLost(position record.Position) bool {
	return s.findKeptIndex(position) < position.Index
}

// buildChangesQuery asks for at least the keys that have changed after a log index.
func (j *Job) buildChangesQuery(account string, afterIndex uint64) record.Query {
	return record.Query{
		Kind: record.QueryChangedKeys, Account: []byte(account), Limit: record.MaxPageLimit,
		AtUs: j.restoreTimeUs, Snapshot: afterIndex + 1,
	}
}

// accountHistory tells what the damaged cluster has deleted from what it has lost. The evidence is the delete in its
// history. Only if that history has expired or is damaged, it is the absence of a loss report.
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

func (j *Job) newAccountHistory(account string, destination provenance, revision record.Position) accountHistory {
	query := j.buildChangesQuery(account, destination.shard.findKeptIndex(destination.getCompleteSource()))
	return accountHistory{job: j, destination: destination, revision: revision, query: query}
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
		return h.revision.IsZero() && !shard.isLost(h.destination.getSource(h.destination.revision)), nil
	}
	deletionIndex := h.page.Snapshot
	return deletionIndex > shard.findKeptIndex(h.destination.getLatestSource()), nil
}

// isDeletedAfter takes records that the damaged cluster lacks, ordered by collection and key.
func (h *accountHistory) isDeletedAfter(
	ctx context.Context, stored *client.Record, position record.Position,
) (bool, error) {
	for {
		if h.isUnavailable {
			return h.revision.IsAfter(position) && !h.destination.shard.isLost(position), nil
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
