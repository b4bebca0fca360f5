package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// settingsChange is an operator's request. It applies only to the revision that its sender has read, so a delayed
// repetition cannot undo a later change.
type settingsChange struct {
	// id is zero for a request without one.
	id        record.RequestID
	changes   settings.Assignments
	revision  uint64
	expiresAt time.Duration
}

// Reconfigure replaces the fields of the Config that follow the cluster's settings.
func (c *Controller) Reconfigure(values settings.Values, trimInterval time.Duration) {
	c.config.IsInSync, c.config.DeclareDeadAfter = values.CommitPolicy == settings.InSync, values.DeclareDeadAfter
	c.config.TrimInterval = trimInterval
}

// RequestSettingsChange asks for an update of the map that applies changes to the given revision of its settings.
func (c *Controller) RequestSettingsChange(id record.RequestID, changes settings.Assignments, revision uint64) {
	c.settingsChange, c.isDue = settingsChange{id, changes, revision, c.executor.Now() + requestLifetime}, true
}

// updateSettings records the settings of a cluster that has none, or applies a requested change.
func (c *Controller) updateSettings(u *update) {
	if u.next.ClusterVersion < clusterversion.V5 || !u.next.Settings.IsSet() && !u.hasMemberReport() {
		return
	}
	next, memberFlags := u.next.Settings, c.listMemberFlags(u)
	if !next.IsSet() {
		if u.isRetentionUnknown(c.current.Map) {
			memberFlags = append(memberFlags,
				settings.Assignments{settings.HistoryRetentionName: settings.UnknownRetention.String()})
		}
		next, u.hasChanges = settings.NewRecord(memberFlags...), true
	}
	// A member that had started before the first record, or was silent then, can have any flags.
	for _, flags := range memberFlags {
		if next.CheckFlags(flags) != nil {
			next, u.hasChanges = next.Accept(flags), true
		}
	}
	if change := c.settingsChange; c.executor.Now() < change.expiresAt && change.revision == next.Revision {
		// The node has found the ID new in the map of this revision, and only a change of the settings could log it.
		next, u.hasChanges = next.Change(change.changes), true
		if change.id != (record.RequestID{}) && u.next.Requests.GetState(change.id) == clustermap.RequestNew {
			u.next.Requests = u.next.Requests.Add(change.id, clustermap.RequestApplied)
		}
	}
	if gap := u.mergeSourceGaps(next.HistoryGap); gap != next.HistoryGap {
		next, u.hasChanges = next.Change(settings.Assignments{settings.HistoryGapName: gap.String()}), true
	}
	u.next.Settings, u.next.IsInSync = next, next.CommitPolicy == settings.InSync
}

// mergeSourceGaps returns gap, extended by that of a standby's source.
func (u *update) mergeSourceGaps(gap settings.HistoryGap) settings.HistoryGap {
	for _, report := range u.reports {
		if report.Standby != nil && u.next.ClusterVersion >= clusterversion.V6 {
			gap = gap.Extend(report.Standby.HistoryGap)
		}
	}
	return gap
}

// hasMemberReport is false while only processes run that stop before they have joined. The first settings would then
// be the defaults, which override the flags of all nodes, and refuse their next start.
func (u *update) hasMemberReport() bool {
	return slices.ContainsFunc(u.reports, func(report nodereport.Received) bool {
		return u.next.FindMember(report.Sender) != nil
	})
}

// isRetentionUnknown reports whether the cluster has history from before its settings, and only nodes that are absent
// can say how long it was meant to be kept.
func (u *update) isRetentionUnknown(base *clustermap.Map) bool {
	if slices.ContainsFunc(u.reports, func(report nodereport.Received) bool {
		return report.SettingFlags[settings.HistoryRetentionName] != "" && u.next.FindMember(report.Sender) != nil
	}) {
		return false
	}
	for member := range u.next.NewestMembers() {
		isAbsent := !member.IsDecommissioned && u.reports.Find(member.Incarnation) == nil
		if isAbsent && base.ClusterVersion < clusterversion.V5 {
			return true
		}
	}
	return base.IsRestored
}

func (c *Controller) listMemberFlags(u *update) (memberFlags []settings.Assignments) {
	for _, report := range u.reports {
		flags := report.SettingFlags
		if c.current.ClusterVersion < clusterversion.V5 {
			// The node has been serving with the default of each flag that it lacks.
			flags = settings.GetDefaults().Apply(flags).Format()
		}
		if len(flags) > 0 && u.next.FindMember(report.Sender) != nil {
			memberFlags = append(memberFlags, flags)
		}
	}
	return memberFlags
}
