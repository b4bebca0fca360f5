package client

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
)

// IsErased reports whether the bucket holds no more bytes of an account from before its deletion, whose
// revision DeleteAccount returned. Tables take up to the nodes' --erasure-delay. The log takes a little
// longer than their --checkpoint-age.
func (c *Client) IsErased(ctx context.Context, account string, deletion Revision) (bool, error) {
	position, err := record.ParseRevision(string(deletion))
	if err != nil {
		return false, err
	}
	query := record.Query{Kind: record.QueryErasure, Account: []byte(account), Snapshot: position.Index}
	for {
		isErased, err := c.askAllAboutErasure(ctx, &query)
		if err == nil || !isTransient(record.ConvertError(err)) || errors.Is(err, ErrClosed) || !sleep(ctx, adminRetryDelay) {
			return isErased, err
		}
	}
}

// askAllAboutErasure asks every node, since any of them may have flushed the account's entries.
func (c *Client) askAllAboutErasure(ctx context.Context, query *record.Query) (bool, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return false, err
	}
	hasOwner := false
	query.MapVersion = table.version
	for _, node := range table.nodes {
		k, err := newQueryCall(query, getDeadline(ctx))
		if err != nil {
			return false, err
		}
		k.isPinned = true
		body, err := c.execute(ctx, k, node)
		if err != nil || len(body) != 1 || record.ErasureState(body[0]) == record.ErasurePending {
			return false, err
		}
		hasOwner = hasOwner || record.ErasureState(body[0]) == record.ErasedByOwner
	}
	if !hasOwner || c.routes.Load() != table {
		c.refreshSignal.notify()
		return false, record.Errorf(record.CodeUnavailable, "the account's shard is moving or recovering, or the members have changed")
	}
	return true, nil
}
