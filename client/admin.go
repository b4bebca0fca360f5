package client

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// reportHedgeDelay is how long a report waits for one node before it asks the next as well.
	reportHedgeDelay = 500 * time.Millisecond
	// changeHedgeDelay is longer, because a change may wait for the bucket.
	changeHedgeDelay = time.Second
	adminRetryDelay  = 100 * time.Millisecond
)

type (
	// ClusterStatus is the state of the whole cluster.
	ClusterStatus = status.Cluster
	// NodeStatus is the state of one node.
	NodeStatus = status.Node
	// ShardStatus is the placement and state of one shard.
	ShardStatus = status.Shard
	// Impact describes the effect of a drain or a declaration of death.
	Impact = status.Impact
	// Acknowledgement describes the loss reports that AcknowledgeLosses acknowledged.
	Acknowledgement = status.Acknowledgement
)

// GetStatus returns the controller's report. If the controller does not answer it returns that of
// the next controller or, failing that, of another node, which knows only its own state.
func (c *Client) GetStatus(ctx context.Context) (ClusterStatus, error) {
	cluster, err := administer[ClusterStatus](ctx, c, status.Request{Action: status.ActionStatus}, false)
	if err == nil {
		cluster.SetClusterVersion(max(clusterversion.Version(cluster.ClusterVersion), clusterversion.V2))
	}
	return cluster, err
}

// GetShards returns all shards, from the same source as GetStatus.
func (c *Client) GetShards(ctx context.Context) ([]ShardStatus, error) {
	report, err := administer[status.Shards](ctx, c, status.Request{Action: status.ActionShards}, false)
	return report.Shards, err
}

// GetPlacement returns the shard of an account, which need not exist.
func (c *Client) GetPlacement(ctx context.Context, account string) (ShardStatus, error) {
	if err := record.ValidateAccount([]byte(account)); err != nil {
		return ShardStatus{}, err
	}
	for {
		table, err := c.preferPrimary(ctx, promptReplyTimeout)
		if err != nil {
			return ShardStatus{}, err
		}
		shard := table.selectShard(record.HashAccount([]byte(account)))
		request := status.Request{Action: status.ActionPlacement, Shard: int(shard)}
		if placement, err := administer[ShardStatus](ctx, c, request, false); !c.hasLeftCluster(table.clusterID) {
			return placement, err
		}
	}
}

// ErrDeclarationDropped is the cause of an error of DeclareDead if the process returned first.
var ErrDeclarationDropped = errors.New("the declaration was dropped")

// DeclareDead declares that a node's process has ended, and waits until the cluster map shows it. A false
// declaration can lose acknowledged writes, but causes no stale read: it is refused with ErrInvalidArgument while
// a majority of the nodes is silent. After ErrOutcomeUnknown it may still take effect. With dryRun it
// only reports the impact. It applies only to the processes that are silent when the cluster first answers.
func (c *Client) DeclareDead(ctx context.Context, node string, dryRun bool) (Impact, error) {
	return c.declareDead(ctx, node, dryRun, false)
}

// ForceDeclareDead is DeclareDead that also applies while a majority of the nodes is silent. The caller
// must know that the processes have ended. Otherwise they can serve stale reads.
func (c *Client) ForceDeclareDead(ctx context.Context, node string, dryRun bool) (Impact, error) {
	return c.declareDead(ctx, node, dryRun, true)
}

func (c *Client) declareDead(ctx context.Context, node string, dryRun, force bool) (Impact, error) {
	declaration, err := Gateway{c}.DeclareProcessesDead(ctx, status.Request{Node: node, DryRun: dryRun, Force: force})
	return declaration.Impact, err
}

