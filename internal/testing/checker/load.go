package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/checker/computed"
	"github.com/wuhollow/qshard/internal/testing/checker/consumergroup"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	maxRunDuration   = 7 * 24 * time.Hour
	maxMismatchCount = 1 << 20
)

// Load describes the traffic of a run.
type Load struct {
	Rate       float64 `default:"2000" help:"Background writes a second, of all parts together."`
	ReadRatio  float64 `default:"1" help:"Background reads for each write."`
	KeyCount   int     `name:"keys" placeholder:"N" help:"Overwrite N records instead of writing new keys."`
	ValueBytes int     `name:"value-size" default:"1024" help:"Bytes in a background value."`

	IsAged bool         `name:"aged" help:"The background is the benchmark's load on aged data, at --rate."`
	Aged   aged.Options `embed:""`

	HistoryRate   float64            `default:"600" help:"Operations a second that are checked for linearizability."`
	Sequential    sequential.Options `embed:""`
	ConsumerCount int                `name:"consumers" default:"2" help:"Consumers of the change stream; 0 for none."`
	Bridge        string             `placeholder:"COMMAND" help:"Adds a client in another language."`
	Seed          uint64             `default:"1" help:"Seed of the faults and the load."`
}

// newBridge returns nil without --bridge.
func (l *Load) newBridge(ctx context.Context, connection cli.ClientFlags) *exec.Cmd {
	if l.Bridge == "" {
		return nil
	}
	bridge := exec.CommandContext(ctx, "sh", "-c", "exec "+l.Bridge)
	bridge.Env, bridge.Stderr = append(os.Environ(), testcluster.FormatEnvironment(connection)...), os.Stderr
	return bridge
}

// trafficTarget is the cluster and the shards that one process loads.
type trafficTarget struct {
	connection cli.ClientFlags
	part       dataset.Part
	shape      dataset.Shape
	// directAddresses and onAcknowledged may be nil. They are those of workload.Config, but onAcknowledged also
	// receives the background's writes.
	directAddresses map[string]string
	onAcknowledged  func(shard int, position record.Position, acknowledgedAt time.Time)
}

// traffic is the running load: the background, the conflicting and the sequential clients, and the consumers.
type traffic struct {
	observer
	*verdict.Reporter
	trafficTarget
	clusterVersion int
	routes         *workload.Routes
	recorder       *workload.Recorder
	stopSequential func() *sequential.Recording
	stopComputed   func() []*computed.Account
	stopGroup      func()
	probeClient    *client.Client
	stopReadProbes func() []readOutage

	stop chan struct{}
	// finished is closed when the background has ended, and failedCallCount and err are set.
	finished          chan struct{}
	acknowledgedCount atomic.Int64
	failedCallCount   int64
	err               error

	mismatchMutex sync.Mutex
	recording     Recording
}

func startTraffic(
	ctx context.Context, r *verdict.Reporter, load Load, target trafficTarget, output io.Writer,
) (*traffic, error) {
	options, err := target.connection.Options()
	if err != nil {
		return nil, err
	}
	t := &traffic{Reporter: r, trafficTarget: target, stop: make(chan struct{}), finished: make(chan struct{})}
	t.outages = map[[2]int64]shardInterval{}
	if err := t.beginRecording(ctx); err != nil {
		return nil, err
	}
	load.Seed += uint64(target.part.Part)
	runBackground := func() error { return t.runBench(ctx, load, options) }
	if load.IsAged {
		agedLoad, err := aged.NewLoad(ctx, aged.Config{
			Options: load.Aged, Client: options, Shape: target.shape, Part: target.part, Rate: load.Rate,
			Summaries: output, OnWrite: t.recordWrite, OnMismatch: t.recordMismatch,
		})
		if err != nil {
			return nil, err
		}
		runBackground = func() error { return t.runAged(ctx, agedLoad) }
	}
	if err := t.startClients(ctx, load, options); err != nil {
		return nil, err
	}
	go func() {
		defer close(t.finished)
		t.err = runBackground()
	}()
	return t, nil
}

func (t *traffic) beginRecording(ctx context.Context) error {
	cluster, err := fetchStatus(ctx, t.connection, testcluster.RecoveryTimeout)
	if err != nil {
		return err
	}
	if cluster.Shards.Total == 0 {
		return errors.New("the cluster has no shards yet")
	}
	t.clusterVersion = cluster.ClusterVersion
	t.recording = Recording{
		ShardCount: cluster.Shards.Total, Part: t.part, EarlierReports: cluster.LossReports, Placements: placementLog{},
	}
	return t.part.CheckShards(cluster.Shards.Total)
}

