package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/testing/checker/partition"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// The commit policies.
const (
	PolicyInSync = "in-sync"
	PolicyQuorum = "quorum"
)

const (
	// minNodeCount is the fewest nodes that have three replicas and three witnesses.
	minNodeCount = 6
	scanInterval = 500 * time.Millisecond
)

var traceStartPattern = regexp.MustCompile(`(?m)^(panic|fatal error): (.*\n){1,12}`)

// Config describes a run on local processes.
type Config struct {
	Scenario string
	// Binary is the qshard executable. Directory must be empty or absent.
	Binary, Directory string

	NodeCount, RackCount, FeedCount, ShardCount int
	// BasePort is the first of the cluster's ports. With 0, free ones are chosen.
	BasePort      int
	CommitPolicy  string
	NodeArguments []string
	// BucketLatencyMs is the stand-in's minimum and maximum latency while no fault is injected.
	BucketLatencyMs [2]float64

	Load Load
	// TrialCount applies to the scenarios with trials, and Duration to the random one.
	TrialCount int
	Duration   time.Duration
	// WarmUp is how long the load runs before the first fault.
	WarmUp time.Duration
	// RebalanceWait bounds the wait for a stable placement before a fault.
	RebalanceWait time.Duration
	// DiscountsStalls subtracts from outages and unflushed ages the time for which this process or the
	// stand-in did not run. It is for tests on a shared machine.
	DiscountsStalls bool
	// Output receives events and figures as they occur.
	Output io.Writer
}

// harness is a cluster under load, with the means to inject faults and to measure their effects.
//
// Scenarios are straight-line code. A step that fails calls abort, which makes all later steps do
// nothing; the run then proceeds to the audit.
type harness struct {
	*reporter
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	random  *rand.Rand
	cluster *devcluster.Cluster
	// network is nil unless the scenario cuts links.
	network *partition.Network
	// frames is nil unless the scenario filters frames.
	frames  *partition.FrameFilter
	client  *client.Client
	traffic *traffic
	flushes *flushMonitor
	// probeAccounts has an account of each shard.
	probeAccounts []string

	// mayExit holds the IDs of the nodes that were declared dead while their process lived.
	mayExit                   sync.Map
	outageExempt, flushExempt exemptions
	losses                    lossPolicy
}

// Run starts a cluster, plays a scenario under load, kills every node, and audits the recording
// against a cluster that has only the bucket. An error means that the check could not be made.
func Run(ctx context.Context, config Config) (Result, error) {
	index := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == config.Scenario })
	if index < 0 {
		return Result{}, fmt.Errorf("scenario %q does not exist", config.Scenario)
	}
	scenario := Scenarios[index]
	if scenario.configure != nil {
		scenario.configure(&config)
	}
	if err := config.validate(); err != nil {
		return Result{}, err
	}
	h := &harness{
		reporter: newReporter(config.Output), config: config, random: rand.New(rand.NewPCG(config.Load.Seed, 0)),
		flushes: newFlushMonitor(filepath.Join(config.Directory, "bucket")), probeAccounts: findProbeAccounts(config.ShardCount),
	}
	h.ctx, h.cancel = context.WithCancel(ctx)
	defer h.cancel()
	if scenario.cutsLinks {
		ports, err := devcluster.ReservePorts(config.NodeCount)
		if err != nil {
			return Result{}, err
		}
		defer ports.Release()
		if h.network, err = partition.Listen(ports.First, config.NodeCount); err != nil {
			return Result{}, err
		}
		defer h.network.Close()
		if scenario.filtersFrames {
			h.frames = h.network.FilterFrames()
		}
	}
	if err := h.startCluster(ctx); err != nil {
		return Result{}, fmt.Errorf("start the cluster: %w", err)
	}
	defer h.cluster.Kill()
	defer h.client.Close()
	stopStallProbes := func() {}
	if config.DiscountsStalls {
		stopStallProbes = h.startStallProbes()
	}
	err := h.playAndAudit(ctx, scenario)
	stopStallProbes()
	return h.getResult(), errors.Join(err, ctx.Err())
}

func (c *Config) validate() error {
	entries, _ := os.ReadDir(c.Directory) // An unusable directory fails the cluster's start.
	switch {
	case len(entries) > 0:
		return fmt.Errorf("directory %s is not empty", c.Directory)
	case c.NodeCount < minNodeCount:
		return fmt.Errorf("the node count is %d, expected at least %d", c.NodeCount, minNodeCount)
	case c.ShardCount < 1:
		return fmt.Errorf("the shard count is %d, expected at least 1", c.ShardCount)
	case c.CommitPolicy != PolicyInSync && c.CommitPolicy != PolicyQuorum:
		return fmt.Errorf("the commit policy is %q, expected %q or %q", c.CommitPolicy, PolicyInSync, PolicyQuorum)
	}
	return nil
}

