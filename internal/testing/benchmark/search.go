package benchmark

import "math"

// rateResolution is the ratio between two rates that a search no longer tells apart.
const rateResolution = 1.06

// findHighestRate returns the highest rate at which the long step hold passes, or 0 if none from minRate on does.
// The short step probe brackets it first. Each rate that is returned has passed hold.
func findHighestRate(firstRate, minRate float64, probe, hold func(rate float64) bool) float64 {
	passed, failed := 0.0, math.Inf(1)
	for rate := firstRate; failed > passed*rateResolution; {
		if rate < minRate {
			return 0
		}
		isPassed := probe(rate)
		// One stall of the machine can fail a short step.
		if isPassed || probe(rate) {
			passed = rate
		} else {
			failed = rate
		}
		rate = failed / 2
		if passed > 0 {
			rate = min(math.Sqrt(passed*failed), 2*passed)
		}
	}
	for rate, step := passed, rateResolution; rate >= minRate; rate, step = rate/step, step*rateResolution {
		if hold(rate) {
			return rate
		}
	}
	return 0
}
