package health

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

const (
	// StatusProbeTimeout bounds the wait of a status request for a probe of the bucket. It leaves /readyz
	// time to answer within a second.
	StatusProbeTimeout = 650 * time.Millisecond
	// An answer shows the bucket as reachable for reachabilityLifetime plus its own latency, which the next probe will
	// need too. That one is due after reachabilityProbeInterval.
	reachabilityLifetime      = 4 * time.Second
	reachabilityProbeInterval = 2 * time.Second
	latencyLifetime           = 10 * time.Second
	// peakLifetime spans enough probes to include the tail of a latency that varies.
	peakLifetime = time.Minute
	// observationPeriod is how long a slow bucket is probed after someone has asked about it.
	observationPeriod = 90 * time.Second

	reachabilityProbeKey = "probe/health"
)

// isMeasured selects the requests that wait behind no others in this node, and so show the bucket's own latency.
func isMeasured(method method, priority bucket.Priority) bool {
	return method <= methodGet && priority <= bucket.PriorityFlush
}

// latencyGauge is what the measured requests of one method show.
type latencyGauge struct {
	// The last one took latency, and ended at endedAt.
	latency, endedAt            time.Duration
	reachableUntil, nextProbeAt time.Duration
	// isWaiting says that none has ended since a probe was sent at waitingSince.
	isWaiting    bool
	waitingSince time.Duration
	// The last slow answer counts until slowUntil. peaks has the highest since then in the current and the previous
	// peakLifetime, the first of which began at peakAt.
	slowUntil, peakAt time.Duration
	peaks             [2]time.Duration
	// Each of these says that the last request does not represent the bucket: it failed, or the latency has risen
	// across a threshold of checkLatency while a slow answer counted.
	hasFailed, isVarying bool
}

func (g *latencyGauge) getPeak() time.Duration { return max(g.peaks[0], g.peaks[1]) }

func (g *latencyGauge) recordSlowAnswer(latency, now time.Duration) {
	for _, threshold := range [...]time.Duration{slowLatency, logstream.PlannedDeadline} {
		g.isVarying = g.isVarying || g.latency <= threshold && latency > threshold
	}
	if now >= g.slowUntil {
		g.peaks, g.peakAt, g.isVarying = [2]time.Duration{}, now, false
	}
	g.raisePeak(latency, now)
	g.slowUntil = now + latencyLifetime
}

func (g *latencyGauge) raisePeak(latency, now time.Duration) {
	if now-g.peakAt >= peakLifetime {
		g.peaks, g.peakAt = [2]time.Duration{0, g.peaks[0]}, now
	}
	g.peaks[0] = max(g.peaks[0], latency)
}

// record counts a request that a later one has overtaken only for the peak, since it may show a state that has ended.
func (g *latencyGauge) record(sentAt, now time.Duration, isAnswered bool) {
	if sentAt < g.endedAt-g.latency {
		if isAnswered {
			g.raisePeak(now-sentAt, now)
		}
		return
	}
	if isAnswered && now-sentAt > slowLatency {
		g.recordSlowAnswer(now-sentAt, now)
	}
	g.latency, g.endedAt, g.isWaiting, g.hasFailed = now-sentAt, now, false, !isAnswered
	if isAnswered {
		g.reachableUntil = now + reachabilityLifetime + g.getLatency(now)
		g.nextProbeAt = max(g.nextProbeAt, sentAt+reachabilityProbeInterval)
	}
}

// postponeProbe follows a flush. The next one is likely in flight, so a probe would only burden a slow bucket.
func (g *latencyGauge) postponeProbe(now time.Duration) {
	g.nextProbeAt = max(g.nextProbeAt, now+reachabilityProbeInterval)
}

// getLatency counts the time that a probe has waited so far, so a slowdown shows before its first answer.
func (g *latencyGauge) getLatency(now time.Duration) (latency time.Duration) {
	if now-g.endedAt <= latencyLifetime {
		latency = g.latency
	}
	if now < g.slowUntil && (g.hasFailed || g.isVarying) {
		latency = max(latency, g.getPeak())
	}
	if g.isWaiting {
		latency = max(latency, now-g.waitingSince)
	}
	return latency
}

// RefreshReachability probes the bucket, unless other requests have recently shown that it answers. done runs
// after each probe.
func (m *BucketMonitor) RefreshReachability(done func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observedUntil = m.now + observationPeriod
	for method := range method(len(m.gauges)) {
		m.maybeProbeReachability(method, done)
	}
}

// probeSlowMethods sends in advance the probes that a status request could not wait for. The
// answer would otherwise depend on the time since the previous request. It needs the mutex.
func (m *BucketMonitor) probeSlowMethods() {
	for method := range method(len(m.gauges)) {
		if m.now < m.observedUntil && m.gauges[method].latency > StatusProbeTimeout/2 {
			m.maybeProbeReachability(method, nil)
		}
	}
}

func (m *BucketMonitor) maybeProbeReachability(method method, done func()) {
	if gauge := &m.gauges[method]; m.now >= gauge.nextProbeAt {
		gauge.nextProbeAt = m.now + reachabilityProbeInterval
		if !gauge.isWaiting {
			gauge.isWaiting, gauge.waitingSince = true, m.now
		}
		m.startProbe(method, bucket.PriorityMap, reachabilityProbeKey, done)
	}
}

// IsReachable returns View.IsBucketReachable.
func (m *BucketMonitor) IsReachable() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.executor.Now() < min(m.gauges[methodPut].reachableUntil, m.gauges[methodGet].reachableUntil)
}

// GetLatencies returns PutLatency and GetLatency of nodereport.Health.
func (m *BucketMonitor) GetLatencies() (put, get time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.gauges[methodPut].getLatency(m.now), m.gauges[methodGet].getLatency(m.now)
}
