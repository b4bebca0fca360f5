package nodereport

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// ListOlderProcesses returns the processes that do not support the newest cluster version and may be
// running: members of m that are not dead, and those that ask to join.
func (s Set) ListOlderProcesses(m *clustermap.Map) []clustermap.Identity {
	var running []clustermap.Identity
	for index := range m.Members {
		if member := &m.Members[index]; member.State != clustermap.Dead {
			running = append(running, member.Identity)
		}
	}
	for _, report := range s {
		if report.Join != nil && m.FindMember(report.Sender) == nil {
			running = append(running, *report.Join)
		}
	}
	return slices.DeleteFunc(running, func(process clustermap.Identity) bool {
		return process.GetSupportedVersion() >= clusterversion.Newest
	})
}
