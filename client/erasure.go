package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
)

// IsErased reports whether the bucket and the running nodes' caches hold no more bytes of an account from
// before its deletion, whose revision DeleteAccount returned. That takes up to the nodes' --erasure-delay,
// or longer for a mass deletion.
func (c *Client) IsErased(ctx context.Context, account string, deletion Revision) (bool, error) {
	position, err := record.ParsePosition(string(deletion))
	if err != nil {
		return false, err
	}
	query := record.Query{Kind: record.QueryErasure, Account: []byte(account), Deletion: position}
	replacement := c.replacement.Load()
	for {
		isErased, err := c.askAllAboutErasure(ctx, &query)
		if err == nil || errors.Is(err, ErrClosed) {
			return isErased, err
		}
		failure, _ := errors.AsType[*Error](err)
		switch mismatch := c.replacement.Load(); {
		case failure == nil || !isTransient(failure):
			return false, err
		case mismatch != replacement:
			return false, record.Errorf(record.CodeUnavailable, "%s", mismatch.Message)
		case c.lifetime.Err() != nil:
			return false, attachCause(failure, ErrClosed)
		}
		// A call to a chosen node does not make the dispatcher look for new routes, or for another cluster.
		c.revalidateRoutes()
		if !sleep(ctx, adminRetryDelay) {
			return false, attachCause(failure, ctx.Err())
		}
	}
}

// askAllAboutErasure asks every node, since any of them may have flushed the account's entries.
func (c *Client) askAllAboutErasure(ctx context.Context, query *record.Query) (bool, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return false, err
	}
	query.MapVersion = table.version
	// The owner is first: it vouches only for members that are still current, and most polls end there.
	owner := table.getOwner(record.HashAccount(query.Account))
	state := record.ErasedFromStream
	if owner != nil {
		state, err = c.askAboutErasure(ctx, *query, owner)
		if err != nil || state == record.ErasurePending {
			return false, err
		}
	}
	if state != record.ErasedByOwner {
		return false, record.Errorf(record.CodeUnavailable,
			"the account's shard is moving or recovering, or the members have changed")
	}
	var group errgroup.Group
	others := slices.DeleteFunc(slices.Clone(table.nodes), func(node *link) bool { return node == owner })
	states := make([]record.ErasureState, len(others))
	for index, node := range others {
		group.Go(func() (err error) {
			states[index], err = c.askAboutErasure(ctx, *query, node)
			return err
		})
	}
	if err := group.Wait(); err != nil || slices.Contains(states, record.ErasurePending) {
		return false, err
	}
	if !slices.Equal(c.routes.Load().nodes, table.nodes) {
		return false, record.Errorf(record.CodeUnavailable, "the members have changed")
	}
	return true, nil
}

func (c *Client) askAboutErasure(ctx context.Context, query record.Query, node *link) (record.ErasureState, error) {
	k, err := newQueryCall(&query, getDeadline(ctx))
	if err != nil {
		return record.ErasurePending, err
	}
	body, err := c.execute(ctx, k, node)
	if err != nil || len(body) != 1 {
		return record.ErasurePending, err
	}
	return record.ErasureState(body[0]), nil
}
