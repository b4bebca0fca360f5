package checker

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// checkRefusals finds the answers that a fault rules out, even if no write was lost as a result.
func (a *auditor) checkRefusals(recording *Recording) {
	for _, f := range a.faults {
		if f.IsBucketDown {
			a.checkLastAcknowledgement(f, recording.Sequential.Accounts)
		}
		if len(f.IsolatedNodes) > 0 {
			a.checkIsolatedNodes(f, recording.Accounts)
		}
	}
}

// checkLastAcknowledgement uses only first attempts, because a repetition may return an earlier result.
func (a *auditor) checkLastAcknowledgement(outage fault, accounts []*sequential.Account) {
	var latest time.Duration
	for _, account := range accounts {
		for _, step := range account.Steps {
			if attempt := step.Attempts[0]; attempt.Code == record.CodeOK && attempt.Return.Before(outage.End) {
				latest = max(latest, attempt.Return.Sub(outage.Start))
			}
		}
	}
	a.AddMeasurement("last acknowledgement in "+outage.Name, "%v", verdict.RoundDuration(latest))
	if latest > guarantee.FlushDeadline {
		a.AddViolation(verdict.Timing, "refusals: a write was acknowledged %v after the start of %s, the limit is %v",
			verdict.RoundDuration(latest), outage.Name, guarantee.FlushDeadline)
	}
}

func (a *auditor) checkIsolatedNodes(f fault, accounts []*history.Account) {
	isIsolated := map[string]bool{}
	for _, node := range f.IsolatedNodes {
		isIsolated[workload.NameDirectRoute(node)] = true
	}
	definiteCodes := []record.Code{record.CodeOK, record.CodeNotFound, record.CodeConditionFailed}
	counts := map[record.Code]int{}
	for _, account := range accounts {
		for _, operation := range account.Operations {
			for _, attempt := range operation.Attempts {
				if !isIsolated[attempt.Route] || attempt.Call.Before(f.Start) || attempt.Return.After(f.End) {
					continue
				}
				counts[attempt.Code]++
				if slices.Contains(definiteCodes, attempt.Code) {
					a.AddViolation(verdict.Safety, "refusals: in %s, a node without peers answered for account %s: %v",
						f.Name, account.Name, attempt)
				}
			}
		}
	}
	a.AddMeasurement("replies of the isolated nodes in "+f.Name, "%v", counts)
}
