package checker

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	overloadPhaseDuration = 4 * time.Second
	// overloadRecoveryDeadline after an overload, its effects must have ended.
	overloadRecoveryDeadline = 3 * time.Second
	// The nodes of an overload share processors. Their capacity is the highest rate within maxAcceptedP99Ms.
	overloadNodesPerProcessor, maxAcceptedP99Ms = 3, 250
)

// latencyRecorder is a bench.Histogram that is safe for concurrent use.
type latencyRecorder struct {
	mutex     sync.Mutex
	histogram *bench.Histogram
}

func newLatencyRecorder() *latencyRecorder { return &latencyRecorder{histogram: bench.NewHistogram()} }

func (r *latencyRecorder) record(latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histogram.Record(latency, err != nil)
}

// checkUnaffected allows twice the normal p99, and the noise of a scheduler's time slice.
func (h *harness) checkUnaffected(name string, measured, normal bench.Latency) {
	const timeSliceMs = 5
	h.AddMeasurement(name, "p99 %.1f ms, against %.1f; %d failed", measured.P99, normal.P99, measured.FailedCount)
	if measured.FailedCount > 0 || measured.P99 > max(2*normal.P99, timeSliceMs) {
		h.AddViolation(verdict.Timing, "%s: %v, expected no failure and twice the p99 of %v", name, measured, normal)
	}
}

// reduceLoad leaves the nodes' capacity to the scenario's own load.
func reduceLoad(c *Config) {
	c.Load.Rate, c.Load.ConsumerCount = min(c.Load.Rate, 100), 0
	c.Load.HistoryRate = min(c.Load.HistoryRate, 100)
	c.Load.Sequential.StepInterval = max(c.Load.Sequential.StepInterval, 2*time.Second)
}

func limitProcessors(c *Config) {
	reduceLoad(c)
	c.prependArguments("--processors=1")
}

// measureCapacity returns the highest rate that the nodes sustain, or 0, and the report of a load at 80% of it.
func (h *harness) measureCapacity() (highestRate float64, normal bench.Report) {
	const rateStep = 1.25
	for rate := 10_000 / (1 + h.config.Load.ReadRatio); h.IsRunning(); rate *= rateStep {
		report, accepted := h.offerLoad(rate, 0, overloadPhaseDuration)
		if countFailures(&report) > 0 || accepted.P99 > maxAcceptedP99Ms {
			break
		}
		highestRate = rate
	}
	if highestRate == 0 {
		h.AddViolation(verdict.Timing, "the nodes do not sustain the lowest rate")
		return 0, normal
	}
	h.AddMeasurement("highest sustained rate", "%.0f writes/s", highestRate)
	h.Sleep(overloadRecoveryDeadline)
	normal, _ = h.offerLoad(0.8*highestRate, 0, overloadPhaseDuration)
	if count := countFailures(&normal); count > 0 {
		h.AddViolation(verdict.Timing, "%d calls failed at 80%% of the highest rate: %v", count, normal.FailureCounts)
	}
	return highestRate, normal
}

// runProcessorOverload finds the highest rate that the nodes sustain on too few processors, and offers three
// times that.
func runProcessorOverload(h *harness) {
	h.WaitUntilSettled()
	defer h.confineNodes(h.config.NodeCount / overloadNodesPerProcessor)()
	highestRate, normal := h.measureCapacity()
	if highestRate == 0 {
		return
	}
	overload, accepted := h.offerLoad(3*highestRate, overloadPhaseDuration/2, overloadPhaseDuration)
	if overload.WritesPerSecond < 0.9*highestRate || accepted.P99 > maxAcceptedP99Ms {
		h.AddViolation(verdict.Timing, "at 3 times %.0f writes/s, %.0f were served with %v; expected 90%% within %d ms",
			highestRate, overload.WritesPerSecond, accepted, maxAcceptedP99Ms)
	}
	h.Sleep(overloadRecoveryDeadline)
	after, _ := h.offerLoad(0.8*highestRate, 0, overloadPhaseDuration)
	h.checkUnaffected("writes after the overload", after.Write, normal.Write)
	h.CheckMemory("overload")
}

