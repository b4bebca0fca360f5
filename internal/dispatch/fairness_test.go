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

func TestLightAccountIsRetriedDuringBucketFlood(t *testing.T) {
	const lightAccount, floodingAccountCount, lightCallCount = 10, 3, 4
	m, lightAttemptCount := newModel(t), 0
	m.decide = func(accountHash uint64) (int, *record.Error) {
		if accountHash == lightAccount {
			lightAttemptCount++
			if lightAttemptCount > lightCallCount {
				return 0, nil
			}
		}
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseBucket, 0, "too many reads wait")
	}
	var flood, light outcomes
	for step := range 600 {
		for account := range uint64(floodingAccountCount) {
			m.submitWrites(5, hotAccount+account, true, &flood)
		}
		if step == 300 {
			m.submitWrites(lightCallCount, lightAccount, true, &light)
		}
		m.runSteps(1)
	}
	if light.successCount != lightCallCount || flood.refusalCount < 8900 {
		t.Errorf("the light account got %+v, and the 9,000 calls of the flood %+v", light, flood)
	}
}

// expectReadWithin reads key, and runs the model for duration.
func (m *model) expectReadWithin(key uint64, duration time.Duration) {
	m.t.Helper()
	isAnswered := false
	m.submitRead(key, time.Minute, false, func(call *Call) { isAnswered = call.Failure == nil })
	m.runSteps(int(duration / stepDuration))
	if !isAnswered {
		m.t.Errorf("the read of key %d has no result after %v", key, duration)
	}
}

func TestFailingBucketReadsDelayNoOtherReadOfTheAccount(t *testing.T) {
	// submitRead takes the account from the low 48 bits of a key.
	const warmKey, coldKeyStride = 1, 1 << 48
	m := newModel(t)
	m.decide = func(key uint64) (int, *record.Error) {
		if key == warmKey {
			return 0, nil
		}
		return 0, record.Errorf(record.CodeUnavailable, "a GET has failed")
	}
	for index := range uint64(128) {
		m.submitRead(warmKey+(index+1)*coldKeyStride, time.Minute, false, func(*Call) {})
	}
	m.runSteps(300)
	m.expectReadWithin(warmKey, 2*stepDuration)
}

func TestReadPassesEqualReadsThatTheNodeHolds(t *testing.T) {
	const heldStepCount = 10_000
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return heldStepCount, nil }
	for range time.Second / stepDuration {
		m.submitRead(1, time.Minute, false, func(*Call) {})
		m.runSteps(1)
	}
	if m.attemptCount > 6 {
		t.Errorf("equal reads made %d requests in a second, expected at most 6", m.attemptCount)
	}
	m.decide = nil
	for range 3 {
		m.expectReadWithin(1, 300*time.Millisecond)
	}
}

func TestUniformOverloadRefusesSmallAndLargeCallsAlike(t *testing.T) {
	m := newModel(t)
	var readCount, writeCount int
	countInto := func(count *int) func(*Call) {
		return func(call *Call) {
			if call.Failure == nil && m.step > 200 {
				*count++
			}
		}
	}
	m.valueBytes = 1 << 10
	for range 500 {
		for range 3 * readsPerStep / 2 {
			m.submitRead(100+m.lastSequence, time.Minute, true, countInto(&readCount))
			m.submitWrite(100+m.lastSequence, true, countInto(&writeCount))
		}
		m.runSteps(1)
	}
	if writeCount < readCount*9/10 {
		t.Errorf("%d writes of 1 KiB were served, expected about as many as the %d reads", writeCount, readCount)
	}
}
