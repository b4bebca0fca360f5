package history

import (
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/wuhollow/qshard/internal/format/record"
)

// searchOrder looks for a legal order by iterative deepening on the number of unknown writes that take effect.
//
// Porcupine tries each operation as early as it can, so it visits every subset of the unknown writes before the
// usual answer, in which almost none has an effect. An order that a limited search finds is legal in the full
// model, and only the unlimited search can reject a history.
func searchOrder(steps []step, timeout time.Duration) porcupine.CheckResult {
	operations, deadline := encodeSteps(steps), time.Now().Add(timeout)
	unknownCount := 0
	for _, s := range steps {
		if s.result.Code == record.CodeOutcomeUnknown {
			unknownCount++
		}
	}
	for limit := 0; ; limit += max(1, limit/2) {
		limited := newLimitedModel(len(steps)-unknownCount, limit)
		remaining := max(time.Until(deadline), time.Nanosecond) // Zero would disable the timeout.
		result := porcupine.CheckOperationsTimeout(limited, operations, remaining)
		if result != porcupine.Illegal || limit >= unknownCount {
			return result
		}
	}
}

// newLimitedModel orders at most unknownLimit unknown writes before the last of definiteCount other steps.
func newLimitedModel(definiteCount, unknownLimit int) porcupine.Model {
	type limitedState struct {
		state
		remainingDefiniteCount, remainingUnknownCount int
	}
	return porcupine.Model{
		Init: func() any { return limitedState{state{}, definiteCount, unknownLimit} },
		Step: func(current, input, _ any) (bool, any) {
			next, s := current.(limitedState), input.(step)
			switch {
			case s.result.Code != record.CodeOutcomeUnknown:
				next.remainingDefiniteCount--
			case next.remainingDefiniteCount > 0:
				next.remainingUnknownCount--
			}
			isLegal := next.remainingUnknownCount >= 0 && next.applyStep(s)
			return isLegal, next
		},
	}
}
