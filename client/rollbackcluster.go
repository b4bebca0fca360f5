package client

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/rollback"
)

// progressDeadline is that of Gateway.ApplyRollback. Unlike a context's, it can move later.
type progressDeadline struct {
	end     time.Time
	timeout time.Duration
}

// rollbackCluster implements rollback.Cluster.
type rollbackCluster struct {
	*Client
	// deadline, unless nil, bounds each call.
	deadline *progressDeadline
}

func (c rollbackCluster) applyDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.deadline == nil {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, c.deadline.end)
}

func (c rollbackCluster) advanceState(
	ctx context.Context, account string, state *rollback.State,
) (_ RollbackResult, next []byte, _ error) {
	routesContext, cancel := c.applyDeadline(ctx)
	defer cancel()
	table, err := c.waitForRoutes(routesContext)
	if err != nil {
		return RollbackResult{}, nil, err
	}
	if !table.hasClusterHash(state.ClusterHash) {
		return RollbackResult{}, nil, errClusterLeft
	}
	result, err := rollback.Advance(bindToCluster(ctx, table.clusterID), c, account, state)
	if err == nil {
		next = state.Encode()
	}
	return result, next, err
}

func (c rollbackCluster) Query(ctx context.Context, query *record.Query) (record.Page, error) {
	ctx, cancel := c.applyDeadline(ctx)
	defer cancel()
	page, err := c.query(ctx, query)
	if c.deadline != nil && page.HasMore && len(page.Rows[len(page.Rows)-1].Value) == 0 {
		c.deadline.end = time.Now().Add(c.deadline.timeout)
	}
	return page, err
}

func (c rollbackCluster) WriteEncoded(ctx context.Context, write []byte) error {
	ctx, cancel := c.applyDeadline(ctx)
	defer cancel()
	k := newPinnedCall(wire.FrameWrite, write, true)
	k.isStep, k.ShardHash = true, record.HashAccount(record.ViewWrite(write).Account)
	_, err := c.execute(ctx, k, nil)
	return explainEarlierRelease(err)
}

func (c rollbackCluster) NewRequestID() record.RequestID {
	return record.RequestID(c.newRequestID(time.Now()))
}

func (c rollbackCluster) ReadPresent(ctx context.Context, account []byte) (change.Position, error) {
	ctx, cancel := c.applyDeadline(ctx)
	defer cancel()
	return c.readPresent(ctx, account)
}

func (c rollbackCluster) CheckLossSince(ctx context.Context, account []byte, start change.Position) error {
	ctx, cancel := c.applyDeadline(ctx)
	defer cancel()
	return c.checkLossSince(ctx, account, start)
}
