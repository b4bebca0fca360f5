package checker

import (
	"context"

	"github.com/wuhollow/qshard/internal/testing/checker/consumergroup"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func (a *auditor) auditGroup(ctx context.Context, group *consumergroup.Recording) {
	uncommitted, err := group.ReadUncommitted(ctx, a.cluster)
	if err != nil {
		a.AddViolation(verdict.Safety, "consumer group: reading from its cursors failed: %v", err)
		return
	}
	stateLoss := a.losses.describeLoss(group.Shard)
	counts, err := group.Check(uncommitted, consumergroup.Losses{
		IsWriteLost: a.losses.permitsLoss,
		MayLoseLease: func(page *consumergroup.Page) bool {
			return stateLoss.PrecedesRecovery(history.Attempt{Call: page.PollCall, Return: page.PollReturn})
		},
	})
	if err != nil {
		a.AddViolation(verdict.Safety, "consumer group: %v", err)
		return
	}
	a.AddMeasurement("consumer group", "%d pages committed, %d abandoned, %d stale commits refused; %d writes left",
		counts.CommittedPages, counts.AbandonedPages, counts.StaleCommits, len(uncommitted))
}
