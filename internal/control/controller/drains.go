package controller

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// updateDrains extends an operator's drain from a process to its node ID, until an operator ends it. It also retires
// the nodes that have stopped cleanly and left the target, as those of an autoscaling group do. They may return.
func (u *update) updateDrains() {
	m := u.next
	if m.ClusterVersion < clusterversion.V5 {
		return
	}
	drainedIDs := slices.Clone(m.DrainedIDs)
	// A drain from before the finalization has no entry. A full list may have dropped that of a later one.
	for member := range m.NewestMembers() {
		if member.IsDecommissioned && member.State != clustermap.Dead &&
			len(drainedIDs) < clustermap.MaxDrainedIDCount && !slices.Contains(drainedIDs, member.ID) {
			drainedIDs = append(drainedIDs, member.ID)
		}
	}
	for _, report := range u.reports {
		for _, process := range report.Drain {
			member := m.FindMember(process)
			if member != nil && member.IsDecommissioned && !slices.Contains(drainedIDs, member.ID) {
				drainedIDs = append(drainedIDs, member.ID)
			}
		}
		for _, id := range report.Undrain {
			drainedIDs = u.endDrain(drainedIDs, id)
		}
		for _, request := range report.DrainRequests {
			drainedIDs = u.applyDrainRequest(drainedIDs, request)
		}
	}
	if !slices.Equal(drainedIDs, m.DrainedIDs) {
		m.DrainedIDs, u.hasChanges = drainedIDs[max(len(drainedIDs)-clustermap.MaxDrainedIDCount, 0):], true
	}
	for member := range m.NewestMembers() {
		hasLeft := member.State == clustermap.Dead && member.IsDraining &&
			len(m.Target.Nodes) > 0 && m.Target.FindNode(member.ID) == clustermap.NoNode
		if !member.IsDecommissioned && (hasLeft || slices.Contains(m.DrainedIDs, member.ID)) {
			member.IsDraining, member.IsDecommissioned, u.hasChanges = true, true, true
		}
	}
}

// endDrain returns drainedIDs without id.
func (u *update) endDrain(drainedIDs []string, id string) []string {
	if member := u.next.FindNode(id); member != nil && member.IsDecommissioned && member.State != clustermap.Dead {
		own := u.reports.Find(member.Incarnation)
		member.IsDraining, member.IsDecommissioned, u.hasChanges = own != nil && own.IsStopping, false, true
	}
	return slices.DeleteFunc(drainedIDs, func(drainedID string) bool { return drainedID == id })
}

// applyDrainRequest also logs a request that changes nothing, so that no delayed attempt of it can.
func (u *update) applyDrainRequest(drainedIDs []string, request nodereport.DrainRequest) []string {
	m, state := u.next, clustermap.RequestApplied
	if m.ClusterVersion < clusterversion.V6 || m.Requests.GetState(request.ID) != clustermap.RequestNew {
		return drainedIDs
	}
	switch member := m.FindNode(request.Node); {
	case request.IsUndrain:
		drainedIDs = u.endDrain(drainedIDs, request.Node)
	case member == nil || membership.CheckDrain(m, member) != nil:
		state = clustermap.RequestRefused
	default:
		member.IsDraining, member.IsDecommissioned = true, true
		if !slices.Contains(drainedIDs, member.ID) {
			drainedIDs = append(drainedIDs, member.ID)
		}
	}
	m.Requests, u.hasChanges = m.Requests.Add(request.ID, state), true
	return drainedIDs
}