// DeclareProcessesDead is DeclareDead for request.Incarnations or, without any, for the processes that are silent now.
// The result names them.
func (g Gateway) DeclareProcessesDead(
	ctx context.Context, request status.Request,
) (declaration status.Declaration, err error) {
	request.Action = status.ActionDeclareDead
	if request.DryRun || len(request.Incarnations) == 0 {
		// A dry run selects the processes once. Otherwise each attempt would add those that have become silent since.
		selection := request
		selection.DryRun = true
		declaration, err = administer[status.Declaration](ctx, g.Client, selection, false)
		request.Incarnations = declaration.Incarnations
	}
	if err == nil && !request.DryRun {
		declaration, err = administer[status.Declaration](ctx, g.Client, request, true)
		declaration.Incarnations = request.Incarnations
	}
	if declaration.IsDropped {
		err = attachCause(
			record.Errorf(record.CodeInvalidArgument, "node %s has returned, and is left up", request.Node),
			ErrDeclarationDropped)
	}
	return declaration, err
}

// AcknowledgeLosses records that an operator has dealt with the loss reports up to the time through,
// or with all if that is zero, and waits until the cluster map shows it. They then stay in the status,
// but are no longer a problem.
func (c *Client) AcknowledgeLosses(ctx context.Context, through time.Time) (Acknowledgement, error) {
	// A dry run selects the reports once, so that a delayed attempt cannot acknowledge later ones.
	// It counts as a mutation, because a node of an earlier release applies it.
	request := status.Request{Action: status.ActionAcknowledgeLosses, Through: through, DryRun: true}
	acknowledged, err := administer[Acknowledgement](ctx, c, request, true)
	// A node counts only the reports that its map does not show as acknowledged.
	request.DryRun, request.Through = false, acknowledged.Through
	for pending := acknowledged; err == nil && pending.ReportCount > 0; {
		sleep(ctx, adminRetryDelay)
		pending, err = administer[Acknowledgement](ctx, c, request, true)
		if err != nil {
			err = attachCause(record.Errorf(record.CodeOutcomeUnknown,
				"the acknowledgement is not in the cluster map yet: %v", err), ctx.Err())
		}
	}
	return acknowledged, err
}

// administer repeats an idempotent request until some node answers it or ctx ends.
func administer[Report any](
	ctx context.Context, c *Client, request status.Request, isMutation bool,
) (report Report, err error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return report, err
	}
	hedged := hedgedRequest{
		frameType: wire.FrameAdmin, payload: payload, isMutation: isMutation, hedgeDelay: reportHedgeDelay,
	}
	searchTimeout := promptReplyTimeout
	if isMutation {
		hedged.hedgeDelay, searchTimeout = changeHedgeDelay, promptReplyTimeout+dialTimeout
	}
	switch request.Action {
	case status.ActionSwitchover, status.ActionPromote, status.ActionCheckStop, status.ActionPlacement:
		// A handover is not for the primary, and a placement names a shard of the routes that its caller has taken.
		_, err = c.waitForRoutes(ctx)
	default:
		_, err = c.preferPrimary(ctx, searchTimeout)
	}
	if err != nil {
		return report, err
	}
	replacement := c.replacement.Load()
	for {
		// A former controller answers instead of refusing, so nothing else would reveal stale routes.
		c.waitForFetch(ctx)
		table := c.routes.Load()
		body, failure := c.askNodes(ctx, &hedged, c.rankNodes(table))
		switch {
		case failure == nil:
			if err := json.Unmarshal(c.followRedirect(ctx, table, payload, body), &report); err != nil {
				return report, newMalformedReplyError(err)
			}
			return report, nil
		case hedged.isRefused || !isTransient(failure) || c.replacement.Load() != replacement:
			return report, failure
		case c.lifetime.Err() != nil:
			return report, attachCause(failure, ErrClosed)
		}
		if !sleep(ctx, adminRetryDelay) {
			return report, attachCause(failure, ctx.Err())
		}
	}
}

