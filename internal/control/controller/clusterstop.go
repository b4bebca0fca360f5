package controller

import "github.com/wuhollow/qshard/internal/format/clusterversion"

// updateStop records the first stop that a report names. A process that proves its predecessor's death reports that
// one's stop too, so no map has the death without the stop.
func (u *update) updateStop() {
	for _, report := range u.reports {
		if report.StopFor != "" && u.next.StoppedFor == "" && u.next.ClusterVersion >= clusterversion.V5 {
			u.next.StoppedFor, u.hasChanges = report.StopFor, true
		}
	}
}