func (h *harness) startCluster(ctx context.Context) error {
	c := &h.config
	h.logEvent("%s: %d nodes, %d racks, %d feeds, %d shards, %s, %.0f writes/s, seed %d, in %s",
		c.Scenario, c.NodeCount, c.RackCount, c.FeedCount, c.ShardCount, c.CommitPolicy, c.Load.Rate, c.Load.Seed, c.Directory)
	latency := fmt.Sprintf("%g,%g", c.BucketLatencyMs[0], c.BucketLatencyMs[1])
	clusterConfig := devcluster.Config{
		Binary: c.Binary, CopyBinary: true, Directory: c.Directory, BasePort: c.BasePort,
		NodeCount: c.NodeCount, RackCount: c.RackCount, FeedCount: c.FeedCount, ShardCount: c.ShardCount,
		NodeArguments:   append([]string{"--commit-policy=" + c.CommitPolicy}, c.NodeArguments...),
		BucketArguments: []string{"--put-latency-ms=" + latency, "--get-latency-ms=" + latency, "--trash-dir=" + h.flushes.trashDirectory},
		StopTimeout:     time.Second,
		OnExit: func(exit *devcluster.ExitError) {
			if _, mayExit := h.mayExit.LoadAndDelete(exit.Name); !mayExit {
				h.addViolation(Safety, "a process crashed: %s", describeCrash(exit))
			}
		},
	}
	if h.network != nil {
		clusterConfig.GetNodeArguments = func(node int) []string {
			return []string{"--listen=" + h.network.GetListenAddress(node), "--advertise=" + h.network.GetProxyAddress(node)}
		}
	}
	var err error
	if h.cluster, err = callWithTimeout(ctx, recoveryTimeout, func(ctx context.Context) (*devcluster.Cluster, error) {
		return devcluster.Start(ctx, clusterConfig)
	}); err != nil {
		return err
	}
	if h.network != nil {
		for node := range h.cluster.Nodes {
			h.cluster.Nodes[node].Address = h.network.GetListenAddress(node)
		}
	}
	if h.client, err = client.New(h.getClientOptions()); err != nil {
		h.cluster.Kill()
	}
	return err
}

// describeCrash prefers the top of a stack trace to the end of the log, which shows only its bottom.
func describeCrash(exit *devcluster.ExitError) string {
	content, _ := os.ReadFile(exit.LogFile) // Without the log, exit still has its tail.
	traces := traceStartPattern.FindAll(content, -1)
	if len(traces) == 0 {
		return exit.Error()
	}
	return fmt.Sprintf("%s ended (%v); from %s:\n%s", exit.Name, exit.State, exit.LogFile, traces[len(traces)-1])
}

func (h *harness) getClientOptions() client.Options {
	return client.Options{Endpoints: h.cluster.GetEndpoints()}
}

func (h *harness) playAndAudit(ctx context.Context, scenario Scenario) error {
	addresses := map[string]string{}
	for _, node := range h.cluster.Nodes {
		addresses[node.ID] = node.Address
	}
	var err error
	h.traffic, err = startTraffic(ctx, h.reporter, h.config.Load, workload.Config{
		Client: h.getClientOptions(), ShardCount: h.config.ShardCount, DirectAddresses: addresses, OnAcknowledged: h.flushes.recordAcknowledgement,
	})
	if err != nil {
		return err
	}
	stopScanning := startPeriodic(scanInterval, h.scanBucket)
	defer stopScanning()
	go func(abort context.CancelFunc) {
		// The background ends before finish only if it fails.
		<-h.traffic.finished
		abort()
	}(h.cancel)
	h.fillShards()
	scenario.play(h)
	h.waitUntilWritable(time.Now(), nil)

	// The remaining steps run even if the scenario was aborted.
	h.ctx, h.cancel = context.WithCancel(ctx)
	defer h.cancel()
	h.healLinksAndBucket()
	recording, err := h.traffic.finish(h.reporter, &h.outageExempt, failoverDeadline)
	if err != nil {
		return err
	}
	lastWrite := time.Now()
	h.collectLossReports()
	h.addFigure("loss reports", "%d", len(h.losses.reports))
	h.sleepUntil(lastWrite.Add(flushDeadline))
	h.waitForLateFlushes()
	h.signalNodes(syscall.SIGKILL, h.listNodes()...)
	h.sleep(2 * commitVisibilityDelay)
	stopScanning()
	h.flushes.checkAges(h.reporter, &h.flushExempt, &h.losses)
	h.restartFromBucket()
	(&auditor{reporter: h.reporter, cluster: h.client, losses: &h.losses, changes: h.traffic.changes, directory: h.config.Directory}).audit(ctx, recording)
	return nil
}

// waitForLateFlushes keeps the final kill from turning a Timing violation into lost writes.
func (h *harness) waitForLateFlushes() {
	for deadline := time.Now().Add(recoveryTimeout); h.isRunning() && time.Now().Before(deadline); h.sleep(pollInterval) {
		if len(h.flushes.listUnflushed(&h.losses)) == 0 {
			return
		}
	}
}

func (h *harness) scanBucket() {
	if err := h.flushes.scanBucket(); err != nil {
		h.addViolation(Safety, "scan the bucket: %v", err)
	}
}

// startPeriodic returns a function that runs action a last time and stops.
func startPeriodic(interval time.Duration, action func()) (stop func()) {
	stopped := make(chan struct{})
	var runner sync.WaitGroup
	runner.Go(func() {
		for isLast := false; !isLast; action() {
			select {
			case <-stopped:
				isLast = true
			case <-time.After(interval):
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		runner.Wait()
	})
}

// fillShards puts data in every shard and lets the load reach a steady state.
func (h *harness) fillShards() {
	h.waitUntilWritable(time.Now(), nil)
	h.sleep(h.config.WarmUp)
}

// restartFromBucket starts the killed nodes with empty disks.
func (h *harness) restartFromBucket() {
	start := time.Now()
	for index, node := range h.cluster.Nodes {
		_ = h.cluster.WaitForExit(h.ctx, index) // It reports the kill.
		h.abortOnError("empty a cache", os.RemoveAll(node.CacheDirectory))
	}
	h.restartNodes(h.listNodes()...)
	h.waitUntilReady()
	h.addFigure("restart from the bucket alone", "%v", roundDuration(time.Since(start)))
	// The audit reads far more cold data than any user would, and does not measure the bucket.
	h.configureBucket(bucketserver.Settings{})
}
