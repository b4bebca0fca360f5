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
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// maxSlowdown bounds each measurement by that of the first table count.
	maxSlowdown = 1.5
	// countCheckpointAge gives every shard a commit within the warm-up, and about twice the commits of the spike.
	countCheckpointAge = 30 * time.Second
	// countGetsPerNode is the default: one of 60 nodes' share of S3's limit.
	countGetsPerNode = 92
)

// Count measures what the number of tables costs a node, apart from their bytes.
//
// It runs the cluster and the load of Capacity once for each count. The shards have the same aged data each time,
// from which all answers are checked, and below it that many placeholders. The nodes run unmodified.
type Count struct {
	Cluster testcluster.Options `kong:"embed,group=Cluster,set='memory_limit=4GiB',set='shards=68'"`
	Data    dataset.Source      `embed:"" group:"Aged data"`
	Load    aged.Options        `embed:"" group:"Load"`

	Tables  []int         `default:"0,100000,500000" help:"Further tables of the owner. The first count is the baseline."`
	Cores   int           `default:"8" help:"CPUs of the owner, and of both its followers."`
	Rate    float64       `default:"9000" help:"Requests a second."`
	WarmUp  time.Duration `default:"35s" help:"Least time before the hold."`
	Hold    time.Duration `default:"20s" help:"Time before the owner is killed. The load goes on for 10 s after that."`
	StandIn string        `placeholder:"FILE" help:"The qshard executable of the stand-in (default: built from this module)."`
	Profile string        `placeholder:"DIR" help:"Write CPU profiles of the last hold and takeover to this directory."`
}

// countLatencies are those of one table count.
type countLatencies struct{ hold, kill aged.Latencies }

// Measure builds the data set unless it exists.
func (m *Count) Measure(ctx context.Context, output io.Writer) (total verdict.Result, _ error) {
	// An earlier release's stand-in has no placeholders.
	standIn := testcluster.Options{Binary: m.StandIn}
	removeStandIn, err := standIn.BuildBinary(ctx)
	if err != nil {
		return total, err
	}
	defer removeStandIn()
	var baseline *countLatencies
	for _, tableCount := range m.Tables {
		result, err := m.runCluster(ctx, output, standIn.Binary, tableCount, func(r *capacityRun) {
			latencies := m.measureCluster(r)
			if baseline == nil {
				baseline = latencies
			} else if latencies != nil {
				compareLatencies(r.Reporter, latencies, baseline, m.getBucketLatencyMs())
			}
		})
		if total.ViolationCount += result.ViolationCount; err != nil {
			return total, err
		}
	}
	return total, nil
}

// getBucketLatencyMs returns the mean of the configured range.
func (m *Count) getBucketLatencyMs() (meanMs float64) {
	for _, boundMs := range m.Cluster.BucketLatencyMs {
		meanMs += boundMs / float64(len(m.Cluster.BucketLatencyMs))
	}
	return meanMs
}

func (m *Count) runCluster(
	ctx context.Context, output io.Writer, standInBinary string, tableCount int, measure func(*capacityRun),
) (verdict.Result, error) {
	capacity := &Capacity{Cluster: m.Cluster, Cores: m.Cores, Hold: m.Hold, Profile: m.Profile}
	cpus, err := DivideCPUs(m.Cores)
	if tableCount < 0 {
		err = fmt.Errorf("--tables has %d, expected at least 0", tableCount)
	}
	if err != nil {
		return verdict.Result{}, err
	}
	// The next cluster inherits the affinity of this process.
	defer func() { _ = pinProcess(os.Getpid(), slices.Concat(cpus.Owner, cpus.Followers, cpus.Generator)) }()
	o := &capacity.Cluster
	o.NodeCount, o.RackCount, o.FeedCount = capacityNodeCount, capacityNodeCount, capacityFeedCount
	if len(o.BucketLatencyMs) == 2 {
		// A failover waits for one PUT, whose random latency would hide any other difference.
		o.BucketLatencyMs = []float64{m.getBucketLatencyMs(), m.getBucketLatencyMs()}
	}
	if o.GetsPerNode < 0 {
		o.GetsPerNode = countGetsPerNode
	}
	o.NodeArguments = slices.Concat([]string{
		fmt.Sprint("--processors=", m.Cores), fmt.Sprint("--checkpoint-age=", countCheckpointAge),
	}, o.NodeArguments)
	setup := testcluster.Setup{
		Name: fmt.Sprint("count-", tableCount), Output: output, Data: &m.Data, DataNodeCount: 1,
		BucketBinary: standInBinary, OnStart: func(c *testcluster.Cluster) { installPlaceholders(c, tableCount) },
	}
	m.Load.ClientCount = cmp.Or(m.Load.ClientCount, capacityClientCount)
	return testcluster.Run(ctx, o, setup, func(c *testcluster.Cluster) error {
		defer func() {
			c.Processes.Kill()
			var removals sync.WaitGroup
			for _, node := range c.Processes.Nodes {
				removals.Go(func() { _ = os.RemoveAll(node.CacheDirectory) })
			}
			removals.Wait()
		}()
		load, err := newLocalLoad(c, aged.Config{
			Options: m.Load, Shape: m.Data.GetShape(1, o.ShardCount), Rate: m.Rate, Summaries: output,
			OnMismatch: newMismatchHandler(c.Reporter),
		})
		if err != nil {
			return err
		}
		defer load.Close()
		defer runtime.KeepAlive(make([]byte, 4*ballastBytes))
		if err := pinProcesses(c, cpus); err != nil {
			return err
		}
		measure(&capacityRun{Cluster: c, options: capacity, load: load, output: output})
		return nil
	})
}

