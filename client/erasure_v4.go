package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
)

// askOthersAboutErasure follows the answer of an owner at cluster version 4, which does not cover the other members.
func (c *Client) askOthersAboutErasure(
	ctx context.Context, query *record.Query, table *routeTable, owner *link,
) (record.ErasureState, error) {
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
		return record.ErasurePending, err
	}
	if !slices.Equal(c.routes.Load().nodes, table.nodes) {
		return record.ErasurePending, record.Errorf(record.CodeUnavailable, "the members have changed")
	}
	return record.ErasedByOwner, nil
}
