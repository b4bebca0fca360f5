package checker

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	minStallDuration   = 250 * time.Millisecond
)

// stallLog holds the periods in which this process or the stand-in did not run. No node affects it.
// It is safe for concurrent use. A nil log is empty.
type stallLog struct {
	mutex         sync.Mutex
	stalls        []stall
	lastProbeTime time.Time
}

type stall struct{ start, end time.Time }

// appendCurrent adds the stall that ends with a probe at now, if there is one. It requires the mutex.
func (l *stallLog) appendCurrent(stalls []stall, now time.Time) []stall {
	if now.Sub(l.lastProbeTime) < minStallDuration {
		return stalls
	}
	return append(stalls, stall{l.lastProbeTime, now})
}

func (l *stallLog) recordProbe(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stalls, l.lastProbeTime = l.appendCurrent(l.stalls, now), now
}

// measureRunningTime returns the time from start to end outside all stalls, including one that no probe has ended yet.
func (l *stallLog) measureRunningTime(start, end time.Time) time.Duration {
	total := end.Sub(start)
	if l == nil {
		return total
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	running := total
	for _, s := range l.appendCurrent(slices.Clip(l.stalls), end) {
		running -= max(min(s.end.Sub(start), total)-max(s.start.Sub(start), 0), 0)
	}
	return running
}

// startStallProbes returns a function that stops them and reports the stalled time.
func (h *harness) startStallProbes() (stop func()) {
	start, url := time.Now(), h.Processes.Bucket.URL+"/_admin/config"
	prober := &http.Client{Timeout: testcluster.RecoveryTimeout}
	stalls := &stallLog{lastProbeTime: start}
	h.outageExempt.stalls, h.flushExempt.stalls = stalls, stalls
	stopProbes := testcluster.StartPeriodic(stallProbeInterval, func() {
		// A failure ends the stall too, so that a dead stand-in excuses nothing.
		if response, err := prober.Head(url); err == nil {
			response.Body.Close()
		}
		stalls.recordProbe(time.Now())
	})
	return func() {
		stopProbes()
		end := time.Now()
		h.AddFigure("discounted stalls", "%v",
			verdict.RoundDuration(end.Sub(start)-stalls.measureRunningTime(start, end)))
	}
}
