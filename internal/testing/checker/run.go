package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// minNodeCount is the fewest nodes that have three replicas and three witnesses.
	minNodeCount = 6
	scanInterval = 500 * time.Millisecond
)

// Config describes a run on local processes.
type Config struct {
	testcluster.Options `kong:"embed,group=Cluster,set='nodes=12',set='shards=256'"`
	Load                Load           `embed:"" group:"Load"`
	Data                dataset.Source `embed:"" group:"Aged data" set:"accounts_per_node=2000"`

	TrialCount      int           `name:"trials" default:"3" help:"Trials of each scenario that has them."`
	Duration        time.Duration `default:"1m" help:"Length of the scenarios without a natural end."`
	WarmUp          time.Duration `default:"2s" help:"Time under load before the first fault."`
	DiscountsStalls bool          `name:"discount-stalls" help:"Leave the machine's stalls out of time bounds."`

	Scenario string `kong:"-"`
	// Output receives events and measurements as they occur.
	Output io.Writer `kong:"-"`
}

// harness is a cluster under recorded load. After an abort of the scenario, the run proceeds to the audit.
type harness struct {
	*testcluster.Cluster
	config  *Config
	random  *rand.Rand
	traffic *traffic
	flushes *flushMonitor
	// probeAccounts has an account of each shard.
	probeAccounts []string

	allowances
}

// Run starts a cluster, runs a scenario under load, kills every node, and audits the recording
// against a cluster that has only the bucket. An error means that the check could not be made.
func Run(ctx context.Context, config Config) (verdict.Result, error) {
	index := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == config.Scenario })
	if index < 0 {
		return verdict.Result{}, fmt.Errorf("scenario %q does not exist", config.Scenario)
	}
	scenario := Scenarios[index]
	if scenario.configure != nil {
		scenario.configure(&config)
	}
	if err := config.validate(); err != nil {
		return verdict.Result{}, err
	}
	if scenario.runPair != nil {
		return runWithStandby(ctx, &config, scenario)
	}
	setup := testcluster.Setup{
		Name: scenario.Name, Output: config.Output, KeepsTrash: true, SpareNodeCount: config.countSpareNodes(),
		CutsLinks: scenario.cutsLinks, FiltersFrames: scenario.filtersFrames,
	}
	if config.Load.IsAged {
		setup.Data, setup.CacheShare = &config.Data, testcluster.FullCacheShare
	}
	return testcluster.Run(ctx, &config.Options, setup, func(cluster *testcluster.Cluster) error {
		h := &harness{
			Cluster: cluster, config: &config, random: rand.New(rand.NewPCG(config.Load.Seed, 0)),
			flushes:       newFlushMonitor(cluster.GetBucketDirectory(), cluster.GetTrashDirectory()),
			probeAccounts: findProbeAccounts(config.ShardCount),
		}
		if config.DiscountsStalls {
			defer h.startStallProbes()()
		}
		h.LogEvent("%.0f writes/s, seed %d", config.Load.Rate, config.Load.Seed)
		return h.runAndAudit(ctx, scenario)
	})
}

func (c *Config) validate() error {
	entries, _ := os.ReadDir(c.RunDir) // An unusable directory fails the cluster's start.
	switch {
	case len(entries) > 0:
		return fmt.Errorf("directory %s is not empty", c.RunDir)
	case c.NodeCount < minNodeCount:
		return fmt.Errorf("the node count is %d, expected at least %d", c.NodeCount, minNodeCount)
	case c.TrialCount < 1 || c.Duration <= 0:
		return fmt.Errorf("--trials is %d and --duration is %v, expected positive values", c.TrialCount, c.Duration)
	case c.BucketMemory > 0:
		return errors.New("the check of flushes reads the stand-in's files, so it excludes --bucket-memory")
	}
	return nil
}

func (h *harness) runAndAudit(ctx context.Context, scenario Scenario) error {
	addresses := map[string]string{}
	for _, node := range h.Processes.Nodes {
		addresses[node.ID] = node.Address
	}
	var err error
	h.traffic, err = startTraffic(ctx, h.Reporter, h.config.Load, trafficTarget{
		connection: h.Connection, part: dataset.Whole, directAddresses: addresses,
		shape:          h.config.Data.GetShape(h.config.NodeCount, h.config.ShardCount),
		onAcknowledged: h.flushes.recordAcknowledgement,
	}, h.config.Output)
	if err != nil {
		return err
	}
	stopScanning := testcluster.StartPeriodic(scanInterval, h.scanBucket)
	defer stopScanning()
	go func(abort context.CancelFunc) {
		// The background ends before finish only if it fails.
		<-h.traffic.finished
		abort()
	}(h.Abort)
	h.fillShards()
	scenario.run(h)
	h.waitUntilWritable(time.Now(), nil)

	// The remaining steps run even if the scenario was aborted.
	h.Context, h.Abort = context.WithCancel(ctx)
	defer h.Abort()
	h.HealLinksAndBucket()
	recording, err := h.traffic.finish()
	if err != nil {
		return err
	}
	lastWrite := time.Now()
	h.collectLossReports()
	recording.LossReports = h.losses.reports
	if scenario.isPlanned && h.traffic.failedCallCount > 0 {
		h.AddViolation(verdict.Timing, "%d background calls failed without a fault", h.traffic.failedCallCount)
	}
	h.SleepUntil(lastWrite.Add(guarantee.FlushDeadline))
	h.waitForLateFlushes()
	h.SignalNodes(syscall.SIGKILL, h.ListNodes()...)
	h.Sleep(2 * commitVisibilityDelay)
	stopScanning()
	h.flushes.checkAges(h.Reporter, &h.flushExempt, &h.losses)
	restartFromBucket(h.Cluster)
	a := &auditor{
		Reporter: h.Reporter, cluster: h.Client, allowances: &h.allowances, directory: h.Directory,
		maxOutage: guarantee.FailoverDeadline, erasureDeadline: h.config.getErasureDeadline(),
	}
	a.audit(ctx, recording)
	return nil
}

// waitForLateFlushes keeps the final kill from turning a timing violation into lost writes.
func (h *harness) waitForLateFlushes() {
	for deadline := time.Now().Add(testcluster.RecoveryTimeout); h.IsRunning() &&
		time.Now().Before(deadline); h.Sleep(testcluster.PollInterval) {
		if len(h.flushes.listUnflushed(&h.losses)) == 0 {
			return
		}
	}
}

func (h *harness) scanBucket() {
	if err := h.flushes.scanBucket(); err != nil {
		h.AddViolation(verdict.Safety, "scan the bucket: %v", err)
	}
}

// fillShards puts data in every shard and lets the load reach a steady state.
func (h *harness) fillShards() {
	h.waitUntilWritable(time.Now(), nil)
	h.Sleep(h.config.WarmUp)
}

// restartFromBucket starts the killed nodes with empty disks.
func restartFromBucket(c *testcluster.Cluster) {
	start := time.Now()
	for index, node := range c.Processes.Nodes {
		_ = c.Processes.WaitForExit(c.Context, index) // It reports the kill.
		c.AbortOnError("empty a cache", os.RemoveAll(node.CacheDirectory))
	}
	c.RestartNodes(c.ListNodes()...)
	c.WaitUntilReady()
	c.AddMeasurement("restart from the bucket alone", "%v", verdict.RoundDuration(time.Since(start)))
	// The audit reads far more cold data than any user would, and does not measure the bucket.
	c.ConfigureBucket(bucketserver.Settings{})
}
