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

// neighbourRate is a node's share of the requests at the spike.
const neighbourRate = 9000

// PhaseResult has the measurements of one phase.
type PhaseResult struct {
	recorder  *recorder
	bucket    bucketUsage
	nodes     *bench.ClusterUsage
	partCount int
	// duration is that of the sending.
	duration, generatorCPUTime time.Duration
}

// Step is the amount of load of RunStep. Second pages come on top.
type Step struct {
	// Rate is in requests a second.
	Rate float64
	// PendingCount, unless 0, replaces Rate with a closed loop, which has that many requests pending.
	PendingCount int
}

func (s Step) String() string {
	if s.PendingCount > 0 {
		return fmt.Sprintf("%d pending requests", s.PendingCount)
	}
	return fmt.Sprintf("%.0f requests/s", s.Rate)
}

// RunStep sends the mix until run returns. With Config.HotClientCount the step is of one account's page instead, and
// the mix goes on beside it at neighbourRate.
func (l *Load) RunStep(ctx context.Context, step Step, run func()) (*PhaseResult, error) {
	newTraffic := func(m mix, step Step, callers []Caller) traffic {
		return traffic{m, step.Rate / m.kinds.sumWeights(), step.PendingCount, l.config.Uniform, callers}
	}
	if len(l.hotCallers) == 0 {
		return l.runTraffic(ctx, step.String(), run, newTraffic(l.getMix(), step, l.callers))
	}
	return l.runTraffic(ctx, step.String(), run,
		newTraffic(mix{kinds: distribution[requestKind]{{kindHotPage, 1}}}, step, l.hotCallers),
		newTraffic(l.getMix(), Step{Rate: neighbourRate}, l.callers))
}

// CountSlowCalls returns the number of calls that have missed the latency target.
func (l *Load) CountSlowCalls() int64 { return l.slowCount.Load() }

// RunWrites sends only the writes of the mix, and never over HTTP, until run returns.
func (l *Load) RunWrites(ctx context.Context, writeRate float64, run func()) (*PhaseResult, error) {
	t := traffic{mixes[l.config.Mix](0), writeRate, 0, l.config.Uniform, []Caller{l.client}}
	return l.runTraffic(ctx, "writes", run, t)
}

func (p *PhaseResult) getP99Ms(group string) float64 {
	return p.recorder.total.getGroup(group).getPercentileMs(99)
}

// MeetsTarget reports whether no call failed, and reads, writes and the ordinary accounts had a p99 under 20 ms.
func (p *PhaseResult) MeetsTarget() bool {
	return p.recorder.total.countCalls() > 0 && p.recorder.total.countFailures() == 0 &&
		max(p.getP99Ms(groupReads), p.getP99Ms(groupWrites), p.getP99Ms(groupOrdinary)) <
			float64(latencyTarget.Milliseconds())
}

// IsGeneratorLimited reports whether this process may have caused the latencies.
func (p *PhaseResult) IsGeneratorLimited() bool {
	return p.getP99Ms(groupSendDelays) > float64(maxSendDelay.Milliseconds()) ||
		p.getGeneratorUtilization() > maxGeneratorUtilization
}

func (p *PhaseResult) getGeneratorUtilization() float64 {
	return p.generatorCPUTime.Seconds() / p.duration.Seconds() / float64(runtime.GOMAXPROCS(0))
}

// CountRequests includes the second pages.
func (p *PhaseResult) CountRequests() int64 { return p.recorder.total.countCalls() }

// CountFailures returns the number of calls that were refused or timed out.
func (p *PhaseResult) CountFailures() int64 { return p.recorder.total.countFailures() }

// getRate leaves out the second pages, like Step.Rate.
func (p *PhaseResult) getRate() float64 {
	return float64(p.CountRequests()-p.recorder.total.getGroup(string(kindNextPage)).Count) / p.duration.Seconds()
}

// String returns one line.
func (p *PhaseResult) String() string {
	return fmt.Sprintf("%s for %.0f s: %.0f sent/s, write p99 %.1f ms, read p99 %.1f ms, "+
		"ordinary accounts' p99 %.1f ms, longest write %.0f ms, %d failed; "+
		"p99 in the owner %.1f ms, for followers %.1f ms; generator %.0f%% busy, send p99 %.1f ms",
		p.recorder.phaseName, p.duration.Seconds(), p.getRate(), p.getP99Ms(groupWrites), p.getP99Ms(groupReads),
		p.getP99Ms(groupOrdinary), p.recorder.total.getGroup(groupWrites).getPercentileMs(100), p.CountFailures(),
		p.getP99Ms(groupQueueWaits), p.getP99Ms(groupReplicationWaits),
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
