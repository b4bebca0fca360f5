package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/heapregion"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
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
	fillWriteRate                      = 20_000
	maxFillDuration                    = 3 * time.Minute
	warmUpPendingCount, warmUpDuration = 256, 3 * time.Second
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

	Cores      int           `default:"8" help:"CPUs of the measured node."`
	FirstRate  float64       `default:"40000" help:"Requests a second of the first probe."`
	Rate       []float64     `help:"Hold each of these rates instead of searching."`
	Pending    []int         `placeholder:"N" help:"Instead of searching, saturate the node with N pending requests."`
	HotClients uint          `placeholder:"N" help:"The rate is of one account's page, from N clients, beside a light mix."`
	Probe      time.Duration `default:"4s" help:"Length of a step of the search."`
	Hold       time.Duration `default:"60s" help:"Time for which a rate must be held."`
	Kill       bool          `help:"Then kill the node at that rate, and measure for the time of --hold."`
	Quick      bool          `help:"Do not wait for the first merge. The results are then too good."`
	Profile    string        `placeholder:"DIR" help:"Write CPU profiles of the last hold to this directory."`
}

// Measure builds the data set unless it exists.
func (m *Capacity) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	cpus, err := DivideCPUs(m.Cores)
	if err != nil {
		return verdict.Result{}, err
	}
	defer runtime.KeepAlive(PrepareHeap())
	o := &m.Cluster
	o.NodeCount, o.RackCount, o.FeedCount = capacityNodeCount, capacityNodeCount, capacityFeedCount
	o.NodeArguments = slices.Insert(o.NodeArguments, 0, fmt.Sprint("--processors=", m.Cores))
	// The load writes more than a small data set has.
	o.CacheLimit = cmp.Or(o.CacheLimit, capacityCacheBytes)
	m.Load.ClientCount = cmp.Or(m.Load.ClientCount, capacityClientCount)
	setup := testcluster.Setup{Name: "capacity", Output: output, Data: &m.Data, DataNodeCount: 1}
	return testcluster.Run(ctx, o, setup, func(c *testcluster.Cluster) error {
		// A run that misses its rate keeps its logs, but need not keep three copies of the data.
		defer os.RemoveAll(filepath.Join(c.Directory, "cache"))
		load, err := newLocalLoad(c, aged.Config{
			Options: m.Load, Shape: m.Data.GetShape(1, o.ShardCount), Rate: fillWriteRate, Summaries: output,
			OnMismatch: newMismatchHandler(c.Reporter), HotClientCount: m.HotClients,
		})
		if err != nil {
			return err
		}
		defer load.Close()
		if err := pinProcesses(c, cpus); err != nil {
			return err
		}
		r := &capacityRun{Cluster: c, options: m, load: load, output: output}
		r.warmUp()
		r.measure()
		return nil
	})
}

// PrepareHeap returns a ballast, and touches the heap that it leaves for garbage. Otherwise the first seconds of reads
// would stall the generator with page faults.
//
// A collection delays all calls for 10 to 40 ms, and 100,000 requests a second leave 1 GB of garbage. So the ballast is
// as large as the machine permits: with 1 GiB, the collections alone would reach over 1% of the calls.
func PrepareHeap() (ballast []byte) {
	const gcPercent, memoryDivisor = 100, 12
	sizeBytes := min(max(sysinfo.GetMemoryBytes()/memoryDivisor, 2*ballastBytes), 20*ballastBytes)
	ballast = make([]byte, sizeBytes)
	// A backlog takes gigabytes of stacks, which in small pages would stall the senders for seconds.
	heapregion.Reserve(sizeBytes+14*ballastBytes, false)
	heapregion.Reserve(sizeBytes+4*ballastBytes, true)
	debug.SetGCPercent(gcPercent)
	return ballast
}

