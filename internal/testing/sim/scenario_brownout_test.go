package sim

import "testing"

func TestScenarioBrownoutKeepsFlushDeadline(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *scenarioSeedCount {
		auxiliary := auxiliaryRun{configure: configureBrownout, run: (*run).runLastingBrownout}
		if err := auxiliary.execute(seed, nil).Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