// followRedirect returns the report of the node that body's status.Origin names, or body if there is
// none or it does not answer in time. Routes cannot name the next controller while the bucket is down.
func (c *Client) followRedirect(ctx context.Context, table *routeTable, payload, body []byte) []byte {
	var origin status.Origin
	if json.Unmarshal(body, &origin) != nil || table.findNode(origin.Redirect) == nil {
		return body
	}
	ctx, cancel := context.WithTimeout(ctx, promptReplyTimeout)
	defer cancel()
	redirected, err := c.execute(ctx, newPinnedCall(wire.FrameAdmin, payload, false), table.findNode(origin.Redirect))
	if err == nil {
		return redirected
	}
	return body
}

// hedgedRequest is a request that any node can answer.
type hedgedRequest struct {
	frameType  wire.FrameType
	payload    []byte
	isMutation bool
	hedgeDelay time.Duration
	// unknownOutcome is the failure of an attempt that may have been applied, or nil.
	unknownOutcome *Error
	// isRefused says that an attempt got a lasting refusal, so that no further one is made.
	isRefused bool
}

// askNodes returns the first success or lasting refusal. It moves on to the next node when one fails
// or hedgeDelay passes, without giving up on the earlier ones. The refusal of a mutation waits for
// those, since one of them may apply it.
func (c *Client) askNodes(ctx context.Context, hedged *hedgedRequest, nodes []*link) (body []byte, failure *Error) {
	type answer struct {
		body    []byte
		failure *Error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(nodes))
	isSettled := false
	var droppedBody []byte
	for pendingCount := 0; pendingCount > 0 || len(nodes) > 0; {
		var hedge <-chan time.Time
		if len(nodes) > 0 {
			go func(node *link) {
				body, err := c.execute(ctx, newPinnedCall(hedged.frameType, hedged.payload, hedged.isMutation), node)
				failure, _ := errors.AsType[*Error](err)
				answers <- answer{body, failure}
			}(nodes[0])
			nodes, pendingCount, hedge = nodes[1:], pendingCount+1, time.After(hedged.hedgeDelay)
		}
		select {
		case <-hedge:
		case result := <-answers:
			pendingCount--
			if result.failure == nil && hedged.isMutation && isDroppedDeclaration(result.body) {
				droppedBody, result = result.body, answer{failure: errNodeHasReturned}
			}
			if result.failure != nil && result.failure.Code == record.CodeOutcomeUnknown {
				hedged.unknownOutcome = result.failure
			}
			if !isSettled && (result.failure == nil || !hedged.isRefused) {
				body, failure = result.body, result.failure
				hedged.isRefused = failure != nil && !isTransient(failure)
			}
			isSettled = isSettled || failure == nil || hedged.isRefused && !hedged.isMutation || ctx.Err() != nil
			if isSettled || hedged.isRefused {
				nodes = nil
			}
			if isSettled {
				cancel()
			}
		}
	}
	if failure != nil && droppedBody != nil && hedged.unknownOutcome == nil {
		return droppedBody, nil
	}
	return body, hedged.explainFailure(failure)
}

// A dropped declaration counts as a refusal, because it speaks only for its own attempt.
var errNodeHasReturned = record.Errorf(record.CodeInvalidArgument, "the node has returned")

func isDroppedDeclaration(body []byte) bool {
	var declaration status.Declaration
	return json.Unmarshal(body, &declaration) == nil && declaration.IsDropped
}

// explainFailure returns the outcome of all attempts, of which the last had failure.
func (h *hedgedRequest) explainFailure(failure *Error) *Error {
	switch {
	case failure == nil || h.unknownOutcome == nil:
		return failure
	case h.isRefused:
		return record.Errorf(record.CodeOutcomeUnknown, "%s; an earlier attempt may have been applied: %s",
			failure.Message, h.unknownOutcome.Message)
	}
	return h.unknownOutcome
}

func newPinnedCall(frameType wire.FrameType, payload []byte, isMutation bool) *call {
	k := newCall(frameType)
	k.Frame, k.IsMutation = wire.EndFrame(append(k.Frame, payload...), 0), isMutation
	return k
}