func pinProcesses(c *testcluster.Cluster, cpus CPUs) error {
	err := errors.Join(cpus.PinGenerator(), pinProcess(c.Processes.Bucket.PID, cpus.Generator))
	for index, node := range c.Processes.Nodes {
		nodeCPUs := cpus.Followers
		if index == ownerIndex {
			nodeCPUs = cpus.Owner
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
	lastMiss *stepResult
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
	if !r.options.Quick {
		r.fillMemtables()
	}
	// The first reads open the clients' connections and load the tables' indexes.
	_, err := r.load.RunStep(r.Context, aged.Step{PendingCount: warmUpPendingCount}, func() { r.Sleep(warmUpDuration) })
	r.AbortOnError("warm up", err)
}

func (r *capacityRun) fillMemtables() {
	_, err := r.load.RunWrites(r.Context, fillWriteRate, func() {
		for start := time.Now(); r.IsRunning() && r.getOwnerCounts().merges == 0; r.Sleep(time.Second) {
			if time.Since(start) > maxFillDuration {
				r.LogEvent("the owner has not merged within %v", maxFillDuration)
				return
			}
		}
	})
	r.AbortOnError("fill the memtables", err)
}

// ownerCounts are cumulative. The fourth version does not report the times.
type ownerCounts struct{ checkpoints, merges, loopSeconds, workerSeconds float64 }

func (r *capacityRun) getOwnerCounts() ownerCounts {
	counters := r.GetCounters(ownerIndex)
	sumBusySeconds := func(thread string) (seconds float64) {
		for _, activity := range []string{"input", "timers", "lookups", "output"} {
			seconds += counters["qshard_thread_seconds_total{"+activity+","+thread+"}"]
		}
		return seconds
	}
	return ownerCounts{
		counters["qshard_checkpoints_total"], counters["qshard_compactions_total"],
		sumBusySeconds("loop"), sumBusySeconds("worker"),
	}
}

// runStep returns nil after an abort. With mayEndEarly it ends once 2% of its calls are slow, since no later ones
// could then restore its p99.
func (r *capacityRun) runStep(step aged.Step, duration time.Duration, mayEndEarly bool) *stepResult {
	maxSlowCount, end := r.load.CountSlowCalls()+int64(step.Rate*duration.Seconds()/50), time.Now().Add(duration)
	result := r.measureStep(step, func() {
		for r.IsRunning() && time.Now().Before(end) && (!mayEndEarly || r.load.CountSlowCalls() <= maxSlowCount) {
			r.Sleep(testcluster.PollInterval)
		}
	})
	if result != nil && !result.MeetsTarget() {
		r.lastMiss = result
		// The node's backlog must not count against the next step.
		r.Sleep(time.Second)
	}
	return result
}

func (r *capacityRun) probeRate(rate float64) bool {
	result := r.runStep(aged.Step{Rate: rate}, r.options.Probe, true)
	return result != nil && result.MeetsTarget()
}

// holdStep reports whether step met the target. A step that was chosen by a flag is reported even if it did not.
func (r *capacityRun) holdStep(step aged.Step, isChosen bool) bool {
	before, stopProfiles := r.getOwnerCounts(), r.startProfiles()
	result := r.runStep(step, r.options.Hold, !isChosen)
	stopProfiles()
	if result == nil {
		return false
	}
	after, ownedCount := r.getOwnerCounts(), len(r.GetShards().SelectOwnedBy(r.GetNodeIDs([]int{ownerIndex})))
	if ownedCount < r.Options.ShardCount {
		r.AddViolation(verdict.Timing, "the measured node owns only %d of %d shards", ownedCount, r.Options.ShardCount)
	}
	if result.MeetsTarget() || isChosen {
		result.PrintSummary(r.output)
		r.AddMeasurement("hold", "%v; %.0f checkpoints and %.0f merges; busy a request: loop %.1f µs, workers %.1f µs",
			result, after.checkpoints-before.checkpoints, after.merges-before.merges,
			(after.loopSeconds-before.loopSeconds)*1e6/float64(result.CountRequests()),
			(after.workerSeconds-before.workerSeconds)*1e6/float64(result.CountRequests()))
	}
	// A closed loop has no target for its latency.
	return result.MeetsTarget() || step.PendingCount > 0 && result.CountFailures() == 0
}

func (r *capacityRun) measure() {
	var steps []aged.Step
	for _, count := range r.options.Pending {
		steps = append(steps, aged.Step{PendingCount: count})
	}
	for _, rate := range r.options.Rate {
		steps = append(steps, aged.Step{Rate: rate})
	}
	for _, step := range steps {
		if !r.holdStep(step, true) {
			r.AddViolation(verdict.Timing, "%v were not held", step)
		}
	}
	if len(steps) == 0 {
		steps = append(steps, aged.Step{Rate: r.findCapacity()})
	}
	if last := steps[len(steps)-1]; r.options.Kill && last != (aged.Step{}) {
		r.measureKill(last)
	}
}

func (r *capacityRun) findCapacity() float64 {
	hold := func(rate float64) bool { return r.holdStep(aged.Step{Rate: rate}, false) }
	rate := findHighestRate(r.options.FirstRate, minRequestRate, r.probeRate, hold)
	r.AddMeasurement("capacity", "%.0f requests/s", rate)
	if rate == 0 {
		r.AddViolation(verdict.Timing, "not even %d requests/s were held", minRequestRate)
	} else if r.lastMiss.IsGeneratorLimited() {
		r.AddViolation(verdict.Timing, "the generator may be the limit: %v", r.lastMiss)
	}
	return rate
}

func (r *capacityRun) measureKill(step aged.Step) {
	result := r.measureStep(step, func() {
		// The node must die with the backlog of this load.
		r.Sleep(time.Second)
		r.SignalNodes(syscall.SIGKILL, ownerIndex)
		r.Sleep(r.options.Hold)
	})
	if result == nil {
		return
	}
	result.PrintSummary(r.output)
	r.AddMeasurement("through a kill", "%v", result)
	if count := result.CountFailures(); count > 0 {
		r.AddViolation(verdict.Timing, "%d calls failed through the kill", count)
	}
}
