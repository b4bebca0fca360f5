package core

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// operatorRequest is a drain or a declaration of death. It travels to the controller in this node's
// reports, and its call gets no reply before the map shows the outcome.
type operatorRequest struct {
	call   replica.Call
	action status.Action
	// impact is as of the request's arrival.
	impact    status.Impact
	expiresAt time.Duration
	// selected has the members of a dry run.
	selected []uint64
	// pending has the members whose change the map lacks.
	pending []clustermap.Incarnation
	// returned has the members whose declaration was withdrawn, the last at returnedAt.
	returned   []clustermap.Incarnation
	returnedAt time.Duration
}

func (c *Core) handleOperatorRequest(call replica.Call, request status.Request) {
	members, failure := c.listAffectedMembers(request)
	if failure != nil {
		sendAdminReply(call, nil, failure)
		return
	}
	r := &operatorRequest{
		call: call, action: request.Action, expiresAt: c.config.Executor.Now() + operatorRequestLifetime,
	}
	for _, member := range members {
		if request.DryRun {
			r.selected = append(r.selected, uint64(member.Incarnation))
		} else {
			r.pending = append(r.pending, member.Incarnation)
		}
	}
	view := c.getView()
	c.pendingAdminCount++
	c.config.Executor.Spawn(func(context.Context) func() {
		r.impact = view.GetImpact(members)
		return func() {
			c.pendingAdminCount--
			if !c.maybeCompleteRequest(r) {
				c.reporter.requests, c.reporter.needsReport = append(c.reporter.requests, r), true
			}
		}
	})
}

func (c *Core) listAffectedMembers(request status.Request) ([]*clustermap.Member, *record.Error) {
	switch newest := c.current.FindNode(request.Node); {
	case newest == nil:
		return nil, record.Errorf(record.CodeNotFound, "node %.64q is not in the cluster", request.Node)
	case len(c.reporter.requests) >= maxPendingAdminCount:
		return nil, record.Errorf(record.CodeUnavailable, "%d drains and declarations wait for the cluster map",
			len(c.reporter.requests))
	case request.Action == status.ActionDrain:
		return []*clustermap.Member{newest}, membership.CheckDrain(c.current.Map, newest)
	default:
		return c.listDeclarable(newest, request)
	}
}

// listDeclarable returns the incarnations that a declaration of newest's node applies to: all that
// are silent. There are several if the node has restarted elsewhere without proof of its death.
// request.Incarnations, unless empty, excludes all others.
func (c *Core) listDeclarable(
	newest *clustermap.Member, request status.Request,
) (members []*clustermap.Member, failure *record.Error) {
	reports, selected := c.controller.ListReports(), request.Incarnations
	for index := range c.current.Members {
		member := &c.current.Members[index]
		id := member.Incarnation
		if member.ID != newest.ID || member.State == clustermap.Dead || id == c.self ||
			len(selected) > 0 && !slices.Contains(selected, uint64(id)) ||
			reports.Find(id) != nil || c.peers.IsRecentlyHeard(id) {
			continue
		}
		// The operator may mean only the earlier processes, unless this one has a successor too.
		mayBeReplacement := len(members) > 0 && !c.hasJoiner(member.ID, reports)
		if mayBeReplacement && member == newest && len(selected) == 0 && !request.DryRun {
			// This may be a retry by an earlier release's client, whose call began while the process ran.
			continue
		}
		if member.State == clustermap.Down || !mayBeReplacement && c.peers.Get(id).IsSuspected() {
			members = append(members, member)
		}
	}
	switch {
	case len(members) > 0:
		return members, nil
	case newest.State == clustermap.Dead:
		return []*clustermap.Member{newest}, nil
	}
	return nil, record.Errorf(record.CodeInvalidArgument,
		"node %s is visibly alive; stop its process first, or use drain", newest.ID)
}

// hasJoiner reports whether a process of the node nodeID is known to wait for its admission.
func (c *Core) hasJoiner(nodeID string, reports nodereport.Set) bool {
	return !c.isAdmitted && c.config.Identity.ID == nodeID ||
		slices.ContainsFunc(reports, func(report nodereport.Received) bool {
			return report.Join != nil && report.Join.ID == nodeID && c.current.FindMember(report.Sender) == nil
		})
}

func (c *Core) updateOperatorRequests() {
	c.reporter.requests = slices.DeleteFunc(c.reporter.requests, c.maybeCompleteRequest)
}

// maybeCompleteRequest replies, and reports true, once r has an outcome or has expired.
func (c *Core) maybeCompleteRequest(r *operatorRequest) bool {
	var encoded []byte
	var failure *record.Error
	if r.action == status.ActionDrain {
		failure = c.updateDrain(r)
	} else {
		c.updateDeclaration(r)
	}
	switch {
	case failure != nil:
	case len(r.pending) == 0 && c.isWithdrawalFinal(r):
		encoded, failure = encodeAdminReply(status.Declaration{
			Impact: r.impact, IsDropped: len(r.returned) > 0, Incarnations: r.selected,
		})
	case c.config.Executor.Now() > r.expiresAt:
		failure = record.Errorf(record.CodeOutcomeUnknown, "the request %q for %s is not in the cluster map after %v",
			r.action, r.impact.Node, operatorRequestLifetime)
	default:
		return false
	}
	sendAdminReply(r.call, encoded, failure)
	c.reporter.needsReport = true
	return true
}

// updateDrain returns the controller's reason to refuse r, which the map then shows too.
func (c *Core) updateDrain(r *operatorRequest) *record.Error {
	for _, id := range r.pending {
		if member := c.current.FindMember(id); member != nil && !member.IsDecommissioned {
			return membership.CheckDrain(c.current.Map, member)
		}
	}
	r.pending = nil
	return nil
}

func (c *Core) updateDeclaration(r *operatorRequest) {
	isDead := func(id clustermap.Incarnation) bool { return c.current.GetState(id) == clustermap.Dead }
	r.returned = slices.DeleteFunc(r.returned, isDead)
	r.pending = slices.DeleteFunc(slices.DeleteFunc(r.pending, isDead), func(id clustermap.Incarnation) bool {
		hasReturned := c.peers.IsRecentlyHeard(id) ||
			c.current.GetState(id) == clustermap.Up && !c.peers.Get(id).IsSuspected()
		if hasReturned {
			r.returned, r.returnedAt, c.reporter.needsReport = append(r.returned, id), c.config.Executor.Now(), true
		}
		return hasReturned
	})
}

// isWithdrawalFinal reports whether no update in flight can declare a member of r.returned dead. Such an
// update replaces a map that shows the member as down, so it fails once the bucket has one that shows it as up.
func (c *Core) isWithdrawalFinal(r *operatorRequest) bool {
	return !slices.ContainsFunc(r.returned, func(id clustermap.Incarnation) bool {
		return c.current.GetState(id) != clustermap.Up || c.succession.mapReadAt <= r.returnedAt
	})
}

func (c *Core) hasPendingWithdrawal() bool {
	return slices.ContainsFunc(c.reporter.requests, func(r *operatorRequest) bool { return len(r.returned) > 0 })
}

func (c *Core) listOperatorRequests() (drain, declareDead []clustermap.Incarnation) {
	c.updateOperatorRequests()
	for _, r := range c.reporter.requests {
		if r.action == status.ActionDrain {
			drain = append(drain, r.pending...)
		} else {
			declareDead = append(declareDead, r.pending...)
		}
	}
	return drain, declareDead
}
