package aged

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
)

// Beyond either bound, the generator's own queues may explain a missed latency target.
const (
	maxSendDelay            = latencyTarget / 4
	maxGeneratorUtilization = 0.8
)

// PhaseResult has the figures of one phase.
type PhaseResult struct {
	recorder  *recorder
	bucket    bucketUsage
	nodes     *bench.ClusterUsage
	partCount int
	// duration is that of the sending.
	duration, generatorCPUTime time.Duration
}

// RunStep sends requestRate requests a second, and second pages on top, until run returns.
func (l *Load) RunStep(ctx context.Context, requestRate float64, run func()) (*PhaseResult, error) {
	t := traffic{mix: l.getMix(), isUniform: l.config.Uniform, callers: l.callers}
	t.rate = requestRate / t.kinds.sumWeights()
	return l.runTraffic(ctx, fmt.Sprintf("%.0f requests/s", requestRate), t, run)
}

// CountSlowCalls returns the number of calls that have missed the latency target.
func (l *Load) CountSlowCalls() int64 { return l.slowCount.Load() }

// RunWrites sends only the writes of the mix, and never over HTTP, until run returns.
func (l *Load) RunWrites(ctx context.Context, writeRate float64, run func()) (*PhaseResult, error) {
	t := traffic{mixes[l.config.Mix](0), writeRate, l.config.Uniform, []caller{l.client}}
	return l.runTraffic(ctx, "writes", t, run)
}

func (p *PhaseResult) getP99Ms(group string) float64 {
	return p.recorder.total.getGroup(group).getPercentileMs(99)
}

// MeetsTarget reports whether no call failed, and both the reads and the writes had a p99 under 20 ms.
func (p *PhaseResult) MeetsTarget() bool {
	return p.recorder.total.countCalls() > 0 && p.recorder.total.countFailures() == 0 &&
		max(p.getP99Ms(groupReads), p.getP99Ms(groupWrites)) < float64(latencyTarget.Milliseconds())
}

// IsGeneratorLimited reports whether this process may have caused the latencies.
func (p *PhaseResult) IsGeneratorLimited() bool {
	return p.getP99Ms(groupSendDelays) > float64(maxSendDelay.Milliseconds()) ||
		p.getGeneratorUtilization() > maxGeneratorUtilization
}

func (p *PhaseResult) getGeneratorUtilization() float64 {
	return p.generatorCPUTime.Seconds() / p.duration.Seconds() / float64(runtime.GOMAXPROCS(0))
}

// getRequestCPUMicroseconds is for all nodes together.
func (p *PhaseResult) getRequestCPUMicroseconds() float64 {
	if p.nodes == nil {
		return 0
	}
	total := &p.recorder.total
	return p.nodes.CPUMicrosecondsPerWrite * float64(total.getGroup(groupWrites).Count) / float64(total.countCalls())
}

// String returns one line.
func (p *PhaseResult) String() string {
	total := &p.recorder.total
	return fmt.Sprintf("%s for %.0f s: write p99 %.1f ms, read p99 %.1f ms, longest write %.0f ms, %d failed; "+
		"p99 in the owner %.1f ms, for followers %.1f ms; "+
		"nodes' CPU %.1f µs a request; generator %.0f%% busy, send p99 %.1f ms",
		p.recorder.phaseName, p.duration.Seconds(), p.getP99Ms(groupWrites), p.getP99Ms(groupReads),
		total.getGroup(groupWrites).getPercentileMs(100), total.countFailures(),
		p.getP99Ms(groupQueueWaits), p.getP99Ms(groupReplicationWaits), p.getRequestCPUMicroseconds(),
		100*p.getGeneratorUtilization(), p.getP99Ms(groupSendDelays))
}

// PrintSummary prints the latencies of each kind of call, and the costs.
func (p *PhaseResult) PrintSummary(w io.Writer) {
	p.recorder.printSummary(w)
	if p.nodes != nil {
		printLine(w, "  nodes' CPU: %.0f µs for a write and its reads", p.nodes.CPUMicrosecondsPerWrite)
	}
	// This assumes that each part has as many reads.
	p.bucket.printSummary(w, p.recorder.total.getGroup(groupReads).Count*int64(p.partCount))
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
