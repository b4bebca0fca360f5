// Package benchmark has the scenarios that measure latency and cost. docs/performance.md has their results.
//
// The main benchmark sends the load of package aged, with its phases and these:
//
//   - cold-start: Always first: from the moment that the nodes, started with empty disks, are ready.
//   - kill, drain: One node gets SIGKILL, or is drained. A further phase measures its return.
//   - rolling-restart: Each node is stopped, and started again.
//   - empty-disk: One node restarts without its cache.
//   - growth: A node is added.
//
// It fails if any call does. Capacity finds the highest rate of that load that a node holds.
package benchmark

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// PhaseNames are those of Main.
const PhaseNames = aged.TrafficNames + ",kill,rolling-restart,drain,empty-disk,growth"

// ballastBytes, which are never touched, space the generator's collections. One process takes the pages of a whole
// cluster into a small heap, and each collection delays its calls by milliseconds, which count as latency.
const ballastBytes = 512 << 20

var cacheShares = map[string]float64{"all": testcluster.FullCacheShare, "third": 1.0 / 3}

// PhaseOptions are shared by Main and Remote.
type PhaseOptions struct {
	Load          aged.Options  `embed:""`
	WritesPerNode float64       `default:"1000" help:"Writes a second for each node, outside a spike."`
	Duration      time.Duration `default:"30s" help:"Length of a phase."`
}

func (o *PhaseOptions) newConfig(r *verdict.Reporter, shape dataset.Shape, output io.Writer) aged.Config {
	return aged.Config{
		Options: o.Load, Shape: shape, Rate: o.WritesPerNode * float64(shape.Nodes), Summaries: output,
		OnMismatch: newMismatchHandler(r),
	}
}

func newMismatchHandler(r *verdict.Reporter) func(bench.Mismatch) {
	return func(mismatch bench.Mismatch) { r.AddViolation(verdict.Safety, "wrong answer: %v", mismatch) }
}

// Main is the main benchmark, on this machine.
type Main struct {
	Cluster      testcluster.Options `kong:"embed,group=Cluster,set='memory_limit=1GiB',set='gets_per_node=92'"`
	Data         dataset.Source      `embed:"" group:"Aged data"`
	PhaseOptions `group:"Load"`

	Disk           string        `default:"all" enum:"all,third" help:"Caches hold all, or a third of a node's shards."`
	EvictPageCache bool          `help:"Keep the caches out of the page cache, as if they far exceeded it."`
	WarmUp         time.Duration `default:"60s" help:"Length of the first phase, the cold start with empty disks."`
	Phases         []string      `arg:"" optional:"" enum:"${phases}" help:"Later phases: ${enum} (default: all)."`
}

// Measure builds the data set unless it exists.
func (m *Main) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	if len(m.Phases) == 0 {
		m.Phases = strings.Split(PhaseNames, ",")
	}
	var reportFill func()
	setup := testcluster.Setup{
		Name: "benchmark", Output: output, Data: &m.Data, CacheShare: cacheShares[m.Disk],
		SpareNodeCount: len(m.Phases),
		OnStart: func(c *testcluster.Cluster) {
			reportFill = watchFill(c, filepath.Join(c.Directory, "cache", "n0"))
		},
	}
	return testcluster.Run(ctx, &m.Cluster, setup, func(c *testcluster.Cluster) error {
		if m.EvictPageCache {
			evict := func() { evictPages(filepath.Join(c.Directory, "cache")) }
			defer testcluster.StartPeriodic(testcluster.PollInterval, evict)()
		}
		config := m.newConfig(c.Reporter, m.Data.GetShape(m.Cluster.NodeCount, m.Cluster.ShardCount), output)
		load, err := newLocalLoad(c, config)
		if err != nil {
			return err
		}
		defer load.Close()
		defer runtime.KeepAlive(make([]byte, ballastBytes))
		phaseRunner{c, load, m.WarmUp}.measurePhase("cold-start", func() {})
		reportFill()
		for _, name := range m.Phases {
			phaseRunner{c, load, m.Duration}.runPhase(name)
		}
		return nil
	})
}

func newLocalLoad(c *testcluster.Cluster, config aged.Config) (*aged.Load, error) {
	config.Client, config.Part, config.StandInURL = c.GetClientOptions(), dataset.Whole, c.Processes.Bucket.URL
	return aged.NewLoad(c.Context, config)
}

type phaseRunner struct {
	*testcluster.Cluster
	load     *aged.Load
	duration time.Duration
}

// measurePhase runs act under load, which goes on for r.duration after it.
func (r phaseRunner) measurePhase(name string, act func()) {
	if !r.IsRunning() {
		return
	}
	earlierCount := r.load.CountFailures()
	r.AbortOnError("send load", r.load.RunPhase(r.Context, name, func() {
		act()
		r.Sleep(r.duration)
	}))
	if count := r.load.CountFailures() - earlierCount; count > 0 {
		r.AddViolation(verdict.Timing, "%d calls failed in the phase %s", count, name)
	}
}

// runPhase ends with all nodes running and the cluster ready.
func (r phaseRunner) runPhase(name string) {
	const emptiedNode, drainedNode, killedNode = 0, 1, 2
	switch name {
	case "kill":
		r.measurePhase(name, func() { r.SignalNodes(syscall.SIGKILL, killedNode) })
		r.measurePhase("return-after-kill", func() { r.startNode(killedNode) })
	case "drain":
		r.measurePhase(name, func() {
			r.DrainNode(drainedNode)
			r.StopGracefully(drainedNode)
			r.UndrainNode(drainedNode)
		})
		r.measurePhase("return-after-drain", func() { r.startNode(drainedNode) })
	case "rolling-restart":
		r.measurePhase(name, r.RestartEachNode)
	case "empty-disk":
		reportFill := func() {}
		r.measurePhase(name, func() {
			r.StopGracefully(emptiedNode)
			directory := r.Processes.Nodes[emptiedNode].CacheDirectory
			r.AbortOnError("empty a cache", os.RemoveAll(directory))
			reportFill = watchFill(r.Cluster, directory)
			r.startNode(emptiedNode)
		})
		reportFill()
	case "growth":
		r.measurePhase(name, func() { r.AddNodes(1) })
	default:
		r.measurePhase(name, func() {})
	}
	r.WaitUntilReady()
}

func (r phaseRunner) startNode(node int) {
	r.RestartNodes(node)
	r.WaitUntilReady()
}
