package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// The owner is alone on the second of two feeds. Every other placement would put a commit on one feed.
	capacityNodeCount, capacityFeedCount, ownerIndex = 3, 2, 2
	// capacityClientCount keeps the event loop of one client from being the limit.
	capacityClientCount = 8
	capacityCacheBytes  = 16 << 30
	minRequestRate      = 100
	// fillWriteRate fills the memtables, and is within the capacity of one core.
	fillWriteRate   = 20_000
	maxFillDuration = 3 * time.Minute
)

// Capacity finds the highest rate of the aged load that one node holds with a p99 under 20 ms and no failure.
//
// One machine cannot generate the load of several large nodes. So one node owns every shard and has its own CPUs.
// Its two followers share as many, and the generator and the stand-in have the rest. The owner thus does no work as a
// follower, which the CPU time of a request includes.
type Capacity struct {
	Cluster testcluster.Options `kong:"embed,group=Cluster,set='memory_limit=1GiB',set='shards=68'"`
	Data    dataset.Source      `embed:"" group:"Aged data"`
	Load    aged.Options        `embed:"" group:"Load"`

	Cores     int           `default:"8" help:"CPUs of the measured node."`
	FirstRate float64       `default:"10000" help:"Requests a second of the first probe."`
	Rate      []float64     `help:"Hold each of these rates instead of searching."`
	Probe     time.Duration `default:"4s" help:"Length of a step of the search."`
	Hold      time.Duration `default:"60s" help:"Time for which a rate must be held."`
	Kill      bool          `help:"Then kill the node at that rate, and measure for the time of --hold."`
}

// Measure builds the data set unless it exists.
func (m *Capacity) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	cpus, err := listCPUs()
	if err != nil {
		return verdict.Result{}, err
	}
	if m.Cores < 1 || 2*m.Cores >= len(cpus) {
		return verdict.Result{}, fmt.Errorf("--cores is %d, expected at least 1 and under half of the %d CPUs",
			m.Cores, len(cpus))
	}
	o := &m.Cluster
	o.NodeCount, o.RackCount, o.FeedCount = capacityNodeCount, capacityNodeCount, capacityFeedCount
	o.NodeArguments = slices.Insert(o.NodeArguments, 0, fmt.Sprint("--processors=", m.Cores))
	// The load writes more than a small data set has.
	o.CacheLimit = cmp.Or(o.CacheLimit, capacityCacheBytes)
	m.Load.ClientCount = cmp.Or(m.Load.ClientCount, capacityClientCount)
	setup := testcluster.Setup{Name: "capacity", Output: output, Data: &m.Data, DataNodeCount: 1}
	return testcluster.Run(ctx, o, setup, func(c *testcluster.Cluster) error {
		load, err := newLocalLoad(c, aged.Config{
			Options: m.Load, Shape: m.Data.GetShape(1, o.ShardCount), Rate: fillWriteRate, Summaries: output,
			OnMismatch: newMismatchHandler(c.Reporter),
		})
		if err != nil {
			return err
		}
		defer load.Close()
		defer runtime.KeepAlive(make([]byte, 4*ballastBytes))
		if err := m.pinProcesses(c, cpus); err != nil {
			return err
		}
		r := &capacityRun{Cluster: c, options: m, load: load, output: output}
		r.warmUp()
		r.measure()
		return nil
	})
}

func (m *Capacity) pinProcesses(c *testcluster.Cluster, cpus []int) error {
	ownerCPUs, followerCPUs, otherCPUs := cpus[:m.Cores], cpus[m.Cores:2*m.Cores], cpus[2*m.Cores:]
	runtime.GOMAXPROCS(len(otherCPUs))
	err := errors.Join(pinProcess(os.Getpid(), otherCPUs), pinProcess(c.Processes.Bucket.PID, otherCPUs))
	for index, node := range c.Processes.Nodes {
		nodeCPUs := followerCPUs
		if index == ownerIndex {
			nodeCPUs = ownerCPUs
		}
		err = errors.Join(err, pinProcess(node.PID, nodeCPUs))
	}
	return err
}

type capacityRun struct {
	*testcluster.Cluster
	options *Capacity
	load    *aged.Load
	output  io.Writer
	// lastMiss is the last step that missed the target, and so the one that limits the result.
	lastMiss *aged.PhaseResult
}

