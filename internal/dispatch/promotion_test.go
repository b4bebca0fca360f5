package dispatch

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestCanceledReadsStarveNoEqualRead(t *testing.T) {
	const timeout, lifetimeStepCount = 1000 * stepDuration, 5
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return 20, nil }
	submitRead := func() *Call { return m.submitRead(hotAccount, timeout, false, func(*Call) {}) }
	canceled := []*Call{submitRead(), submitRead()}
	retained := submitRead()
	for step := range 100 {
		m.runSteps(1)
		canceled = append(canceled, submitRead())
		if step >= lifetimeStepCount {
			m.Cancel(canceled[step-lifetimeStepCount], context.Canceled)
		}
	}
	if retained.state != finished || retained.Failure != nil {
		t.Errorf("after 100 steps, a read that takes 20 has state %d and failure %v", retained.state, retained.Failure)
	}
}

func TestSharedReadsRecoverFromOutageThatOutlastsTheirCancellations(t *testing.T) {
	const outageStepCount, lifetimeStepCount = 200, 100
	m, successCount := newModel(t), 0
	m.decide = func(uint64) (int, *record.Error) {
		if m.step < outageStepCount {
			return 0, record.Errorf(record.CodeUnavailable, "refused")
		}
		return 5, nil
	}
	var calls []*Call
	for step := range 1000 {
		calls = append(calls, m.submitRead(hotAccount, Never-m.now, false, func(call *Call) {
			if call.Failure == nil {
				successCount++
			}
		}))
		if step >= lifetimeStepCount {
			m.Cancel(calls[step-lifetimeStepCount], context.Canceled)
		}
		m.runSteps(1)
	}
	if successCount < 700 {
		t.Errorf("%d reads succeeded, expected at least 700 of the 800 after the outage", successCount)
	}
}
