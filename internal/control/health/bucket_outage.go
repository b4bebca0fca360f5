package health

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

const (
	// A bucket that takes over maxWorkingLatency makes nodes refuse writes.
	maxWorkingLatency = logstream.MaxUnflushedAge
	// outageEndSpread covers the times at which nodes notice the end of an outage that they share. A request
	// that hangs ends only with its timeout.
	outageEndSpread = 9 * time.Second
)

// outageGauge tracks the periods in which no request of one method succeeds.
type outageGauge struct {
	// While isFailing, none has succeeded since startedAt.
	isFailing             bool
	startedAt, answeredAt time.Duration
	// recentUntil is outageEndSpread after the last such period or slow request, unless that was brief.
	recentUntil time.Duration
}

// recordOutcome needs the mutex.
func (m *BucketMonitor) recordOutcome(method method, priority bucket.Priority, sentAt time.Duration, isAnswered bool) {
	g := &m.outages[method]
	if !isAnswered {
		if !g.isFailing {
			g.isFailing, g.startedAt = true, max(sentAt, g.answeredAt)
		}
		return
	}
	if g.getDuration(m.now) > maxWorkingLatency || isMeasured(method, priority) && m.now-sentAt > maxWorkingLatency {
		g.recentUntil = m.now + outageEndSpread
	}
	g.isFailing, g.answeredAt = false, m.now
}

func (g *outageGauge) getDuration(now time.Duration) time.Duration {
	if g.isFailing {
		return now - g.startedAt
	}
	return 0
}

// probeFailingMethods keeps the failures of one key or prefix from counting as an outage. It needs the mutex.
func (m *BucketMonitor) probeFailingMethods() {
	for method := range method(len(m.outages)) {
		if m.outages[method].getDuration(m.now) >= minFailureDuration {
			m.maybeProbeReachability(method, nil)
		}
	}
}

// GetOutageDuration returns for how long all of this node's PUTs, or all of its GETs, have failed.
func (m *BucketMonitor) GetOutageDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(m.outages[methodPut].getDuration(m.now), m.outages[methodGet].getDuration(m.now))
}

// IsWorking reports whether the bucket is known to work for this node, so that another node's lasting fault is
// that node's own. It needs calls of RefreshReachability.
func (m *BucketMonitor) IsWorking() bool {
	putLatency, getLatency := m.GetLatencies()
	if !m.IsReachable() || max(putLatency, getLatency) > maxWorkingLatency {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.now >= max(m.outages[methodPut].recentUntil, m.outages[methodGet].recentUntil)
}