// warmUp waits for warm caches, and then writes until the owner checkpoints and merges, as one that has run for long.
func (r *capacityRun) warmUp() {
	r.WaitUntil("wait until the caches are full", func(ctx context.Context) error {
		cluster, err := r.Client.GetStatus(ctx)
		if err == nil && slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool {
			return node.IsCacheFilling || node.CacheBytes == 0
		}) {
			return errors.New("a cache is still filling")
		}
		return err
	})
	_, err := r.load.RunWrites(r.Context, fillWriteRate, func() {
		for start := time.Now(); r.IsRunning() && r.countJobs().merges == 0; r.Sleep(time.Second) {
			if time.Since(start) > maxFillDuration {
				r.LogEvent("the owner has not merged within %v", maxFillDuration)
				return
			}
		}
	})
	r.AbortOnError("fill the memtables", err)
}

type jobCounts struct{ checkpoints, merges float64 }

func (r *capacityRun) countJobs() jobCounts {
	counters := r.GetCounters(ownerIndex)
	return jobCounts{counters["qshard_checkpoints_total"], counters["qshard_compactions_total"]}
}

// runStep returns nil after an abort.
func (r *capacityRun) runStep(rate float64, duration time.Duration) *aged.PhaseResult {
	if !r.IsRunning() {
		return nil
	}
	// A step ends early once 2% of its calls are slow, since no later ones could then restore its p99.
	maxSlowCount, end := r.load.CountSlowCalls()+int64(rate*duration.Seconds()/50), time.Now().Add(duration)
	result, err := r.load.RunStep(r.Context, rate, func() {
		for r.IsRunning() && time.Now().Before(end) && r.load.CountSlowCalls() <= maxSlowCount {
			r.Sleep(testcluster.PollInterval)
		}
	})
	r.AbortOnError("send load", err)
	if !r.IsRunning() {
		return nil
	}
	r.LogEvent("%v", result)
	if !result.MeetsTarget() {
		r.lastMiss = result
		// The node's backlog must not count against the next step.
		r.Sleep(time.Second)
	}
	return result
}

func (r *capacityRun) probeRate(rate float64) bool {
	result := r.runStep(rate, r.options.Probe)
	return result != nil && result.MeetsTarget()
}

func (r *capacityRun) holdRate(rate float64) bool {
	before := r.countJobs()
	result := r.runStep(rate, r.options.Hold)
	if result == nil {
		return false
	}
	after, ownedCount := r.countJobs(), len(r.GetShards().SelectOwnedBy(r.GetNodeIDs([]int{ownerIndex})))
	if ownedCount < r.Options.ShardCount {
		r.AddViolation(verdict.Timing, "the measured node owns only %d of %d shards", ownedCount, r.Options.ShardCount)
	}
	if result.MeetsTarget() {
		result.PrintSummary(r.output)
		r.AddFigure("held", "%v; %.0f checkpoints and %.0f merges",
			result, after.checkpoints-before.checkpoints, after.merges-before.merges)
	}
	return result.MeetsTarget()
}

func (r *capacityRun) measure() {
	rate := 0.0
	for _, rate = range r.options.Rate {
		if !r.holdRate(rate) {
			r.AddViolation(verdict.Timing, "%.0f requests/s were not held", rate)
		}
	}
	if len(r.options.Rate) == 0 {
		rate = findHighestRate(r.options.FirstRate, minRequestRate, r.probeRate, r.holdRate)
		r.AddFigure("capacity", "%.0f requests/s", rate)
		if rate == 0 {
			r.AddViolation(verdict.Timing, "not even %d requests/s were held", minRequestRate)
		} else if r.lastMiss.IsGeneratorLimited() {
			r.AddViolation(verdict.Timing, "the generator may be the limit: %v", r.lastMiss)
		}
	}
	if r.options.Kill && rate > 0 {
		r.measureKill(rate)
	}
}

func (r *capacityRun) measureKill(rate float64) {
	result, err := r.load.RunStep(r.Context, rate, func() {
		r.SignalNodes(syscall.SIGKILL, ownerIndex)
		r.Sleep(r.options.Hold)
	})
	r.AbortOnError("send load", err)
	if r.IsRunning() {
		result.PrintSummary(r.output)
		r.AddFigure("through a kill", "%v", result)
	}
}
