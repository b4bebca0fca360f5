package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// requestLifetime keeps a request that could not be applied from taking effect after its caller has left.
const requestLifetime = 2 * time.Second

// RequestFinalization asks for an update of the map that raises the cluster version to the newest.
func (c *Controller) RequestFinalization() {
	c.finalizeUntil, c.isDue = c.executor.Now()+requestLifetime, true
}

// maybeFinalize checks the members of the very map that it changes, so an older process joins either
// before that map, which prevents it, or never. It waits for a report of each that is up, and of at least one, since
// their flags become the cluster's settings.
func (c *Controller) maybeFinalize(u *update) {
	isRequested := c.executor.Now() < c.finalizeUntil && u.next.ClusterVersion < clusterversion.Newest
	isUnreported := func(member clustermap.Member) bool {
		return member.State == clustermap.Up && u.reports.Find(member.Incarnation) == nil
	}
	if isRequested && len(u.reports.ListOlderProcesses(u.next)) == 0 && u.hasMemberReport() &&
		!slices.ContainsFunc(u.next.Members, isUnreported) {
		u.next.ClusterVersion, u.hasChanges = clusterversion.Newest, true
	}
}
