package checker

import (
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	minStallDuration   = 250 * time.Millisecond
)

// stallLog holds the periods in which this process or the stand-in did not run, less the time for
// which the cluster's own processes occupied the CPUs. It is safe for concurrent use. A nil log is empty.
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

// recordProbe takes the CPU time that the cluster has used since the last probe, divided by the number of CPUs.
func (l *stallLog) recordProbe(now time.Time, busyTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastProbeTime = l.lastProbeTime.Add(busyTime)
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

// cpuMeter has the last CPU time of each process, by its ID.
type cpuMeter map[int]time.Duration

// measureBusyTime returns the CPU time that the processes have used since the last call, divided by the number of CPUs.
func (m cpuMeter) measureBusyTime(pids []int) (busyTime time.Duration) {
	for _, pid := range pids {
		// This is the clock ID of clock_getcpuclockid(3). The call fails once the process has ended.
		var value unix.Timespec
		if unix.ClockGettime(int32(^pid<<3|2), &value) != nil {
			continue
		}
		total := time.Duration(value.Nano())
		busyTime, m[pid] = busyTime+max(total-m[pid], 0), total
	}
	return busyTime / time.Duration(runtime.NumCPU())
}

// startStallProbes returns a function that stops them and reports the stalled time.
func (h *harness) startStallProbes() (stop func()) {
	start, url := time.Now(), h.Processes.Bucket.URL+"/_admin/config"
	prober := &http.Client{Timeout: testcluster.RecoveryTimeout}
	stalls, meter := &stallLog{lastProbeTime: start}, cpuMeter{}
	h.outageExempt.stalls, h.flushExempt.stalls = stalls, stalls
	stopProbes := testcluster.StartPeriodic(stallProbeInterval, func() {
		// A failure ends the stall too, so that a dead stand-in excuses nothing.
		if response, err := prober.Head(url); err == nil {
			response.Body.Close()
		}
		stalls.recordProbe(time.Now(), meter.measureBusyTime(h.Processes.ListPIDs()))
	})
	return func() {
		stopProbes()
		end := time.Now()
		h.AddMeasurement("discounted stalls", "%v",
			verdict.RoundDuration(end.Sub(start)-stalls.measureRunningTime(start, end)))
	}
}
