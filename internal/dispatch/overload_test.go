package dispatch

import "testing"

func TestOverloadKeepsGoodputAndEndsWithTheLoad(t *testing.T) {
	const overloadStepCount = 300
	for _, isFailFast := range []bool{false, true} {
		m := newModel(t)
		var onset, during, recovering, after outcomes
		for step := range overloadStepCount {
			m.submitWrites(3*readsPerStep, newAccounts, isFailFast, []*outcomes{&onset, &during}[min(step/100, 1)])
			m.runSteps(1)
		}
		servedCount := onset.successCount + during.successCount
		if servedCount != overloadStepCount*readsPerStep || (during.refusalCount > 0) != isFailFast {
			t.Errorf("fail fast %t: the overload gave %+v and then %+v", isFailFast, onset, during)
		}
		for step := range 2000 {
			m.submitWrites(readsPerStep/2, newAccounts, isFailFast, []*outcomes{&recovering, &after}[min(step/100, 1)])
			m.runSteps(1)
		}
		finishedCount := onset.successCount + onset.refusalCount + during.successCount + during.refusalCount
		if expected := 3 * overloadStepCount * readsPerStep; finishedCount != expected {
			t.Errorf("fail fast %t: %d calls of the overload finished, expected %d",
				isFailFast, finishedCount, expected)
		}
		// While a backlog drains, a new call waits for one window in the socket.
		maxStepCount := 4
		if isFailFast {
			maxStepCount = 0
		}
		if after.refusalCount > 0 || after.maxStepCount > maxStepCount || m.link.HasCalls() ||
			during.lateRefusalCount > 0 || isFailFast && during.maxStepCount > 25 {
			t.Errorf("fail fast %t: the overload's calls gave %+v, and the later ones %+v", isFailFast, during, after)
		}
	}
}

func TestOverloadRefusesOnlyItsCause(t *testing.T) {
	m := newModel(t)
	var hot, others outcomes
	for range 400 {
		m.submitWrites(3*readsPerStep, hotAccount, true, &hot)
		m.submitWrites(readsPerStep/4, newAccounts, true, &others)
		m.runSteps(1)
	}
	if hot.refusalCount == 0 || others.refusalCount > 0 || others.maxStepCount > 10 {
		t.Errorf("the hot account got %+v, and the others %+v", hot, others)
	}
}

func TestFullMemoryRefusesOnlyItsCause(t *testing.T) {
	m := newModel(t)
	m.config.MaxPendingBytes = 4 << 20
	var hot, others outcomes
	m.submitWrites(5000, hotAccount, false, &hot)
	m.submitWrites(100, newAccounts, false, &others)
	if hot.refusalCount == 0 || others.refusalCount > 0 {
		t.Errorf("the hot account got %+v, and the others %+v", hot, others)
	}
	m.submitWrites(10_000, newAccounts, false, &others)
	if pendingCost := m.link.costs[queued] + m.link.costs[sent]; pendingCost > 2*m.config.MaxPendingBytes {
		t.Errorf("the pending calls cost %d, expected at most twice the limit", pendingCost)
	}
}

func TestBacklogOfSilentNodeCausesNoRefusal(t *testing.T) {
	for _, account := range []uint64{hotAccount, newAccounts} {
		m := newModel(t)
		var results outcomes
		for step := range 1200 {
			m.submitWrites(readsPerStep*8/10, account, true, &results)
			m.runStep(readsPerStep * min(step/200, 1))
		}
		if results.refusalCount > 0 || m.link.HasCalls() {
			t.Errorf("80%% of the node's capacity gave %+v", results)
		}
	}
}

func TestBacklogDrainsWhileOverloadLasts(t *testing.T) {
	m := newModel(t)
	var backlog, draining, later outcomes
	for range 200 {
		m.submitWrites(readsPerStep, newAccounts, true, &backlog)
		m.runStep(0)
	}
	for step := range 2000 {
		m.submitWrites(2*readsPerStep, newAccounts, true, []*outcomes{&draining, &later}[step/1800])
		m.runSteps(1)
	}
	if backlog.successCount != 200*readsPerStep || max(backlog.maxStepCount, draining.maxStepCount) > 250 ||
		later.maxStepCount > 25 {
		t.Errorf("the backlog gave %+v, and the later calls %+v and then %+v", backlog, draining, later)
	}
}

func TestPausesOfOverloadedNodeAdmitNoFurtherBurst(t *testing.T) {
	const cycleStepCount, pauseStepCount = 70, 30
	m := newModel(t)
	var onset, later outcomes
	for step := range 20 * cycleStepCount {
		m.submitWrites(3*readsPerStep, newAccounts, true, []*outcomes{&onset, &later}[min(step/(2*cycleStepCount), 1)])
		if step%cycleStepCount < cycleStepCount-pauseStepCount {
			m.runSteps(1)
		} else {
			m.runStep(0)
		}
	}
	if later.successCount == 0 || later.maxStepCount > 2*pauseStepCount {
		t.Errorf("the calls after the onset gave %+v", later)
	}
}

func TestCallsStayInClientWhileNodeGrantsNoCredit(t *testing.T) {
	m := newModel(t)
	m.creditFactor = 0
	var results outcomes
	m.submitWrites(5000, newAccounts, false, &results)
	m.runSteps(500)
	if m.attemptCount > 1000 {
		t.Errorf("%d calls were sent, expected only those of the first grant", m.attemptCount)
	}
	m.creditFactor = 1
	m.runSteps(25)
	if results.successCount != 5000 {
		t.Errorf("with credit, the calls gave %+v", results)
	}
}

func TestQueueThatRunsEmptyDuringOverloadAdmitsNoFurtherBurst(t *testing.T) {
	m := newModel(t)
	m.creditFactor = 0.99
	var onset, later outcomes
	for cycle := range 10 {
		for range 50 {
			m.submitWrites(3*readsPerStep, newAccounts, true, []*outcomes{&onset, &later}[min(cycle, 1)])
			m.runSteps(1)
		}
		m.runSteps(15)
	}
	if later.successCount < 9*50*readsPerStep || later.maxStepCount > 10 {
		t.Errorf("the calls after the onset gave %+v, expected the node's capacity within 10 steps", later)
	}
}
