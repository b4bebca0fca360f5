package core

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/operator"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const maxPendingAdminCount = 256

// adminCalls has the administrative calls whose replies are being built.
type adminCalls struct {
	pendingCount int
	// shardListings starts each pending list of all shards. The first is running.
	shardListings []func()
}

func (c *Core) newOperatorRequests() *operator.Requests {
	return operator.New(operator.Config{
		Self: c.config.Identity, Now: c.config.Executor.Now, ListReports: c.controller.ListReports,
		IsResponsive:   c.peers.IsResponsive,
		IsSuspected:    func(process clustermap.Incarnation) bool { return c.peers.Get(process).IsSuspected() },
		IsFenced:       c.controller.IsFenced,
		GetMapReadTime: c.lease.GetReadTime, RequestReport: func() { c.reporter.needsReport = true },
	})
}

// handleAdmin builds the reply in a task, because a description of every shard takes milliseconds.
func (c *Core) handleAdmin(call replica.Call, body []byte) {
	var request status.Request
	describe, failure := c.acceptAdmin(body, &request)
	if failure != nil {
		sendAdminReply(call, nil, failure)
		return
	}
	switch request.Action {
	case status.ActionDrain, status.ActionUndrain, status.ActionDeclareDead:
		c.handleOperatorRequest(call, request)
		return
	case status.ActionSwitchover, status.ActionPromote:
		c.handleHandover(call, &request)
		return
	case status.ActionCheckStop:
		c.handleStopCheck(call)
		return
	default:
	}
	c.admin.pendingCount++
	if request.Action == status.ActionStatus {
		c.AwaitBucketProbes(c.monitor.recordStatusRequest(c.config.Executor.Now()), func() {
			c.replyToAdmin(call, describe, func() {})
		})
		return
	}
	if request.Action != status.ActionShards {
		c.replyToAdmin(call, describe, func() {})
		return
	}
	// A list of all shards takes megabytes, so only one is built at a time.
	c.admin.shardListings = append(c.admin.shardListings, func() {
		c.replyToAdmin(call, describe, func() {
			c.admin.shardListings = slices.Delete(c.admin.shardListings, 0, 1)
			if len(c.admin.shardListings) > 0 {
				c.admin.shardListings[0]()
			}
		})
	})
	if len(c.admin.shardListings) == 1 {
		c.admin.shardListings[0]()
	}
}

// handleOperatorRequest replies to a drain, its end, or a declaration of death once the map shows its outcome.
func (c *Core) handleOperatorRequest(call replica.Call, request status.Request) {
	members, failure := c.requests.SelectMembers(request)
	if failure != nil {
		sendAdminReply(call, nil, failure)
		return
	}
	reply := func(outcome status.Declaration, failure *record.Error) {
		var encoded []byte
		if failure == nil {
			encoded, failure = encodeAdminReply(outcome)
		}
		sendAdminReply(call, encoded, failure)
	}
	view, receivedAt := c.getView(), c.config.Executor.Now()
	c.admin.pendingCount++
	c.config.Executor.Spawn(func(context.Context) func() {
		impact := view.GetImpact(request.Node, members)
		return func() {
			c.admin.pendingCount--
			c.requests.Start(request, receivedAt, members, impact, reply)
			c.chooseTarget()
		}
	})
}

func (c *Core) replyToAdmin(call replica.Call, describe func(health.View) any, done func()) {
	view := c.getView()
	c.config.Executor.Spawn(func(context.Context) func() {
		encoded, failure := encodeAdminReply(describe(view))
		return func() {
			c.admin.pendingCount--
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
	if c.admin.pendingCount >= maxPendingAdminCount {
		return nil, record.Errorf(record.CodeUnavailable, "%d administrative requests are in progress",
			c.admin.pendingCount)
	}
	if failure := c.acceptRequestID(request); failure != nil {
		return nil, failure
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
	case status.ActionDrain, status.ActionUndrain, status.ActionDeclareDead,
		status.ActionSwitchover, status.ActionPromote, status.ActionCheckStop:
		return nil, nil // Each has its own handler.
	case status.ActionAcknowledgeLosses:
		acknowledgement := c.requests.AcknowledgeLosses(request.Through, request.DryRun)
		return func(health.View) any { return acknowledgement }, nil
	case status.ActionFinalizeUpgrade:
		result := status.Finalization{ClusterVersion: int(c.current.ClusterVersion)}
		return func(health.View) any { return result }, c.finalizeUpgrade()
	case status.ActionChangeSettings:
		current := c.current.Settings.Format()
		return func(health.View) any { return current }, c.changeSettings(request)
	case status.ActionExtendHistoryGap:
		return func(health.View) any { return struct{}{} }, c.extendHistoryGap(request)
	case status.ActionCountFailures:
		c.CountFailedCalls(request.Failed)
		return func(health.View) any { return struct{}{} }, nil
	}
	return nil, record.Errorf(record.CodeInvalidArgument, "action %.64q is unknown", request.Action)
}

// acceptRequestID drops an ID that the map cannot store yet. It refuses one from the future, which would expire the
// others. The map's log decides which are too old.
func (c *Core) acceptRequestID(request *status.Request) *record.Error {
	if c.current.ClusterVersion < clusterversion.V6 {
		request.ID = record.RequestID{}
	}
	nowMs := c.peers.GetClusterTimeMs()
	if request.ID.TimeMs() <= nowMs {
		return nil
	}
	return admission.CheckRequestID(request.ID, nowMs)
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
