package replica

import (
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// checkDeletionMarker refuses a deletion with a backfill's marker as a node of cluster version 4 does, since such a
// node could not store it. The backfill then sends it without.
func (h *Host) checkDeletionMarker(write *record.Write) error {
	if write.DeleteAccount && write.OperationCount > 0 && h.current.ClusterVersion < clusterversion.V5 {
		return record.Errorf(record.CodeInvalidArgument,
			"an account deletion must have no operations until the upgrade is finalized")
	}
	return nil
}