// installPlaceholders gives every node the files of every shard, since it cannot tell which the node will claim. A
// node removes the others after two minutes.
func installPlaceholders(c *testcluster.Cluster, tableCount int) {
	var directories []string
	for index := range capacityNodeCount {
		directories = append(directories, filepath.Join(c.Directory, "cache", fmt.Sprint("n", index)))
	}
	added, err := addPlaceholders(c.Context, c.GetBucketDirectory(), c.Options.ShardCount, tableCount)
	c.AbortOnError("add placeholders", err)
	sizeBytes, err := added.linkCacheFiles(directories)
	c.AbortOnError("link the placeholders", err)
	c.Options.CacheLimit = cli.ByteSize(sizeBytes + capacityCacheBytes)
	c.LogEvent("%d placeholders of %s, of which each cache has %s", tableCount,
		humanize.Bytes(uint64(tableCount)*placeholderBytes), humanize.Bytes(uint64(sizeBytes)))
}

// measureCluster returns nil after an abort.
func (m *Count) measureCluster(r *capacityRun) *countLatencies {
	step := aged.Step{Rate: m.Rate}
	// An idle node would estimate its garbage, and so read placeholders.
	_, err := r.load.RunWrites(r.Context, m.Rate/3, func() {
		end := time.Now().Add(m.WarmUp)
		r.WaitUntil("wait until the caches are full", func(ctx context.Context) error {
			cluster, err := r.Client.GetStatus(ctx)
			if err == nil && slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool {
				return node.IsCacheFilling || node.CacheBytes == 0
			}) {
				return errors.New("a cache is still filling")
			}
			return err
		})
		r.LogEvent("the caches are full")
		r.SleepUntil(end)
	})
	r.AbortOnError("warm up", err)
	r.measureStep(step, func() { r.Sleep(warmUpDuration) })

	stopProfiles := r.startProfiles()
	hold := r.measureStep(step, func() { r.Sleep(m.Hold) })
	stopProfiles()
	checkNodes(r, "hold", r.ListNodes())
	kill := r.measureStep(step, func() {
		r.Sleep(time.Second)
		defer m.startSuccessorProfile(r)()
		r.SignalNodes(syscall.SIGKILL, ownerIndex)
		r.Sleep(10 * time.Second)
	})
	checkNodes(r, "kill", r.ListNodes()[:ownerIndex])
	if hold == nil || kill == nil {
		return nil
	}
	hold.PrintSummary(r.output)
	kill.PrintSummary(r.output)
	if count := hold.CountFailures() + kill.CountFailures(); count > 0 {
		r.AddViolation(verdict.Timing, "%d calls failed", count)
	}
	latencies := &countLatencies{hold.GetLatencies(), kill.GetLatencies()}
	r.AddMeasurement("hold", "%+v ms", latencies.hold)
	r.AddMeasurement("through a kill", "%+v ms", latencies.kill)
	return latencies
}

// startSuccessorProfile covers the first seconds of a takeover, if --profile asks for that.
func (m *Count) startSuccessorProfile(r *capacityRun) (wait func()) {
	var group errgroup.Group
	if m.Profile != "" {
		group.Go(func() error {
			profile, err := r.FetchCPUProfile(0, 3*time.Second)
			return errors.Join(err, os.WriteFile(filepath.Join(m.Profile, "successor.pprof"), profile, 0o644))
		})
	}
	return func() { r.AbortOnError("write a profile", group.Wait()) }
}

// checkNodes checks the peak memory of nodes, and that none has needed the content of a placeholder.
func checkNodes(r *capacityRun, phase string, nodes []int) {
	var peaks []string
	for _, index := range nodes {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(r.Processes.Nodes[index].PID)
		r.AbortOnError("read a node's memory", err)
		peaks = append(peaks, humanize.IBytes(peakBytes))
		if limitBytes := uint64(r.Options.MemoryLimit); peakBytes > limitBytes {
			r.AddViolation(verdict.Safety, "%s: node %d used %s, its limit is %s",
				phase, index, humanize.IBytes(peakBytes), humanize.IBytes(limitBytes))
		}
	}
	if problems := fmt.Sprintf("%+v", r.GetStatus().Problems); strings.Contains(problems, "/tables/") {
		r.AddViolation(verdict.Safety, "%s: status names a table: %s", phase, problems)
	}
	r.AddMeasurement(phase+": peak memory", "%v", peaks)
}

func compareLatencies(r *verdict.Reporter, actual, baseline *countLatencies, bucketLatencyMs float64) {
	for _, measurement := range []struct {
		name             string
		actual, baseline float64
	}{
		{"read p99", actual.hold.ReadP99, baseline.hold.ReadP99},
		{"write p99", actual.hold.WriteP99, baseline.hold.WriteP99},
		{"read p99 through the kill", actual.kill.ReadP99, baseline.kill.ReadP99},
		{"longest write", actual.kill.LongestWrite, baseline.kill.LongestWrite},
		// A read can wait for one GET, while the baseline's disks hold everything.
		{"longest read less one GET", actual.kill.LongestRead - bucketLatencyMs, baseline.kill.LongestRead},
	} {
		ratio := measurement.actual / measurement.baseline
		r.AddMeasurement(measurement.name, "%.1f ms, %.2f times the baseline's", measurement.actual, ratio)
		if ratio > maxSlowdown {
			r.AddViolation(verdict.Timing, "the %s is over %.1f times the baseline's", measurement.name, maxSlowdown)
		}
	}
}
