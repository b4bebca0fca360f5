package checker

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/testing/checker/computed"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func (a *auditor) auditComputed(ctx context.Context, accounts []*computed.Account) {
	sentCount, appliedCount, readCount, expiryCount := 0, 0, 0, 0
	for _, account := range accounts {
		exported, err := sequential.ExportAccount(ctx, a.cluster, account.Name, time.Time{})
		count := 0
		if err == nil {
			count, err = account.Check(exported, a.losses.describeLoss(account.Shard))
		}
		if err != nil {
			a.AddViolation(verdict.Safety, "adds, appends, atomic reads and expiry: account %s of shard %d: %v",
				account.Name, account.Shard, err)
		}
		sentCount, appliedCount = sentCount+len(account.Batches), appliedCount+count
		readCount, expiryCount = readCount+len(account.Reads), expiryCount+len(account.Expiry.Puts)
	}
	a.AddMeasurement("batches with adds and appends", "%d sent, %d applied", sentCount, appliedCount)
	a.AddMeasurement("atomic and waiting reads; expiring records", "%d; %d", readCount, expiryCount)
}
