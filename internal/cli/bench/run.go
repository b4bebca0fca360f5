package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	connectTimeout = 10 * time.Second
	statusTimeout  = 2 * time.Second
	// warmReadsPerOwner opens several connections when the protocol has one for each request.
	warmReadsPerOwner = 8
	progressInterval  = time.Second
)

// statusSource is the part of client.Client that describes the cluster.
type statusSource interface {
	GetStatus(ctx context.Context) (status.Cluster, error)
	GetShards(ctx context.Context) ([]status.Shard, error)
}

// runner is the state that the generators share. It does not change while they run.
type runner struct {
	// clusterID is that of getClusterID when the load begins.
	clusterID    string
	config       *Config
	cluster      statusSource
	shape        Shape
	seed         uint64
	accounts     zipf
	shardCount   int
	sendInterval time.Duration
	// shardGroups is nil unless latency is reported by group.
	shardGroups []string
	generators  []*generator
	outages     *outageTracker
	start       time.Time
}

// Run sends the load, waits for every reply and reads writes back. Wrong answers are counted in the
// report and are not an error.
func Run(ctx context.Context, config Config) (Report, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return Report{}, err
	}
	cluster, err := client.New(config.Client)
	if err != nil {
		return Report{}, err
	}
	defer cluster.Close()
	return runAgainst(ctx, &config, cluster, openTarget)
}

func runAgainst(
	ctx context.Context, config *Config, cluster statusSource, open func(*Config) (target, error),
) (Report, error) {
	connectCtx, cancel := context.WithTimeout(ctx, max(connectTimeout, config.Timeout))
	defer cancel()
	shards, err := cluster.GetShards(connectCtx)
	if err != nil {
		return Report{}, fmt.Errorf("get the cluster's shards: %w", err)
	}
	r, err := newRunner(config, cluster, shards)
	if err != nil {
		return Report{}, err
	}
	// Closing the targets fails their pending requests, which is how cancellation reaches them.
	closeTargets := sync.OnceFunc(func() {
		for _, g := range r.generators {
			_ = g.target.Close()
		}
	})
	defer closeTargets()
	generatorCount := config.chooseGeneratorCount(countOwners(shards))
	for index := range generatorCount {
		target, err := open(config)
		if err != nil {
			return Report{}, err
		}
		r.generators = append(r.generators, newGenerator(r, target, index, generatorCount))
	}
	defer context.AfterFunc(ctx, closeTargets)()
	pollDuring(func() { r.warmConnections(shards) }, r.generators...)
	r.clusterID = getClusterID(r.generators[0].target)
	measurements, err := r.measureLoad(ctx)
	if err != nil {
		return Report{}, err
	}
	var ledger *Ledger
	pollDuring(func() { ledger = r.readBack(ctx, measurements) }, r.generators[0])
	report := measurements.Summarize()
	report.Ledger = ledger
	return report, ctx.Err()
}

func newRunner(config *Config, cluster statusSource, shards []status.Shard) (*runner, error) {
	if len(shards) == 0 {
		return nil, fmt.Errorf("the cluster at %v has no shards yet", config.Client.Endpoints)
	}
	r := &runner{
		config: config, cluster: cluster, shape: Shape{config.KeyCount > 0, config.ValueBytes},
		seed: cmp.Or(config.Seed, rand.Uint64()), shardCount: len(shards), sendInterval: config.chooseSendInterval(),
		accounts: newZipf(min(config.AccountCount, cmp.Or(config.KeyCount, config.AccountCount)), config.ZipfExponent),
	}
	if config.WatchNode == "" && config.HotAccountRate == 0 {
		return r, nil
	}
	isWatched := false
	for _, shard := range shards {
		group := GroupOther
		if config.WatchNode != "" && shard.Owner == config.WatchNode {
			group, isWatched = GroupOwned, true
		} else if slices.Contains(shard.Followers, config.WatchNode) {
			group, isWatched = GroupFollowed, true
		}
		r.shardGroups = append(r.shardGroups, group)
	}
	if config.WatchNode != "" && !isWatched {
		return nil, fmt.Errorf("watch-node %q holds no replica of any shard", config.WatchNode)
	}
	return r, nil
}

func countOwners(shards []status.Shard) int {
	owners := map[string]bool{}
	for _, shard := range shards {
		owners[shard.Owner] = true
	}
	return len(owners)
}

// SelectShard returns the shard of an account.
func SelectShard(account string, shardCount int) int {
	return int(record.SelectShard(record.HashAccount([]byte(account)), shardCount))
}

// warmConnections reads through every generator from every owner, so that no measured request
// waits for routes or a handshake. Failures are left for the load to measure.
func (r *runner) warmConnections(shards []status.Shard) {
	var pending sync.WaitGroup
	readCounts := map[string]int{}
	deadline := time.Now().Add(statusTimeout)
	for index := range uint32(len(shards) * warmReadsPerOwner) {
		account, key := Write{AccountIndex: index}.formatNames(true)
		owner := shards[SelectShard(account, len(shards))].Owner
		readCounts[owner]++
		if readCounts[owner] > warmReadsPerOwner {
			continue
		}
		for _, g := range r.generators {
			pending.Add(1)
			g.target.GetAsync(account, probeCollection, key, deadline, func(client.Record, error) { pending.Done() })
		}
	}
	pending.Wait()
}

