package dispatch

import (
	"slices"
	"testing"
	"time"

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

func TestExcessOfReadsDelaysNoWrite(t *testing.T) {
	m := newModel(t)
	var writes outcomes
	for range 500 {
		for range readsPerStep {
			m.submitRead(100+m.lastSequence, time.Minute, false, func(*Call) {})
		}
		m.submitWrites(readsPerStep*4/10, newAccounts, false, &writes)
		m.runSteps(1)
	}
	if expected := 490 * readsPerStep * 4 / 10; writes.successCount < expected || writes.maxStepCount > 30 {
		t.Errorf("the writes gave %+v, expected %d successes within 30 steps", writes, expected)
	}
}

func TestOverloadRefusesNoShardsOnlyWrite(t *testing.T) {
	m := newModel(t)
	var busy, quiet outcomes
	for step := range 600 {
		for range 3 * readsPerStep {
			m.submitWrites(1, 2*m.lastSequence, true, &busy)
		}
		if step%60 == 0 {
			m.submitWrites(1, 2*m.lastSequence+1, true, &quiet)
		}
		m.runSteps(1)
	}
	if busy.refusalCount < busy.successCount || quiet.successCount != 10 {
		t.Errorf("the busy shard got %+v and the quiet one %+v, expected all its 10 writes", busy, quiet)
	}
}
