package client

import (
	"context"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Gateway has the calls from which a node builds the operations that it runs for clients. Their arguments are
// internal to this module, so applications have no use for it.
type Gateway struct{ *Client }

// Query also reads reserved accounts.
func (g Gateway) Query(ctx context.Context, query *record.Query) (record.Page, error) {
	query.AllowsReserved = true
	return g.query(ctx, query)
}

// WriteStep also writes reserved accounts, and waits for a full buffer. See record.WriteHeader for ifUnchangedAfter.
func (g Gateway) WriteStep(ctx context.Context, write Write, ifUnchangedAfter record.Position) (Revision, error) {
	write.isStep, write.ifUnchangedAfter = true, ifUnchangedAfter
	write.allowsReserved = true
	return g.Write(ctx, write)
}

// GetShardCount waits for the routes.
func (g Gateway) GetShardCount(ctx context.Context) (int, error) {
	table, err := g.waitForRoutes(ctx)
	if err != nil {
		return 0, err
	}
	return len(table.owners), nil
}