// startClients starts all but the background.
func (t *traffic) startClients(ctx context.Context, load Load, options client.Options) (err error) {
	if load.Sequential.StepInterval <= 0 {
		return fmt.Errorf("--step-interval is %v, expected a positive duration", load.Sequential.StepInterval)
	}
	t.routes, err = workload.OpenRoutes(options, load.newBridge(ctx, t.connection))
	if err != nil {
		return err
	}
	r := &t.recording
	r.Routes = t.routes.ListNames()
	if load.ConsumerCount > 0 {
		r.Changes, err = startChangeMonitor(ctx, t.Reporter, options, r, load)
		if err != nil {
			return err
		}
	}
	// A group reads all shards, which one of several processes could not keep up with.
	if load.ConsumerCount > 0 && t.part.PartCount == 1 && t.clusterVersion >= consumergroup.MinClusterVersion {
		r.Group, t.stopGroup, err = consumergroup.Start(ctx, t.Reporter, options, r.ShardCount)
		if err != nil {
			return err
		}
	}
	t.recorder, err = workload.Start(ctx, workload.Config{
		Routes: t.routes, ShardCount: r.ShardCount, Shards: t.part.ListShards(r.ShardCount),
		Rate: load.HistoryRate, Seed: load.Seed, DirectAddresses: t.directAddresses,
		OnAcknowledged: t.onAcknowledged, OnShardStatus: r.Placements.addSample,
	})
	if err == nil {
		t.probeClient, err = client.New(options)
	}
	if err == nil {
		t.stopSequential = sequential.Start(ctx, t.Reporter, t.routes, load.Sequential, r.ShardCount, t.part)
		t.stopComputed = computed.Start(ctx, t.routes, r.ShardCount, t.part.ListShards(r.ShardCount))
		t.stopReadProbes = startReadProbes(ctx, t.probeClient, r.ShardCount, t.part.ListShards(r.ShardCount))
	}
	return err
}

func (t *traffic) runBench(ctx context.Context, load Load, options client.Options) error {
	report, err := bench.Run(ctx, bench.Config{
		Client: options, Rate: load.Rate / float64(t.part.PartCount), Duration: maxRunDuration, Stop: t.stop,
		Seed: load.Seed, ZipfExponent: 0.99, KeyCount: load.KeyCount, ValueBytes: load.ValueBytes,
		ReadRatio: load.ReadRatio, ListRatio: 0.5, VerifyAll: true, SkipReadBack: true,
		OnWrite: t.recordWrite, OnMismatch: t.recordMismatch,
	})
	if err != nil {
		return err
	}
	t.recording.Ledger, t.failedCallCount = *report.Ledger, report.Refused+report.Unknown+report.FailedReads
	t.AddMeasurement("background writes", "%.0f/s: %d acknowledged, %d refused, %d unknown; %v",
		report.WritesPerSecond, report.Acknowledged, report.Refused, report.Unknown, report.Write)
	t.AddMeasurement("background reads", "%.0f/s, %d failed; %v", report.ReadsPerSecond, report.FailedReads,
		report.Read)
	t.AddMeasurement("longest outage", "%.1f ms", report.MaxOutage)
	for _, cause := range slices.Sorted(maps.Keys(report.FailureCounts)) {
		t.AddMeasurement("background failures", "%d × %s", report.FailureCounts[cause], cause)
	}
	return nil
}

func (t *traffic) runAged(ctx context.Context, load *aged.Load) error {
	defer load.Close()
	err := load.RunPhase(ctx, "steady", func() { <-t.stop })
	t.recording.AgedWrites, t.failedCallCount = load.GetWrites(), load.CountFailures()
	return err
}

func (t *traffic) recordWrite(outcome bench.WriteOutcome) {
	t.observeWrite(outcome)
	if outcome.Err != nil {
		return
	}
	if t.onAcknowledged != nil {
		t.onAcknowledged(outcome.Shard, outcome.Position, outcome.Completed)
	}
	if outcome.IsProbe {
		return
	}
	t.acknowledgedCount.Add(1)
	if t.recording.Changes != nil && t.part.Contains(outcome.Shard) {
		t.recording.Changes.Live.recordAcknowledgement(outcome.Shard, outcome.Position, outcome.Scheduled)
	}
	if t.recording.Group != nil {
		t.recording.Group.AddAcknowledgement(outcome.Shard, outcome.Position, outcome.Scheduled)
	}
}

func (t *traffic) recordMismatch(mismatch bench.Mismatch) {
	t.mismatchMutex.Lock()
	defer t.mismatchMutex.Unlock()
	if len(t.recording.Mismatches) < maxMismatchCount {
		t.recording.Mismatches = append(t.recording.Mismatches, mismatch)
	}
}

// finish stops the load.
func (t *traffic) finish() (*Recording, error) {
	r := &t.recording
	close(t.stop)
	if r.Changes != nil {
		r.Changes.stopConsumers()
	}
	if r.Group != nil {
		t.stopGroup()
	}
	r.ReadOutages = t.stopReadProbes()
	r.Computed, r.Sequential, r.Accounts = t.stopComputed(), t.stopSequential(), t.recorder.Stop()
	<-t.finished
	if err := errors.Join(t.err, t.routes.Close(), t.probeClient.Close()); err != nil {
		return nil, fmt.Errorf("the load failed: %w", err)
	}
	if t.acknowledgedCount.Load() == 0 {
		t.AddViolation(verdict.Safety, "no background write was acknowledged, so the run proves nothing")
	}
	r.Outages = slices.Collect(maps.Values(t.outages))
	return r, nil
}
