package benchmark

import "testing"

func TestSearchReturnsHighestRateThatWasHeld(t *testing.T) {
	for _, test := range []struct{ probeLimit, holdLimit, minExpected float64 }{
		{200_000, 200_000, 200_000 / rateResolution}, {3000, 3000, 3000 / rateResolution},
		{50_000, 40_000, 40_000 / 1.2}, {50, 50, 0}, {50_000, 50, 0},
	} {
		heldRate := 0.0
		rate := findHighestRate(10_000, 100, func(rate float64) bool { return rate <= test.probeLimit },
			func(rate float64) bool {
				if rate <= test.holdLimit {
					heldRate = rate
				}
				return rate <= test.holdLimit
			})
		if rate != heldRate || rate < test.minExpected {
			t.Errorf("%+v: the search returned %.0f, and held %.0f", test, rate, heldRate)
		}
	}
}
