package controller

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// updateIdentities keeps out of a map of version 4 what it cannot store. It adds that at the finalization, or at the
// first report of a member that was down then. Otherwise the member would have the typical weight, and its first
// restart would prove no death, so that its shards would wait for its lease.
func (u *update) updateIdentities() {
	for index := range u.next.Members {
		member := &u.next.Members[index]
		if u.next.ClusterVersion < clusterversion.V5 {
			member.KernelID, member.Capacity = "", clustermap.Capacity{}
		} else if report := u.reports.Find(member.Incarnation); report != nil && report.Identity != nil {
			previous := member.Identity
			member.KernelID, member.Capacity = report.Identity.KernelID, report.Identity.Capacity
			u.hasChanges = u.hasChanges || member.Identity != previous
		}
	}
}
