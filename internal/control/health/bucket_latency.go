package health

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// ConfirmationTimeout bounds the wait of a status request for a probe of the bucket. It leaves /readyz
	// time to answer within a second.
	ConfirmationTimeout = 650 * time.Millisecond
	// An answer confirms the bucket for confirmationLifetime plus its own latency, which the next probe will
	// need too. That one is due after confirmationInterval.
	confirmationLifetime = 4 * time.Second
	confirmationInterval = 2 * time.Second
	latencyLifetime      = 10 * time.Second
	// observationPeriod is how long a slow bucket is probed after someone has asked about it.
	observationPeriod = 90 * time.Second

	confirmationKey = "probe/health"
)

// isMeasured selects the requests that wait behind no others in this node, and so show the bucket's own latency.
func isMeasured(method method, priority bucket.Priority) bool {
	return method <= methodGet && priority <= bucket.PriorityFlush
}

// latencyGauge is what the measured requests of one method show.
type latencyGauge struct {
	// The last one took latency, and ended at endedAt.
	latency, endedAt            time.Duration
	confirmedUntil, nextProbeAt time.Duration
	// isWaiting says that none has ended since a probe was sent at waitingSince.
	isWaiting    bool
	waitingSince time.Duration
	// The last slow answer counts until slowUntil. peak is the highest recent one, and came at peakAt.
	slowUntil, peak, peakAt time.Duration
	// Each of these says that the last request does not represent the bucket: it failed, or slow answers have
	// returned after a fast one.
	hasFailed, isVarying bool
}

func (g *latencyGauge) recordSlowAnswer(latency, now time.Duration) {
	g.isVarying = now < g.slowUntil && (g.isVarying || g.latency <= slowLatency)
	if latency >= g.peak || now-g.peakAt >= latencyLifetime {
		g.peak, g.peakAt = latency, now
	}
	g.slowUntil = now + latencyLifetime
}

// record ignores a request that a later one has overtaken, since it shows a state that has ended.
func (g *latencyGauge) record(sentAt, now time.Duration, isAnswered bool) {
	if sentAt < g.endedAt-g.latency {
		return
	}
	if isAnswered && now-sentAt > slowLatency {
		g.recordSlowAnswer(now-sentAt, now)
	}
	g.latency, g.endedAt, g.isWaiting, g.hasFailed = now-sentAt, now, false, !isAnswered
	if isAnswered {
		g.confirmedUntil = now + confirmationLifetime + g.latency
		g.nextProbeAt = max(g.nextProbeAt, sentAt+confirmationInterval)
	}
}

// postponeProbe follows a flush. The next one is likely in flight, so a probe would only burden a slow bucket.
func (g *latencyGauge) postponeProbe(now time.Duration) {
	g.nextProbeAt = max(g.nextProbeAt, now+confirmationInterval)
}

// getLatency counts the time that a probe has waited so far, so a slowdown shows before its first answer.
func (g *latencyGauge) getLatency(now time.Duration) (latency time.Duration) {
	if now-g.endedAt <= latencyLifetime {
		latency = g.latency
	}
	if now < g.slowUntil && (g.hasFailed || g.isVarying) {
		latency = max(latency, g.peak)
	}
	if g.isWaiting {
		latency = max(latency, now-g.waitingSince)
	}
	return latency
}

// RenewConfirmation probes the bucket, unless other requests have recently shown that it answers. done runs
// after each probe.
func (m *BucketMonitor) RenewConfirmation(done func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observedUntil = m.now + observationPeriod
	for method := range method(len(m.gauges)) {
		m.maybeConfirm(method, done)
	}
}

// probeSlowMethods renews in advance the confirmations that a status request could not wait for. The
// answer would otherwise depend on the time since the previous request. It needs the mutex.
func (m *BucketMonitor) probeSlowMethods() {
	for method := range method(len(m.gauges)) {
		if m.now < m.observedUntil && m.gauges[method].latency > ConfirmationTimeout/2 {
			m.maybeConfirm(method, nil)
		}
	}
}

func (m *BucketMonitor) maybeConfirm(method method, done func()) {
	if gauge := &m.gauges[method]; m.now >= gauge.nextProbeAt {
		gauge.nextProbeAt = m.now + confirmationInterval
		if !gauge.isWaiting {
			gauge.isWaiting, gauge.waitingSince = true, m.now
		}
		m.startProbe(method, bucket.PriorityMap, confirmationKey, done)
	}
}

// IsConfirmed returns View.IsBucketConfirmed.
func (m *BucketMonitor) IsConfirmed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.executor.Now() < min(m.gauges[methodPut].confirmedUntil, m.gauges[methodGet].confirmedUntil)
}

// GetLatencies returns PutLatency and GetLatency of nodereport.Health.
func (m *BucketMonitor) GetLatencies() (put, get time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.gauges[methodPut].getLatency(m.now), m.gauges[methodGet].getLatency(m.now)
}
