package core

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// finalizeUpgrade succeeds once the map and a copy of it have the newest cluster version, and the client repeats it
// until then. Only the controller can apply it, because a report of version 2 has no field to relay it.
func (c *Core) finalizeUpgrade() *record.Error {
	if c.current.ClusterVersion >= clusterversion.Newest {
		if !c.guard.ConfirmClusterVersion() {
			return record.Errorf(record.CodeOutcomeUnknown,
				"the cluster map has the new cluster version, but its copy under %s is not stored yet",
				clustermap.NumberedKeyPrefix)
		}
		return nil
	}
	var older []string
	for _, process := range c.controller.ListReports().ListOlderProcesses(c.current.Map) {
		older = append(older, process.ID+" at "+process.Address)
	}
	switch {
	case len(older) > 0:
		return status.NewFinalizationRefusal(older)
	case !c.controller.IsActing():
		return record.Errorf(record.CodeUnavailable, "only the controller can finalize an upgrade")
	}
	c.controller.RequestFinalization()
	return record.Errorf(record.CodeOutcomeUnknown, "the cluster map does not have the new cluster version yet")
}

// GetClusterVersion returns that of the newest map that this process has adopted. Any goroutine may call it.
func (c *Core) GetClusterVersion() clusterversion.Version { return c.engine.GetClusterVersion() }
