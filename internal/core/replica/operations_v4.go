package replica

import (
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errOperationsNeedUpgrade = record.Errorf(record.CodeInvalidArgument,
	"add, append, check, expiry, if_exists and if_account_exists need cluster version 5: run qshard finalize-upgrade")

// checkOperationVersion refuses a write whose entry or request row a node of cluster version 4 could not read.
func (h *Host) checkOperationVersion(write *record.Write) *record.Error {
	switch {
	case h.current.ClusterVersion >= clusterversion.V5:
	case write.NeedsResolution():
		return errOperationsNeedUpgrade
	case write.OperationCount > record.MaxV4OperationCount:
		return record.Errorf(record.CodeTooLarge,
			"the write has %d operations, the limit is %d until qshard finalize-upgrade raises it to %d",
			write.OperationCount, record.MaxV4OperationCount, record.MaxOperationCount)
	}
	return nil
}
