package controller

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

// FenceUpdates asks for a newer map even if nothing changes, so that every update of the current one ends.
func (c *Controller) FenceUpdates() { c.fenceVersion, c.isDue = c.current.Version+1, true }

// MayDeclareDead reports whether a declaration of member that has been sent may still take effect.
// Only the acting controller can rule that out, and a rival's update only after FenceUpdates.
func (c *Controller) MayDeclareDead(member clustermap.Incarnation) bool {
	return !c.IsActing() || c.current.Version < max(c.fenceVersion, c.deathVersion) ||
		slices.ContainsFunc(c.reports, func(report nodereport.Received) bool {
			return slices.Contains(report.DeclareDead, member)
		})
}

func (c *Controller) recordDeaths(u *update) {
	for member := range u.reasons {
		if u.next.GetState(member) == clustermap.Dead {
			c.deathVersion = u.next.Version
		}
	}
}
