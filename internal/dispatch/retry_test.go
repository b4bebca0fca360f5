package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestCallsThatWaitForBucketOrShardDelayNoOthers(t *testing.T) {
	const ordinaryAccount = 2
	for _, cause := range []record.Cause{record.CauseBucket, record.CauseShard} {
		m, ordinaryAttemptCount := newModel(t), 0
		m.decide = func(accountHash uint64) (int, *record.Error) {
			switch {
			case accountHash == ordinaryAccount:
				ordinaryAttemptCount++
				if ordinaryAttemptCount%10 == 0 {
					return 0, record.Errorf(record.CodeNotOwner, "refused")
				}
				return 0, nil
			case accountHash%4 == 0:
				return 500, nil
			default:
				return 0, record.NewRefusal(record.CodeUnavailable, cause, 500*time.Millisecond, "refused")
			}
		}
		const stepCount, floodPerStep = 1600, 20
		var flood, ordinary outcomes
		for range stepCount {
			m.submitWrites(floodPerStep, newAccounts, false, &flood)
			m.submitWrites(1, ordinaryAccount, false, &ordinary)
			m.runSteps(1)
		}
		retryCount := m.attemptCount - ordinaryAttemptCount - stepCount*floodPerStep
		if ordinary.successCount < stepCount-1 || ordinary.maxStepCount > 1 || retryCount > stepCount*floodPerStep/20 ||
			flood.refusalCount+flood.lateRefusalCount > 0 {
			t.Errorf("cause %d: ordinary calls got %+v, and the flood %+v with %d retries",
				cause, ordinary, flood, retryCount)
		}
	}
}

func TestRetriesResumeSoonAfterAnOutage(t *testing.T) {
	const callCount = 5000
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return 0, record.Errorf(record.CodeUnavailable, "refused") }
	var results outcomes
	m.submitWrites(callCount, newAccounts, true, &results)
	m.runSteps(1000)
	if m.attemptCount > callCount+600 {
		t.Errorf("%d calls made %d attempts in 10 s", callCount, m.attemptCount)
	}
	m.decide = nil
	m.runSteps(callCount/readsPerStep + 50)
	if results.successCount != callCount {
		t.Errorf("after the outage the calls gave %+v", results)
	}
}

func TestRefusedAccountCostsNodeNothingUntilRetryAfter(t *testing.T) {
	m := newModel(t)
	m.decide = func(accountHash uint64) (int, *record.Error) {
		if accountHash != hotAccount {
			return 0, nil
		}
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseAccount, 10*stepDuration, "refused")
	}
	var onset, hot, others outcomes
	for range maxBacklogAge / stepDuration {
		m.submitWrites(1, hotAccount, true, &onset)
		m.runSteps(1)
	}
	if onset != (outcomes{}) {
		t.Errorf("the first refused calls gave %+v, expected them to wait", onset)
	}
	m.link.failCalls(errBacklogged, nil)
	m.attemptCount = 0
	for range 100 {
		m.submitWrites(1, hotAccount, true, &hot)
		m.submitWrites(1, newAccounts, true, &others)
		m.runSteps(1)
	}
	if hot.refusalCount != 100 || others.successCount != 100 || m.attemptCount != 110 {
		t.Errorf("in %d attempts the hot account got %+v, and the others %+v", m.attemptCount, hot, others)
	}
}

func TestErrorBetweenAttempts(t *testing.T) {
	for _, test := range []struct {
		attempts []record.Code
		expected record.Code
	}{
		{[]record.Code{record.CodeNotOwner}, record.CodeUnavailable},
		{[]record.Code{record.CodeUnavailable, record.CodeBufferFull}, record.CodeBufferFull},
		{[]record.Code{record.CodeBufferFull, record.CodeUnavailable}, record.CodeUnavailable},
		{
			[]record.Code{record.CodeOutcomeUnknown, record.CodeNotOwner, record.CodeBufferFull},
			record.CodeOutcomeUnknown,
		},
	} {
		m := newModel(t)
		m.decide = func(uint64) (int, *record.Error) {
			return 0, record.Errorf(test.attempts[m.attemptCount-1], "refused")
		}
		call := m.submitWrite(hotAccount, false, func(*Call) {})
		for m.attemptCount < len(test.attempts) {
			m.runSteps(1)
		}
		m.Cancel(call, context.Canceled)
		m.runSteps(100)
		if call.Failure.Code != test.expected || !errors.Is(call.Cause, context.Canceled) {
			t.Errorf("after %v the error is %v (%v), expected %v",
				test.attempts, call.Failure, call.Cause, test.expected)
		}
	}
}

func TestRequestIDIsRenewedOnlyIfOldAndUnused(t *testing.T) {
	const renewalStepCount = int(requestIDRenewalAge / stepDuration)
	m, code := newModel(t), record.CodeUnavailable
	m.decide = func(uint64) (int, *record.Error) { return 0, record.Errorf(code, "refused") }
	firstID := m.newRequestID()
	m.submitWrite(hotAccount, false, func(*Call) {})
	m.runSteps(renewalStepCount / 2)
	if m.lastRequestID != firstID {
		t.Error("a fresh ID was renewed")
	}
	m.runSteps(renewalStepCount)
	secondID := m.lastRequestID
	if secondID == firstID {
		t.Error("an old ID was not renewed")
	}
	code = record.CodeOutcomeUnknown
	m.runSteps(2 * renewalStepCount)
	if m.lastRequestID != secondID {
		t.Error("the ID was renewed after an ambiguous attempt")
	}
}