func (r *runner) measureLoad(ctx context.Context) (*Measurements, error) {
	r.outages = newOutageTracker(ctx, r.config, r.generators[0].target, r.shardCount)
	r.start = time.Now()
	r.start = r.start.Add(max(0, r.config.StartAt.Sub(r.start)))
	if r.config.RecordTimeline {
		// A partial first or last interval would show as a dip in the rate.
		r.start = r.start.Add(
			(TimelineInterval - time.Duration(r.start.UnixNano())%TimelineInterval) % TimelineInterval)
	}
	loadCtx, stopLoad := context.WithDeadline(ctx, r.start.Add(r.config.Warmup+r.config.Duration))
	defer stopLoad()
	// The deadline does not stop the generators: one that is behind must still send its backlog.
	sendCtx, stopSending := context.WithCancel(ctx)
	defer stopSending()

	measurements := NewMeasurements()
	measurements.Start = r.start.Add(r.config.Warmup)
	var group errgroup.Group
	var sending sync.WaitGroup
	sending.Add(len(r.generators))
	for _, g := range r.generators {
		group.Go(func() error {
			err := g.sendLoad(sendCtx)
			sending.Done()
			// The outage probes go on while any generator has requests in flight.
			pollDuring(sending.Wait, g)
			return err
		})
	}
	group.Go(func() error {
		measurements.Cluster = r.measureUsage(ctx, loadCtx.Done())
		return nil
	})
	group.Go(func() error {
		measurements.GeneratorCPU = r.measureOwnCPU(loadCtx.Done())
		return nil
	})
	if isStopped := r.reportProgress(loadCtx.Done()); isStopped {
		stopLoad()
		stopSending()
	}
	measurements.Duration = min(time.Since(r.start)-r.config.Warmup, r.config.Duration)
	err := group.Wait()
	for _, g := range r.generators {
		measurements.Merge(g.measurements)
	}
	measurements.MaxOutage = max(measurements.MaxOutage, r.outages.finish())
	return measurements, cmp.Or(err, ctx.Err())
}

// reportProgress returns when the load ends, and reports whether Config.Stop ended it.
func (r *runner) reportProgress(loadEnded <-chan struct{}) bool {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-r.config.Stop:
			return true
		case <-loadEnded:
			return false
		case <-ticker.C:
		}
		if r.config.OnProgress == nil {
			continue
		}
		progress := Progress{Elapsed: time.Since(r.start) - r.config.Warmup}
		for _, g := range r.generators {
			g.mutex.Lock()
			counts := g.measurements.Counts
			g.mutex.Unlock()
			progress.Acknowledged += counts.Acknowledged
			progress.Failed += counts.Refused + counts.Unknown + counts.FailedReads
			progress.Wrong += counts.Wrong
			progress.InFlight += g.countInFlight()
		}
		r.config.OnProgress(progress)
	}
}

// waitForWarmup returns false if the load ends first.
func (r *runner) waitForWarmup(loadEnded <-chan struct{}) bool {
	select {
	case <-loadEnded:
		return false
	case <-time.After(time.Until(r.start.Add(r.config.Warmup))):
		return true
	}
}

// measureOwnCPU returns this process's CPU time in the measured period.
func (r *runner) measureOwnCPU(loadEnded <-chan struct{}) time.Duration {
	if !r.waitForWarmup(loadEnded) {
		return 0
	}
	before := getCPUTime()
	<-loadEnded
	return getCPUTime() - before
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureUsage compares the cluster's status at both ends of the measured period.
func (r *runner) measureUsage(ctx context.Context, loadEnded <-chan struct{}) *ClusterUsage {
	getNodes := func() ([]status.Node, time.Time, error) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		cluster, err := r.cluster.GetStatus(ctx)
		return cluster.Nodes, time.Now(), err
	}
	if !r.waitForWarmup(loadEnded) {
		return nil
	}
	before, startTime, startErr := getNodes()
	<-loadEnded
	after, endTime, endErr := getNodes()
	if startErr != nil || endErr != nil {
		return nil
	}
	return ComputeUsage(before, after, endTime.Sub(startTime))
}

func (r *runner) readBack(ctx context.Context, measurements *Measurements) *Ledger {
	ledger := &Ledger{Shape: r.shape, clusterID: r.clusterID}
	for _, g := range r.generators {
		ledger.Chunks = append(ledger.Chunks, g.receipts.takeChunks()...)
	}
	if r.config.SkipReadBack {
		return ledger
	}
	counts := ledger.ReadBack(ctx, r.generators[0].target, r.config.Timeout, func(mismatch Mismatch) {
		measurements.recordMismatch(mismatch)
		if r.config.OnMismatch != nil {
			r.config.OnMismatch(mismatch)
		}
	})
	measurements.Verified, measurements.Unverified = counts.Verified, counts.Unverified
	return ledger
}
