package controller

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// finalizationLifetime keeps a request that could not be applied from taking effect after its caller has left.
const finalizationLifetime = 2 * time.Second

// RequestFinalization asks for an update of the map that raises the cluster version to the newest.
func (c *Controller) RequestFinalization() {
	c.finalizeUntil, c.isDue = c.executor.Now()+finalizationLifetime, true
}

// maybeFinalize checks the members of the very map that it changes, so an older process joins either
// before that map, which prevents it, or never.
func (c *Controller) maybeFinalize(u *update) {
	isRequested := c.executor.Now() < c.finalizeUntil && u.next.ClusterVersion < clusterversion.Newest
	if isRequested && len(u.reports.ListOlderProcesses(u.next)) == 0 {
		u.next.ClusterVersion, u.hasChanges = clusterversion.Newest, true
	}
}
