package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// maxP99Ms bounds the writes and the reads of recent data, before a kill and after it.
	maxP99Ms = 20
	// shapeNode is killed, and replaced.
	shapeNode = 2
	// shapeShardsPerNode is the default, with which a shard has several runs of full tables.
	shapeShardsPerNode = 16
)

// Shape measures a cluster whose disks hold a part of its tables. It has few accounts, but each has the records of
// years, and disk and memory are scaled down with them. After the cold start it runs these phases:
//
//   - steady, history-gets: As in package aged.
//   - kill: One node gets SIGKILL, and stays away.
//   - replace: That node, killed now unless it was before, starts with an empty disk and takes its share of the shards.
//   - double: As many nodes join as there are, and take their shares.
type Shape struct {
	Cluster testcluster.Options `kong:"embed,group=Cluster,set='memory_limit=256MiB',set='gets_per_node=92'"`
	Data    dataset.Source      `kong:"embed,group='Aged data',set='accounts_per_node=1000',set='records=4000'"`
	Load    aged.Options        `embed:"" group:"Load"`

	WritesPerNode float64       `default:"1000" help:"Writes a second for each node."`
	DiskShare     float64       `default:"0.333" help:"Size of all caches together, as a share of the tables."`
	WarmUp        time.Duration `default:"30s" help:"Length of the first phase, the cold start with empty disks."`
	Duration      time.Duration `default:"10s" help:"Length of a phase that moves no shard."`
	StandIn       string        `placeholder:"FILE" help:"The qshard executable of the stand-in (default: --binary)."`
	Phases        []string      `arg:"" default:"steady,kill,replace" enum:"steady,history-gets,kill,replace,double" help:"Later phases: ${enum} (default: ${default})."`
}

// Measure builds the data set unless it exists.
func (m *Shape) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	if isPositive := m.DiskShare > 0; !isPositive {
		return verdict.Result{}, fmt.Errorf("--disk-share is %v, expected a positive number", m.DiskShare)
	}
	m.Cluster.ShardCount = cmp.Or(m.Cluster.ShardCount, shapeShardsPerNode*m.Cluster.NodeCount)
	setup := testcluster.Setup{
		Name: "shape", Output: output, Data: &m.Data, CacheShare: m.DiskShare, BucketBinary: m.StandIn,
		SpareNodeCount: m.Cluster.NodeCount,
	}
	return testcluster.Run(ctx, &m.Cluster, setup, func(c *testcluster.Cluster) error {
		options := PhaseOptions{Load: m.Load, WritesPerNode: m.WritesPerNode}
		shape := m.Data.GetShape(m.Cluster.NodeCount, m.Cluster.ShardCount)
		load, err := newLocalLoad(c, options.newConfig(c.Reporter, shape, output))
		if err != nil {
			return err
		}
		defer load.Close()
		defer runtime.KeepAlive(make([]byte, ballastBytes))
		phaseRunner{c, load, m.WarmUp}.measurePhase("cold-start", func() {})
		for _, name := range m.Phases {
			m.runPhase(c, load, name)
		}
		return nil
	})
}

func (m *Shape) runPhase(c *testcluster.Cluster, load *aged.Load, name string) {
	timed, untimed := phaseRunner{c, load, m.Duration}, phaseRunner{c, load, 0}
	switch name {
	case "steady":
		timed.measurePhase(name, func() {})
		checkRecentLatencies(c, name, load)
	case "kill":
		timed.measurePhase(name, func() { c.SignalNodes(syscall.SIGKILL, shapeNode) })
		checkRecentLatencies(c, name, load)
	case "replace":
		untimed.measurePhase(name, func() {
			c.SignalNodes(syscall.SIGKILL, shapeNode)
			waitForOwnedCount(c, []int{shapeNode}, func(count int) bool { return count == 0 })
			c.AbortOnError("empty a cache", os.RemoveAll(c.Processes.Nodes[shapeNode].CacheDirectory))
			c.RestartNodes(shapeNode)
			measureMoves(c, name, []int{shapeNode})
		})
	case "double":
		untimed.measurePhase(name, func() {
			var added []int
			for range m.Cluster.NodeCount {
				_, err := c.Processes.AddNode()
				c.AbortOnError("add a node", err)
				added = append(added, len(c.Processes.Nodes)-1)
			}
			measureMoves(c, name, added)
		})
	default:
		timed.measurePhase(name, func() {})
	}
}

func checkRecentLatencies(c *testcluster.Cluster, phaseName string, load *aged.Load) {
	if l := load.GetLastLatencies(); c.IsRunning() && max(l.WriteP99, l.RecentReadP99) >= maxP99Ms {
		c.AddViolation(verdict.Timing, "in the phase %s the p99 of writes is %.1f ms and of recent reads %.1f ms, "+
			"expected under %d ms", phaseName, l.WriteP99, l.RecentReadP99, maxP99Ms)
	}
}

// measureMoves waits until nodes, which have just started, own three quarters of their share of the shards together.
// Balancing by load decides about the rest.
func measureMoves(c *testcluster.Cluster, phaseName string, nodes []int) {
	startTime, expectedCount := time.Now(), c.Options.ShardCount*len(nodes)/len(c.Processes.Nodes)*3/4
	waitForOwnedCount(c, nodes, func(count int) bool { return count >= expectedCount })
	elapsed, fillBytes := time.Since(startTime), 0.0
	for _, node := range nodes {
		fillBytes += c.GetCounters(node)["qshard_disk_cache_fill_bytes_total"]
	}
	c.AddMeasurement(phaseName, "the new nodes owned %d shards after %.1f s, and each had downloaded %.0f MB",
		expectedCount, elapsed.Seconds(), fillBytes/float64(len(nodes))/1e6)
}

func waitForOwnedCount(c *testcluster.Cluster, nodes []int, isExpected func(count int) bool) {
	ids := c.GetNodeIDs(nodes)
	c.WaitUntil("wait for shards to move", func(ctx context.Context) error {
		shards, err := c.Client.GetShards(ctx)
		if count := len(testcluster.Placement(shards).SelectOwnedBy(ids)); err == nil && !isExpected(count) {
			err = fmt.Errorf("%v own %d shards", ids, count)
		}
		return err
	})
}
