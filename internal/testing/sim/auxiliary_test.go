package sim

import "testing"

func TestSeedsSelectEveryAuxiliaryRun(t *testing.T) {
	if len(auxiliaryRuns) > auxiliaryPeriod {
		t.Errorf("there are %d auxiliary runs, but seeds select only the first %d", len(auxiliaryRuns), auxiliaryPeriod)
	}
}