func TestUnusedRequestIDMovesToTheHorizonOfAPromotedStandby(t *testing.T) {
	for _, firstCode := range []record.Code{record.CodeUnavailable, record.CodeOutcomeUnknown} {
		m := newModel(t)
		horizonMs, attemptCount := m.newRequestID().TimeMs()+50_000, 0
		m.decide = func(uint64) (int, *record.Error) {
			if attemptCount++; attemptCount == 1 {
				return 0, record.Errorf(firstCode, "refused")
			} else if timeMs := m.lastRequestID.TimeMs(); timeMs < horizonMs {
				return 0, record.NewHorizonError(timeMs, horizonMs)
			}
			return 0, nil
		}
		result := record.Errorf(record.CodeUnavailable, "the call has not ended")
		m.submitWrite(hotAccount, false, func(call *Call) { result = call.Failure })
		m.runSteps(int(time.Second / stepDuration))
		if firstCode == record.CodeUnavailable && (result != nil || m.lastRequestID.TimeMs() != horizonMs) ||
			firstCode == record.CodeOutcomeUnknown && (result == nil || result.Code != firstCode || attemptCount != 2) {
			t.Errorf("after %v, %d attempts gave %v with the ID %x", firstCode, attemptCount, result, m.lastRequestID)
		}
	}
}

func TestAccountRecoversFromRefusalsThatOutlastItsDeadlines(t *testing.T) {
	const callsPerStep, timeout = 20, 5 * time.Second
	for _, roundTripStepCount := range []int{3, 15} {
		m, successCount := newModel(t), 0
		refusal := record.NewRefusal(record.CodeUnavailable, record.CauseAccount, 10*stepDuration, "refused")
		m.decide = func(uint64) (int, *record.Error) { return roundTripStepCount, refusal }
		countSuccess := func(call *Call) {
			if call.Failure == nil && m.now-call.submittedAt < maxBackoff {
				successCount++
			}
		}
		runLoad := func(duration time.Duration) {
			for range duration / stepDuration {
				for range callsPerStep {
					m.submitWriteUntil(m.now+timeout, hotAccount, false, countSuccess)
				}
				m.runSteps(1)
			}
		}
		runLoad(2 * timeout)
		refusal = nil
		runLoad(3 * time.Second)
		successCount = 0
		runLoad(time.Second)
		if expected := callsPerStep * int(time.Second/stepDuration); successCount < expected {
			t.Errorf("with a round trip of %d steps, %d calls a second succeed promptly, expected %d",
				roundTripStepCount, successCount, expected)
		}
	}
}

// The first refused calls of an overload wait for the retry budget, which further refusals never refill.
func TestFailFastCallWaitsBoundedTimeForOverloadedNode(t *testing.T) {
	const overloadDuration = 30 * time.Second
	for _, cause := range []record.Cause{record.CauseNode, record.CauseAccount} {
		m, longestWait := newModel(t), time.Duration(0)
		m.decide = func(uint64) (int, *record.Error) {
			if m.attemptCount%4 == 0 {
				return 1, nil
			}
			return 1, record.NewRefusal(record.CodeUnavailable, cause, 5*stepDuration, "refused")
		}
		recordWait := func(call *Call) {
			if call.Failure != nil && call.Failure.Code != record.CodeBufferFull {
				t.Fatalf("a call failed with %v, expected buffer_full", call.Failure)
			}
			longestWait = max(longestWait, m.now-call.submittedAt)
		}
		for m.now < overloadDuration || m.link.HasCalls() {
			for index := 0; index < 20 && m.now < overloadDuration; index++ {
				m.submitWrite(100+m.lastSequence, true, recordWait)
			}
			m.runSteps(1)
		}
		if limit := 2*maxBacklogAge + maxBackoff; longestWait > limit {
			t.Errorf("with cause %d a call waited %v, expected at most %v", cause, longestWait, limit)
		}
	}
}

// A seed selects the node's rate, its share of refusals, and a burst that precedes the first routes.
// Each refusal has a random cause and delay.
func TestEveryFailFastCallEndsWithin5SecondsOfOverload(t *testing.T) {
	const overloadDuration, callsPerStep = 10 * time.Second, 100
	for seed := range uint64(6) {
		m, random, longestWait := newUnroutedModel(t), rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		causes, refusalPercent := []record.Cause{record.CauseNode, record.CauseAccount}, int(seed%3)*45
		m.decide = func(uint64) (int, *record.Error) {
			if random.IntN(100) >= refusalPercent {
				return 1, nil
			}
			return random.IntN(100), record.NewRefusal(record.CodeUnavailable, causes[random.IntN(2)], 0, "refused")
		}
		recordWait := func(call *Call) { longestWait = max(longestWait, m.now-call.submittedAt) }
		m.creditFactor = 0.5
		for range seed / 3 * 2000 {
			m.submitWrite(100+random.Uint64N(300), true, recordWait)
		}
		readCount := 5 + random.IntN(callsPerStep/2)
		for m.now < overloadDuration {
			for range callsPerStep {
				m.submitWrite(100+random.Uint64N(300), true, recordWait)
			}
			m.runStep(readCount)
		}
		for m.link.HasCalls() {
			m.runSteps(1)
		}
		if longestWait > 5*time.Second {
			t.Errorf("with seed %d a call waited %v, expected at most 5s", seed, longestWait)
		}
	}
}

func TestAmbiguousCallOutlastsOverload(t *testing.T) {
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) {
		if m.attemptCount == 1 {
			return 0, record.Errorf(record.CodeOutcomeUnknown, "moved")
		}
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseNode, 0, "refused")
	}
	var results outcomes
	m.submitWrites(1, hotAccount, true, &results)
	m.runSteps(1000)
	m.decide = nil
	m.runSteps(100)
	if results.successCount != 1 {
		t.Errorf("the call gave %+v, expected a success", results)
	}
}
