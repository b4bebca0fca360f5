package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/health"
)

// GetStatus does not wait for the probes that it starts, so this test waits as a status request does.
func TestSparselyPolledClusterIsReady(t *testing.T) {
	settings := NewSettings(24)
	// Every probe is answered within the timeout, but not always a tick before it.
	settings.BucketLatency = health.ConfirmationTimeout - 20*time.Millisecond
	c := startCluster(t, settings)
	c.RunFor(stepTimeout)
	collector := c.byIncarnation[c.processes[0].Core.GetMap().Controller]
	const requestCount = 100
	readyCount := 0
	for index := range requestCount {
		// The delay puts requests at every offset from the nodes' ticks.
		collector.post(time.Duration(index)*time.Millisecond, func() {
			collector.Core.AwaitConfirmation(health.ConfirmationTimeout, func() {
				if collector.Core.GetSnapshot().View.GetCluster().Ready {
					readyCount++
				}
			})
		})
		c.RunFor(6500 * time.Millisecond)
	}
	if readyCount != requestCount {
		t.Fatalf("%d of %d status requests found the cluster ready", readyCount, requestCount)
	}
}
