package core

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// operatorRequestLifetime keeps a declaration that could not be applied from surprising anyone later.
	operatorRequestLifetime = 30 * time.Second
	maxPendingAdminCount    = 256
	// maxRelayedLossCount keeps a report within one frame. Later reports carry the rest.
	maxRelayedLossCount = 1 << 16
)

// lossAcknowledgement travels to the controller in this node's reports until the map shows its effect.
type lossAcknowledgement struct {
	losses    []nodereport.LossID
	expiresAt time.Duration
}

// handleAdmin builds the reply in a task, because a description of every shard takes milliseconds.
func (c *Core) handleAdmin(call replica.Call, body []byte) {
	var request status.Request
	describe, failure := c.acceptAdmin(body, &request)
	if failure != nil {
		sendAdminReply(call, nil, failure)
		return
	}
	if request.Action == status.ActionDrain || request.Action == status.ActionDeclareDead {
		c.handleOperatorRequest(call, request)
		return
	}
	c.pendingAdminCount++
	if request.Action == status.ActionStatus {
		c.AwaitConfirmation(c.monitor.recordStatusRequest(c.config.Executor.Now()), func() {
			c.replyToAdmin(call, describe, func() {})
		})
		return
	}
	if request.Action != status.ActionShards {
		c.replyToAdmin(call, describe, func() {})
		return
	}
	// A list of all shards takes megabytes, so only one is built at a time.
	c.shardListings = append(c.shardListings, func() {
		c.replyToAdmin(call, describe, func() {
			c.shardListings = slices.Delete(c.shardListings, 0, 1)
			if len(c.shardListings) > 0 {
				c.shardListings[0]()
			}
		})
	})
	if len(c.shardListings) == 1 {
		c.shardListings[0]()
	}
}

func (c *Core) replyToAdmin(call replica.Call, describe func(health.View) any, done func()) {
	view := c.getView()
	c.config.Executor.Spawn(func(context.Context) func() {
		encoded, failure := encodeAdminReply(describe(view))
		return func() {
			c.pendingAdminCount--
			done()
			sendAdminReply(call, encoded, failure)
		}
	})
}

func sendAdminReply(call replica.Call, encoded []byte, failure *record.Error) {
	if failure != nil {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, failure))
		return
	}
	call.Client.Commit(wire.AppendReply(call.Client.Buffer(), call.ID, encoded))
}

// encodeAdminReply refuses a reply that exceeds a frame, after which a client would close the
// connection with all its calls.
func encodeAdminReply(reply any) ([]byte, *record.Error) {
	encoded, err := json.Marshal(reply)
	switch {
	case err != nil:
		return nil, record.Errorf(record.CodeUnavailable, "%v", err)
	case len(encoded) > wire.MaxReplyBodyBytes:
		return nil, record.Errorf(record.CodeTooLarge, "the reply has %d bytes, the limit is %d",
			len(encoded), wire.MaxReplyBodyBytes)
	}
	return encoded, nil
}

func (c *Core) acceptAdmin(
	body []byte, request *status.Request,
) (describe func(health.View) any, failure *record.Error) {
	if len(body) > status.MaxRequestBytes {
		return nil, record.Errorf(record.CodeTooLarge, "the request has %d bytes, the limit is %d",
			len(body), status.MaxRequestBytes)
	}
	if err := json.Unmarshal(body, request); err != nil {
		return nil, record.Errorf(record.CodeInvalidArgument, "the request is malformed: %v", err)
	}
	if c.pendingAdminCount >= maxPendingAdminCount {
		return nil, record.Errorf(record.CodeUnavailable, "%d administrative requests are in progress",
			c.pendingAdminCount)
	}
	switch request.Action {
	case status.ActionStatus:
		return func(view health.View) any { return view.GetCluster() }, nil
	case status.ActionShards:
		return func(view health.View) any { return view.ListShards() }, nil
	case status.ActionPlacement:
		if request.Shard < 0 || request.Shard >= len(c.current.Shards) {
			return nil, record.Errorf(record.CodeInvalidArgument, "shard is %d, expected 0 to %d",
				request.Shard, len(c.current.Shards)-1)
		}
		return func(view health.View) any { return view.GetShard(record.ShardID(request.Shard)) }, nil
	case status.ActionTop:
		if failure := status.CheckTopLimit(request.Limit); failure != nil {
			return nil, failure
		}
		top := c.host.GetTop(request.Limit)
		for index := range top.Accounts {
			top.Accounts[index].Node = c.config.Identity.ID
		}
		return func(health.View) any { return top }, nil
	case status.ActionDrain, status.ActionDeclareDead:
		return nil, nil // See handleOperatorRequest.
	case status.ActionAcknowledgeLosses:
		acknowledgement := c.acknowledgeLosses(request.Through, request.DryRun)
		return func(health.View) any { return acknowledgement }, nil
	case status.ActionFinalizeUpgrade:
		result := status.Finalization{ClusterVersion: int(c.current.ClusterVersion)}
		return func(health.View) any { return result }, c.finalizeUpgrade()
	case status.ActionCountFailures:
		c.CountFailedCalls(request.Failed)
		return func(health.View) any { return struct{}{} }, nil
	}
	return nil, record.Errorf(record.CodeInvalidArgument, "action %.64q is unknown", request.Action)
}

// acknowledgeLosses names each report, so that a loss which is recorded meanwhile is not hidden.
func (c *Core) acknowledgeLosses(through time.Time, dryRun bool) (acknowledgement status.Acknowledgement) {
	pending := lossAcknowledgement{expiresAt: c.config.Executor.Now() + operatorRequestLifetime}
	for _, loss := range c.current.LossReports {
		lossTime := time.UnixMilli(loss.TimeMs).UTC()
		if loss.IsAcknowledged || !through.IsZero() && lossTime.After(through) {
			continue
		}
		pending.losses = append(pending.losses, nodereport.LossID{Shard: loss.Shard, Epoch: loss.Epoch})
		acknowledgement.ReportCount++
		if lossTime.After(acknowledgement.Through) {
			acknowledgement.Through = lossTime
		}
	}
	// Both lists hold the unacknowledged reports up to some time, so the longer includes the other.
	if !dryRun && len(pending.losses) >= len(c.listAcknowledgedLosses()) {
		c.monitor.acknowledgement, c.reporter.needsReport = pending, true
	}
	return acknowledgement
}

// listAcknowledgedLosses returns nodereport.Report.AcknowledgedLosses.
func (c *Core) listAcknowledgedLosses() []nodereport.LossID {
	pending := &c.monitor.acknowledgement
	pending.losses = slices.DeleteFunc(slices.Clone(pending.losses), func(id nodereport.LossID) bool {
		loss := c.current.FindLossReport(id.Shard, id.Epoch)
		return loss == nil || loss.IsAcknowledged || c.config.Executor.Now() > pending.expiresAt
	})
	return pending.losses[:min(len(pending.losses), maxRelayedLossCount)]
}

// CheckReady returns an error unless this process is a working member of the cluster.
func (c *Core) CheckReady() error {
	switch {
	case c.shutdown.phase != phaseRunning:
		return errors.New("this node is stopping")
	case c.current.GetState(c.self) != clustermap.Up:
		return errors.New("this node has not joined the cluster, or is marked down")
	}
	return nil
}
