package controller

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// updateIdentities keeps out of a map of version 4 what it cannot store, and adds that at the finalization. Otherwise
// the first restart of each member would prove no death, and its shards would wait for its lease.
func (u *update) updateIdentities(base *clustermap.Map) {
	if base.ClusterVersion >= clusterversion.V5 {
		return
	}
	for index := range u.next.Members {
		member, complete := &u.next.Members[index], &clustermap.Identity{}
		report := u.reports.Find(member.Incarnation)
		if u.next.ClusterVersion >= clusterversion.V5 && report != nil && report.Identity != nil {
			complete = report.Identity
		}
		member.KernelID, member.Capacity = complete.KernelID, complete.Capacity
	}
}
