package dispatch

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestSlowCommitsDoNotLimitHotAccount(t *testing.T) {
	const commitStepCount = 12
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return commitStepCount, nil }
	var results outcomes
	for range 500 {
		m.submitWrites(readsPerStep/2, hotAccount, true, &results)
		m.runSteps(1)
	}
	if results.refusalCount > 0 || results.maxStepCount != commitStepCount {
		t.Errorf("half of the node's capacity gave %+v", results)
	}
}

func TestRetryBudgetGoesToAccountsInTurn(t *testing.T) {
	const otherAccount = 2
	m := newModel(t)
	var attempts []uint64
	m.decide = func(accountHash uint64) (int, *record.Error) {
		attempts = append(attempts, accountHash)
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseBucket, 0, "the bucket is slow")
	}
	m.submitWrites(500, hotAccount, false, new(outcomes))
	m.submitWrites(1, otherAccount, false, new(outcomes))
	m.runSteps(300)
	attempts = nil
	m.runSteps(100)
	if !slices.Contains(attempts, otherAccount) || len(attempts) > 50 {
		t.Errorf("the retries of a second are for the accounts %v, expected both and at most 50", attempts)
	}
}
