package replica

import (
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errOperationsNeedUpgrade = record.Errorf(record.CodeInvalidArgument,
	"add, append, check, expiry, if_exists and if_account_exists need cluster version 5: run qshard finalize-upgrade")

// maybeRefuseNewerWrite holds the refusal like a read's result. It is final, and a later owner may have applied the
// write after a finalization that this process has missed.
func (o *owner) maybeRefuseNewerWrite(call Call, write *record.Write) (isRefused bool) {
	failure := o.host.checkOperationVersion(write)
	if failure != nil {
		o.waiters.Push(waiter{
			Call: call, round: o.requestConfirmation(), createdAt: o.getNow(), failure: failure, needsUpgrade: true,
		})
	}
	return failure != nil
}

// maybeWithdrawRefusal makes a held refusal transient after the finalization, since a retry may have been applied.
func (r *responder) maybeWithdrawRefusal(w *waiter) {
	if w.needsUpgrade && r.current.ClusterVersion >= clusterversion.V5 {
		w.failure = record.Errorf(record.CodeUnavailable, "the upgrade was finalized while the write waited")
	}
}

// checkOperationVersion refuses a write whose entry or request row a node of cluster version 4 could not read.
func (h *Host) checkOperationVersion(write *record.Write) *record.Error {
	switch {
	case h.current.ClusterVersion >= clusterversion.V5:
	case write.DeleteAccount && write.OperationCount > 0:
		// The operation is a backfill's marker. The backfill then sends the deletion without it.
		return record.Errorf(record.CodeInvalidArgument,
			"an account deletion must have no operations until the upgrade is finalized")
	case write.NeedsResolution():
		return errOperationsNeedUpgrade
	case write.OperationCount > record.MaxV4OperationCount:
		return record.Errorf(record.CodeTooLarge,
			"the write has %d operations, the limit is %d until qshard finalize-upgrade raises it to %d",
			write.OperationCount, record.MaxV4OperationCount, record.MaxOperationCount)
	}
	return nil
}
