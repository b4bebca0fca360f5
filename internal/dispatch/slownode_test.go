package dispatch

import (
	"testing"
	"time"
)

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
