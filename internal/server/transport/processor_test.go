package transport

import (
	"sync/atomic"
	"testing"
)

// Each task launches the next one, so a single lost wake-up would end a chain.
func TestLauncherRunsEveryTaskBeforeCloseReturns(t *testing.T) {
	const chainLength = 500
	for _, chainCount := range []int64{1, 8} {
		l, err := startLauncher()
		if err != nil {
			t.Fatal(err)
		}
		var runCount atomic.Int64
		var launchChain func(length int)
		launchChain = func(length int) {
			l.launch(func() {
				runCount.Add(1)
				if length > 1 {
					launchChain(length - 1)
				}
			})
		}
		for range chainCount {
			launchChain(chainLength)
		}
		l.close()
		if runCount.Load() != chainCount*chainLength {
			t.Errorf("%d tasks ran, expected %d", runCount.Load(), chainCount*chainLength)
		}
	}
}
