package core

import (
	"cmp"
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/core/operator"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// This file has a node's part in a switchover or a promotion. See journal/decisions/switchover-and-promotion.md.

const (
	// A source waits stopCheckTimeout for its bucket. The standby waits longer for the source.
	stopCheckTimeout = 2 * time.Second
	// checkDuration outlasts a failover in either cluster. The source is asked again after sourceCheckInterval.
	checkDuration       = 3 * time.Second
	sourceCheckInterval = 100 * time.Millisecond
)

// handoverRequests are those that this node relays to the controller.
type handoverRequests struct {
	// stopFor is the first standby that has asked this cluster for a stop in its map.
	stopFor string
	// handover is an operator's request to this standby, until expiresAt.
	handover  record.Handover
	expiresAt time.Duration
}

// IsPrimary reports whether the cluster is no standby, and has not stopped for one, as far as this process knows.
func (c *Core) IsPrimary() bool {
	_, refusal := c.host.GetClusterStop()
	return refusal == nil && !c.current.IsStandby()
}

// requestStop is following.ServerConfig.RequestStop.
func (c *Core) requestStop(standbyID string, isForced bool) {
	if isForced {
		c.host.StopCluster(record.Stop{ClusterID: c.current.ClusterID, StandbyID: standbyID})
	} else if c.handovers.stopFor == "" {
		c.handovers.stopFor, c.reporter.needsReport = standbyID, true
	}
}

// getReportedStop returns nodereport.Report.StopFor.
func (c *Core) getReportedStop() string {
	if c.current.StoppedFor != "" {
		return ""
	}
	stop, _ := c.host.GetClusterStop()
	return cmp.Or(stop.StandbyID, c.handovers.stopFor)
}

// getReportedHandover returns nodereport.Report.Handover.
func (c *Core) getReportedHandover() record.Handover {
	if c.config.Executor.Now() >= c.handovers.expiresAt {
		return record.HandoverNone
	}
	return c.handovers.handover
}

// getBegunHandover returns the highest request that the map has, or is about to get from this node.
func (c *Core) getBegunHandover() record.Handover {
	return max(c.current.Source.Handover, c.getReportedHandover())
}

func selectHandover(request *status.Request) record.Handover {
	switch {
	case request.Action == status.ActionPromote:
		return record.HandoverPromotion
	case request.Force:
		return record.HandoverForced
	}
	return record.HandoverSwitchover
}

// handleHandover succeeds once the map has the promotion, and the client repeats it until then. The first
// request is checked, and so is a promotion that replaces it, which would go on without the source's stop.
func (c *Core) handleHandover(call replica.Call, request *status.Request) {
	handover := selectHandover(request)
	switch m, begun := c.current.Map, c.getBegunHandover(); {
	case m.Source.ClusterID == "":
		sendAdminReply(call, nil, record.Errorf(record.CodeInvalidArgument,
			"cluster %s is no standby; use the standby's endpoint", m.ClusterID))
	case !m.IsStandby() && !c.IsPrimary():
		stop, _ := c.host.GetClusterStop()
		sendAdminReply(call, nil, record.Errorf(record.CodeConditionFailed,
			"nothing was changed: cluster %s was promoted earlier, and has since stopped for cluster %s",
			m.ClusterID, stop.StandbyID))
	case !m.IsStandby():
		promotion := status.Promotion{
			ClusterID: m.ClusterID, SourceClusterID: m.Source.ClusterID, ShardCount: len(m.Shards),
			LossReportCount: m.Source.LossReportCount,
		}
		if m.Source.LossTimeMs != 0 {
			promotion.LastSourceLoss = time.UnixMilli(m.Source.LossTimeMs).UTC()
		}
		encoded, failure := encodeAdminReply(promotion)
		sendAdminReply(call, encoded, failure)
	case !c.controller.IsActing():
		sendAdminReply(call, nil, record.Errorf(record.CodeUnavailable, "only the controller can begin a %s",
			request.Action))
	case begun == record.HandoverNone, begun < handover && handover == record.HandoverPromotion:
		c.askSource(&handoverCheck{
			HandoverAttempt: health.HandoverAttempt{Handover: handover, IsForced: request.Force},
			call:            call, startedAt: c.config.Executor.Now(), failingSince: c.config.Executor.Now(),
		}, 0)
	default:
		c.relayHandover(call, handover)
	}
}

// handoverCheck is the check of one request, which may ask the source several times.
type handoverCheck struct {
	health.HandoverAttempt
	call      replica.Call
	startedAt time.Duration
	// The answerCount answers since failingSince have all permitted the request.
	failingSince time.Duration
	answerCount  int
}

func (c *Core) askSource(check *handoverCheck, delay time.Duration) {
	c.admin.pendingCount++
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		if delay > 0 && c.config.Executor.Sleep(ctx, delay) != nil {
			return nil
		}
		source, err := c.config.SourceLink.CheckStop(ctx)
		return func() {
			c.admin.pendingCount--
			check.Source, check.SourceFailure = &source, nil
			if check.answerCount++; err != nil {
				check.Source, check.SourceFailure = nil, record.ConvertError(err)
			}
			c.checkHandover(check)
		}
	})
}

// checkHandover follows each answer of the source. A promotion without force needs a failure of the source that lasts,
// since a single answer may fall into a failover, a restart or a change of the controller. Evidence that is
// only missing for a moment is waited for.
func (c *Core) checkHandover(check *handoverCheck) {
	isPromotion, begun := check.Handover == record.HandoverPromotion, c.getBegunHandover()
	var refusal string
	if begun == record.HandoverNone {
		refusal = c.getView().CheckHandover(check.HandoverAttempt)
	} else if begun < check.Handover && isPromotion {
		refusal = c.getView().CheckOtherPrimary(check.HandoverAttempt)
	}
	isEarly := c.config.Executor.Now()-check.startedAt < checkDuration
	hasLasted := check.answerCount > 1 && c.config.Executor.Now()-check.failingSince >= checkDuration
	switch {
	case refusal != "" && isEarly && c.getView().IsAwaitingEvidence(check.HandoverAttempt):
		// The source may have served meanwhile, so a failure must last from now.
		check.failingSince, check.answerCount = c.config.Executor.Now(), 0
		c.askSource(check, sourceCheckInterval)
	case refusal != "":
		sendAdminReply(check.call, nil, record.Errorf(record.CodeConditionFailed, "nothing was changed: %s", refusal))
	case begun == record.HandoverNone && isPromotion && !check.IsForced && !hasLasted:
		c.askSource(check, sourceCheckInterval)
	default:
		c.relayHandover(check.call, check.Handover)
	}
}

func (c *Core) relayHandover(call replica.Call, handover record.Handover) {
	if handover > c.getBegunHandover() {
		c.handovers.handover, c.handovers.expiresAt = handover, c.config.Executor.Now()+operator.RequestLifetime
		c.reporter.needsReport = true
	}
	sendAdminReply(call, nil, record.Errorf(record.CodeOutcomeUnknown,
		"the standby goes on by itself, and waits for %s", c.getView().DescribeHandover()))
}

// handleStopCheck first probes the bucket, which an idle cluster does not otherwise use.
func (c *Core) handleStopCheck(call replica.Call) {
	if !c.isCollector() {
		sendAdminReply(call, nil, record.Errorf(record.CodeUnavailable, "only the controller can check a stop"))
		return
	}
	c.admin.pendingCount++
	c.AwaitBucketProbes(stopCheckTimeout, func() {
		c.replyToAdmin(call, func(view health.View) any { return view.CheckStop() }, func() {})
	})
}
