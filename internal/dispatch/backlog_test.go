package dispatch

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// The load equals the node's capacity, so only refusals of new calls can drain the backlog.
func TestBacklogOfFailoverDrainsOnSaturatedNode(t *testing.T) {
	const outage = 6 * time.Second
	m := newModel(t)
	var hot, others outcomes
	offerLoad := func(duration time.Duration) {
		for range duration / stepDuration {
			m.submitWrites(readsPerStep/20, hotAccount, true, &hot)
			m.submitWrites(readsPerStep-readsPerStep/20, newAccounts, true, &others)
			m.runSteps(1)
		}
	}
	m.decide = func(uint64) (int, *record.Error) {
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0, "recovering")
	}
	offerLoad(outage)
	m.decide = nil
	offerLoad(2 * outage)
	for m.link.HasCalls() {
		m.runSteps(1)
	}
	if longest := time.Duration(max(hot.maxStepCount, others.maxStepCount)) * stepDuration; longest > 15*time.Second {
		t.Errorf("a call waited %v; the hot account got %+v, and the others %+v", longest, hot, others)
	}
}

func TestBacklogOfRecoveringShardIsBoundedOnlyOnOverloadedNode(t *testing.T) {
	for creditFactor, expected := range map[float64]bool{1: false, 0.9: true} {
		m := newModel(t)
		m.creditFactor = creditFactor
		m.decide = func(uint64) (int, *record.Error) {
			return 0, record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0, "recovering")
		}
		var periods [2]outcomes
		for index := range periods {
			for range maxBacklogAge / stepDuration {
				m.submitWrites(10, newAccounts, true, &periods[index])
				m.runSteps(1)
			}
		}
		if periods[0] != (outcomes{}) || (periods[1] != outcomes{}) != expected {
			t.Errorf("credit factor %v gave %+v, expected later refusals: %v", creditFactor, periods, expected)
		}
	}
}

func TestBusyAccountSendsItsOverdueCallsInOneTurn(t *testing.T) {
	m := newModel(t)
	var hot, others outcomes
	m.submitWrites(30_000, newAccounts, true, &others)
	m.submitWrites(1000, hotAccount, true, &hot)
	m.submitWrites(30_000, newAccounts, true, &others)
	for m.link.HasCalls() {
		m.runStep(readsPerStep / 4)
	}
	if hot.successCount != 1000 || hot.maxStepCount > others.maxStepCount*2/3 {
		t.Errorf("the hot account got %+v and the others %+v, expected the order of submission", hot, others)
	}
}

func TestFirstSuccessOfShardReleasesItsBacklog(t *testing.T) {
	const callCount, roundTripStepCount = 1000, 40
	m := newModel(t)
	refusal := record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0, "recovering")
	m.decide = func(uint64) (int, *record.Error) { return roundTripStepCount, refusal }
	var results outcomes
	m.submitWrites(callCount, newAccounts, true, &results)
	m.runSteps(300)
	refusal = nil
	m.runSteps(3 * roundTripStepCount)
	if results.successCount != callCount {
		t.Errorf("three round trips after the recovery, the calls gave %+v", results)
	}
}

func TestSilentNodeGetsNoBacklogAfterOverload(t *testing.T) {
	m := newModel(t)
	var overload, silence, after outcomes
	for range 200 {
		m.submitWrites(2*readsPerStep, newAccounts, true, &overload)
		m.runSteps(1)
	}
	for range 280 {
		m.submitWrites(2*readsPerStep, newAccounts, true, &silence)
		m.runStep(0)
	}
	if cost := m.link.getWaitingCost(); cost > 2<<20 {
		t.Errorf("the waiting calls cost %d, expected about 1 MiB", cost)
	}
	for step := range 300 {
		m.submitWrites(readsPerStep/2, newAccounts, true, []*outcomes{&silence, &after}[min(step/50, 1)])
		m.runSteps(1)
	}
	if after.refusalCount > 0 {
		t.Errorf("half of the node's capacity then gave %+v", after)
	}
}

// A saturated node answers once in each iteration of its loop, and is silent in between.
func TestNodeWithSlowIterationsGetsBoundedBacklog(t *testing.T) {
	const iterationStepCount, callsPerStep = int(3 * burstDuration / stepDuration), 40
	m := newModel(t)
	m.creditFactor = 0.9
	var results outcomes
	for step := 0; step < 50*iterationStepCount || m.link.HasCalls(); step++ {
		if step < 50*iterationStepCount {
			m.submitWrites(callsPerStep, newAccounts, true, &results)
		}
		if step%iterationStepCount == 0 {
			m.runStep(iterationStepCount * callsPerStep / 3)
			continue
		}
		m.step++
		m.SetTime(time.Duration(m.step) * stepDuration)
	}
	longest := time.Duration(results.maxStepCount) * stepDuration
	if longest > 5*time.Second {
		t.Errorf("three times the node's capacity gave %+v, so a call waited %v", results, longest)
	}
}