// runLastingOverload offers twice the highest rate for so long that checkpoints and merges cannot be postponed.
func runLastingOverload(h *harness) {
	const duration, maxPendingMs, recoveryDeadline = 2 * time.Minute, 5000, 5 * time.Second
	h.WaitUntilSettled()
	defer h.confineNodes(h.config.NodeCount / overloadNodesPerProcessor)()
	highestRate, normal := h.measureCapacity()
	if highestRate == 0 {
		return
	}
	var watcher sync.WaitGroup
	end := time.Now().Add(duration)
	watcher.Go(func() { (&deathTrial{harness: h, name: "overload"}).checkOtherNodesStayUp(end) })
	overload, _ := h.offerLoad(2*highestRate, 0, duration)
	watcher.Wait()
	pendingMs := max(overload.Write.LongestWait, overload.Read.LongestWait)
	h.AddMeasurement("longest pending call", "%.0f ms", pendingMs)
	if overload.WritesPerSecond < 0.8*highestRate || pendingMs > maxPendingMs {
		h.AddViolation(verdict.Timing,
			"at twice %.0f writes/s, %.0f were served and a call was pending for %.0f ms; expected 80%% and %d ms",
			highestRate, overload.WritesPerSecond, pendingMs, maxPendingMs)
	}
	h.SleepUntil(end.Add(recoveryDeadline))
	after, _ := h.offerLoad(0.8*highestRate, 0, overloadPhaseDuration)
	h.checkUnaffected("writes after the overload", after.Write, normal.Write)
	h.CheckMemory("overload")
}

func countFailures(report *bench.Report) int64 {
	return report.Refused + report.Unknown + report.FailedReads
}

// offerLoad runs a fail-fast load on uniform accounts. It also returns the latency of the accepted writes.
func (h *harness) offerLoad(rate float64, warmUp, duration time.Duration) (bench.Report, bench.Latency) {
	recorder, measuredFrom := newLatencyRecorder(), time.Now().Add(warmUp)
	report, err := bench.Run(h.Context, bench.Config{
		Client: h.GetClientOptions(), Rate: rate, Warmup: warmUp, Duration: duration, SkipReadBack: true,
		ValueBytes: h.config.Load.ValueBytes, ReadRatio: h.config.Load.ReadRatio, ListRatio: 0.5,
		OnMismatch: h.traffic.recordMismatch,
		OnWrite: func(outcome bench.WriteOutcome) {
			if outcome.Err == nil && !outcome.IsProbe && outcome.Scheduled.After(measuredFrom) {
				recorder.record(outcome.Completed.Sub(outcome.Scheduled), nil)
			}
		},
	})
	h.AbortOnError("offer load", err)
	accepted := recorder.histogram.Summarize()
	h.AddMeasurement(fmt.Sprintf("%.0f writes/s", rate), "%.0f served; accepted %v; generator p99 %.0f ms; failures %v",
		report.WritesPerSecond, accepted, report.SendDelay.P99, report.FailureCounts)
	return report, accepted
}

// confineNodes gives the nodes processorCount of this process's processors. This process, the bucket and
// loadProcessIDs get the others.
func (h *harness) confineNodes(processorCount int, loadProcessIDs ...int) (restore func()) {
	var allowed, confined unix.CPUSet
	h.AbortOnError("list the processors", unix.SchedGetaffinity(0, &allowed))
	others := allowed
	for cpu := 0; confined.Count() < min(processorCount, max(allowed.Count()/3, 1)); cpu++ {
		if allowed.IsSet(cpu) {
			confined.Set(cpu)
			others.Clear(cpu)
		}
	}
	for _, node := range h.Processes.Nodes {
		h.setAffinity(node.PID, &confined)
	}
	for _, processID := range append(loadProcessIDs, h.Processes.Bucket.PID, os.Getpid()) {
		h.setAffinity(processID, &others)
	}
	h.LogEvent("the nodes share %d processors", confined.Count())
	return func() { h.setAffinity(os.Getpid(), &allowed) }
}

func (h *harness) setAffinity(processID int, processors *unix.CPUSet) {
	h.AbortOnError("move a process to its processors", unix.SchedSetaffinity(processID, processors))
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	h.AbortOnError("list a process's threads", err)
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(threadID, processors) // The thread may have ended.
	}
}
