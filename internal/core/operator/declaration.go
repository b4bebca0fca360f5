package operator

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// listDeclarable returns the incarnations that a declaration of newest's node applies to: all that
// are silent. There are several if the node has restarted elsewhere without proof of its death.
// asked.Incarnations, unless empty, excludes all others.
func (q *Requests) listDeclarable(
	newest *clustermap.Member, asked status.Request,
) (members []*clustermap.Member, failure *record.Error) {
	reports, selected := q.config.ListReports(), asked.Incarnations
	for index := range q.current.Members {
		member := &q.current.Members[index]
		id := member.Incarnation
		if member.ID != newest.ID || member.State == clustermap.Dead || id == q.config.Self.Incarnation ||
			len(selected) > 0 && !slices.Contains(selected, uint64(id)) ||
			reports.Find(id) != nil || q.config.IsResponsive(id) {
			continue
		}
		// The operator may mean only the earlier processes, unless this one has a replacement too.
		mayBeReplacement := len(members) > 0 && !q.hasJoiner(member.ID, reports)
		if mayBeReplacement && member == newest && len(selected) == 0 && !asked.DryRun {
			// This may be a retry by an earlier release's client, whose call began while the process ran.
			continue
		}
		if member.State == clustermap.Down || !mayBeReplacement && q.config.IsSuspected(id) {
			members = append(members, member)
		}
	}
	switch {
	case len(members) > 0 && asked.Force:
		return members, nil
	case len(members) > 0:
		return members, q.checkFence(members[len(members)-1].Incarnation)
	case newest.State == clustermap.Dead:
		return []*clustermap.Member{newest}, nil
	case len(selected) > 0 && !slices.Contains(selected, uint64(newest.Incarnation)):
		return nil, record.Errorf(record.CodeInvalidArgument,
			"the selected processes of node %s are dead already or have returned, and its newest is left as it is",
			newest.ID)
	}
	return nil, record.Errorf(record.CodeInvalidArgument,
		"node %s is visibly alive; stop its process first, or use drain", newest.ID)
}

// hasJoiner reports whether a process of the node nodeID is known to wait for its admission.
func (q *Requests) hasJoiner(nodeID string, reports nodereport.Set) bool {
	return q.config.Self.ID == nodeID && q.current.FindMember(q.config.Self.Incarnation) == nil ||
		slices.ContainsFunc(reports, func(report nodereport.Received) bool {
			return report.Join != nil && report.Join.ID == nodeID && q.current.FindMember(report.Sender) == nil
		})
}

// checkFence refuses a declaration of process without a statement, if it may be running in a majority.
func (q *Requests) checkFence(process clustermap.Incarnation) *record.Error {
	silent := q.current.FindSilentMajority()
	if silent == nil || q.config.IsFenced(process) {
		return nil
	}
	return record.Errorf(record.CodeInvalidArgument,
		"too few nodes run to fence %s: the silent processes of %.500s are a majority, and may still serve; "+
			"reconnect them, or make sure that they have ended and declare them dead with --force",
		q.current.FindMember(process).ID, strings.Join(slices.Compact(q.current.GetNodeIDs(silent...)), ", "))
}

// updateDeclaration returns a refusal only while no report has had r, which is therefore final.
func (q *Requests) updateDeclaration(r *request) *record.Error {
	isDead := func(id clustermap.Incarnation) bool { return q.current.GetState(id) == clustermap.Dead }
	r.returned = slices.DeleteFunc(r.returned, isDead)
	r.pending = slices.DeleteFunc(slices.DeleteFunc(r.pending, isDead), func(id clustermap.Incarnation) bool {
		hasReturned := q.config.IsResponsive(id) || q.current.GetState(id) == clustermap.Up && !q.config.IsSuspected(id)
		if hasReturned && slices.Contains(r.relayed, id) {
			r.returned, r.returnedAt = append(r.returned, id), q.config.Now()
			q.config.RequestReport()
		} else if hasReturned {
			r.outcome.IsDropped = true
		}
		return hasReturned
	})
	for _, id := range r.pending {
		if !slices.Contains(r.relayed, id) && (r.isForced || q.config.IsFenced(id)) {
			r.relayed = append(r.relayed, id)
			q.config.RequestReport()
		}
	}
	if len(r.relayed) == 0 && len(r.pending) > 0 {
		return q.checkFence(r.pending[0])
	}
	return nil
}

// addDeclaration relays a statement at once, since it also shortens an election. Any other declaration stays here
// until it can apply, so that it can be refused or dropped without an update of the map.
func (q *Requests) addDeclaration(report *nodereport.Report, r *request) {
	declared := &report.DeclareFenced
	// A controller of version 4 knows only statements. The wait here fences as far as its map allows.
	if r.isForced || q.current.ClusterVersion < clusterversion.V5 {
		declared = &report.DeclareDead
	}
	for _, id := range r.pending {
		if slices.Contains(r.relayed, id) {
			*declared = append(*declared, id)
		}
	}
}

// IsDeclaring reports whether a declaration of process is pending. The node must then watch it, to notice its return.
func (q *Requests) IsDeclaring(process clustermap.Incarnation) bool {
	return slices.ContainsFunc(q.pending, func(r *request) bool {
		return r.action == status.ActionDeclareDead && slices.Contains(r.pending, process)
	})
}

// isWithdrawalFinal reports whether no update in flight can declare a member of r.returned dead. Such an
// update replaces a map that shows the member as down, so it fails once the bucket has one that shows it as up.
func (q *Requests) isWithdrawalFinal(r *request) bool {
	return !slices.ContainsFunc(r.returned, func(id clustermap.Incarnation) bool {
		return q.current.GetState(id) != clustermap.Up || q.config.GetMapReadTime() <= r.returnedAt
	})
}

// NeedsMapRead reports whether a reply waits for a read of the map.
func (q *Requests) NeedsMapRead() bool {
	return slices.ContainsFunc(q.pending, func(r *request) bool { return len(r.returned) > 0 })
}
