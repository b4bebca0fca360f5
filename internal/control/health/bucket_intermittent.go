package health

import (
	"math/bits"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// A fault is intermittent once the last 16 requests include this many failures, in this many separate runs.
	minIntermittentFailureCount = 5
	minIntermittentRunCount     = 3
	intermittentProbeDelay      = 100 * time.Millisecond
)

// errorGauge detects a fault that fails only part of one method's measured requests. One success does not
// show the end of such a fault: that takes 16 in a row.
type errorGauge struct {
	// outcomes has a bit for each request, the newest lowest, which is set if it failed.
	outcomes                   uint16
	isIntermittent, isProbing  bool
	firstFailedAt, lastEndedAt time.Duration
	// key and err are those of the last failure.
	key string
	err error
}

func (g *errorGauge) countRuns() int { return bits.OnesCount16(g.outcomes &^ (g.outcomes << 1)) }

func (g *errorGauge) recordAnswer(now time.Duration) {
	g.outcomes, g.lastEndedAt = g.outcomes<<1, now
	g.isIntermittent = g.isIntermittent && g.outcomes != 0
}

func (g *errorGauge) recordFailure(now time.Duration, key string, err error) {
	if g.outcomes == 0 {
		g.firstFailedAt = now
	}
	g.outcomes, g.lastEndedAt, g.key, g.err = g.outcomes<<1|1, now, key, err
	g.isIntermittent = g.isIntermittent || now-g.firstFailedAt >= minFailureDuration &&
		bits.OnesCount16(g.outcomes) >= minIntermittentFailureCount && g.countRuns() >= minIntermittentRunCount
}

// probeIntermittentMethods gives an idle node enough requests to check failures that recur. After a failure,
// Tick repeats that request instead. It needs the mutex.
func (m *BucketMonitor) probeIntermittentMethods() {
	for method := range method(len(m.errorGauges)) {
		g := &m.errorGauges[method]
		isDue := !g.isProbing && g.outcomes&1 == 0 && m.now-g.lastEndedAt >= intermittentProbeDelay
		if isDue && (g.isIntermittent || g.countRuns() > 1) {
			g.isProbing = true
			m.startProbe(method, bucket.PriorityMap, reachabilityProbeKey, func() { g.isProbing = false })
		}
	}
}
