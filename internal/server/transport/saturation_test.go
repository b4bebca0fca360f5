package transport

import (
	"testing"
	"time"
)

func TestSaturationHasHysteresis(t *testing.T) {
	var s saturation
	for index, step := range []struct {
		idlePercent int
		expected    bool
	}{{50, false}, {15, false}, {5, true}, {15, true}, {25, false}} {
		end := time.Duration(index+1) * saturationInterval
		s.recordWait(end-saturationInterval*time.Duration(step.idlePercent)/100, end)
		if s.isSaturated != step.expected {
			t.Errorf("after interval %d, isSaturated is %t", index, s.isSaturated)
		}
	}
}
