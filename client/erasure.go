package client

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Erasure is the state of the bytes that an account had before its deletion.
type Erasure struct {
	// IsErased says that the bucket and the caches of the nodes that are up hold none, and that none can return.
	IsErased bool `json:"erased"`
	// NotCovered names what IsErased, if true, says nothing about.
	NotCovered []ErasureGap `json:"not_covered,omitempty"`
}

// ErasureGap is a kind of copy that a cluster cannot check.
type ErasureGap string

// The gaps. Only GapLatePuts depends on the cluster.
const (
	// GapAbsentNodes is the disks of the nodes that are stopped or down.
	GapAbsentNodes ErasureGap = "absent_nodes"
	// GapObjectVersions is what a bucket with versioning, soft deletion or replication keeps of deleted objects.
	GapObjectVersions ErasureGap = "object_versions"
	GapBackups        ErasureGap = "backups"
	// GapStandbys is the standby clusters, each of which erases the account after it has got the deletion.
	GapStandbys ErasureGap = "standbys"
	// GapLatePuts says that a delayed PUT can store the bytes again, until a periodic listing finds it: the bucket
	// accepts expired requests, or an upgrade to cluster version 5 is not finalized.
	GapLatePuts ErasureGap = "late_puts"
)

func newErasure(state record.ErasureState) Erasure {
	if state == record.ErasurePending {
		return Erasure{}
	}
	erasure := Erasure{IsErased: true, NotCovered: []ErasureGap{
		GapAbsentNodes, GapObjectVersions, GapBackups, GapStandbys,
	}}
	if state != record.ErasedInCluster {
		erasure.NotCovered = append(erasure.NotCovered, GapLatePuts)
	}
	return erasure
}

// IsErased returns the IsErased of GetErasure.
func (c *Client) IsErased(ctx context.Context, account string, deletion Revision) (bool, error) {
	erasure, err := c.GetErasure(ctx, account, deletion)
	return erasure.IsErased, err
}

// GetErasure returns the state of an account's bytes from before its deletion, whose revision DeleteAccount returned.
// The erasure takes up to the cluster's erasure delay, or longer for a mass deletion.
func (c *Client) GetErasure(ctx context.Context, account string, deletion Revision) (Erasure, error) {
	position, err := record.ParsePosition(string(deletion))
	if err != nil {
		return Erasure{}, err
	}
	query := record.Query{
		Kind: record.QueryErasure, Account: []byte(account), Deletion: position, AcceptsClusterState: true,
	}
	return runOnPrimary(ctx, c, func(ctx context.Context, _ *routeTable) (Erasure, error) {
		return c.readErasure(ctx, &query)
	})
}

// readErasure repeats query until it has an answer or a lasting error, or ctx ends.
func (c *Client) readErasure(ctx context.Context, query *record.Query) (Erasure, error) {
	replacement := c.replacement.Load()
	for {
		state, err := c.askClusterAboutErasure(ctx, query)
		if err == nil || errors.Is(err, ErrClosed) {
			return newErasure(state), err
		}
		failure, _ := errors.AsType[*Error](err)
		switch mismatch := c.replacement.Load(); {
		case failure == nil || !isTransient(failure):
			return Erasure{}, err
		case mismatch != replacement:
			return Erasure{}, record.Errorf(record.CodeUnavailable, "%s", mismatch.Message)
		case c.lifetime.Err() != nil:
			return Erasure{}, attachCause(failure, ErrClosed)
		}
		// A call to a chosen node does not make the dispatcher look for new routes, or for another cluster.
		c.revalidateRoutes()
		if !sleep(ctx, adminRetryDelay) {
			return Erasure{}, attachCause(failure, ctx.Err())
		}
	}
}

// askClusterAboutErasure returns record.ErasurePending with any error.
func (c *Client) askClusterAboutErasure(ctx context.Context, query *record.Query) (record.ErasureState, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return record.ErasurePending, err
	}
	query.MapVersion = table.version
	owner := table.getOwner(record.HashAccount(query.Account))
	state := record.ErasedFromStream
	if owner != nil {
		state, err = c.askAboutErasure(ctx, *query, owner)
	}
	switch state {
	case record.ErasurePending, record.ErasedInCluster, record.ErasedUnlessLatePut:
		return state, err
	case record.ErasedByOwner:
		return c.askOthersAboutErasure(ctx, query, table, owner)
	default:
		return record.ErasurePending, record.Errorf(record.CodeUnavailable,
			"the account's shard is moving or recovering, or the members have changed")
	}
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
