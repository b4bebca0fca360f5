package aged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	// TrafficNames are the phases with traffic of their own. Any other has that of the first.
	TrafficNames = "steady,spike,uniform,history-lists,history-gets"

	spikeFactor = 3
	// historyReadsPerNode a second stay within a node's share of the bucket's GETs.
	historyReadsPerNode = 15
)

// Options are the flags of every command that sends this load.
type Options struct {
	Mix           string        `default:"social" enum:"social,newest" help:"social, or newest for short pages only."`
	ReadsPerWrite uint          `placeholder:"N" help:"Reads for each write (default: 2)."`
	ClientCount   uint          `name:"clients" placeholder:"N" help:"Clients that share the calls (default: 1)."`
	HTTP          bool          `help:"Send the calls to each owner's HTTP API."`
	AnyNode       bool          `help:"With --http, send them to all nodes in turn, which forward them."`
	Uniform       bool          `help:"Draw aged accounts uniformly in all phases, instead of by Zipf."`
	ZipfExponent  float64       `name:"zipf" placeholder:"EXPONENT" help:"Skew of the aged accounts (default: 0.99)."`
	Used          bool          `help:"Accept the creations and deletions of earlier loads on this data set."`
	Interval      time.Duration `default:"1s" help:"Resolution of --output."`
	Output        string        `placeholder:"FILE" help:"Append each interval's latencies as JSON, for the report command."`

	SpikeStart time.Time `and:"spike" placeholder:"TIME" help:"RFC 3339 time from which the rate is tripled."`
	SpikeEnd   time.Time `and:"spike" placeholder:"TIME" help:"RFC 3339 time until which it is."`
}

func (o *Options) getRateFactor(at time.Time) float64 {
	if at.After(o.SpikeStart) && at.Before(o.SpikeEnd) {
		return spikeFactor
	}
	return 1
}

// Config describes the load of one process, which must be the only one that writes the aged accounts of Part.
type Config struct {
	Options
	Client client.Options
	// OtherSystem, unless nil, gets the calls instead of a cluster.
	OtherSystem Caller
	Shape       dataset.Shape
	Part        dataset.Part
	// HotClientCount further clients send the hot pages of RunStep.
	HotClientCount uint
	// Rate is the whole cluster's writes a second, outside a spike.
	Rate float64
	// StandInURL, unless empty, adds the bucket's requests to the measurements.
	StandInURL string
	// Summaries receives each phase's measurements.
	Summaries io.Writer
	// OnWrite, which may be nil, and OnMismatch are called concurrently.
	OnWrite    func(bench.WriteOutcome)
	OnMismatch func(bench.Mismatch)
}

// NewLoad returns a load that sends nothing before RunPhase.
func NewLoad(ctx context.Context, config Config) (*Load, error) {
	if isValid := config.Rate > 0 && config.Interval > 0; !isValid {
		return nil, fmt.Errorf("the rate is %v and --interval is %v, expected positive values",
			config.Rate, config.Interval)
	}
	if isValid := config.ZipfExponent >= 0; !isValid {
		return nil, fmt.Errorf("--zipf is %v, expected a positive exponent", config.ZipfExponent)
	}
	if err := config.Part.Check(config.Shape); err != nil {
		return nil, err
	}
	revisions, err := dataset.ComputeRevisions(ctx, config.Shape, config.Part)
	if err != nil {
		return nil, err
	}
	l := &Load{
		config: config, firstKeyUs: time.Now().UnixMicro(), hotPageAccountIndex: findHotPageAccount(config.Shape),
	}
	l.verified = newVerifiedRecords(config.Shape.CountAccounts())
	l.latestKeyUs.Store(l.firstKeyUs)
	for range hotCollectionCount + config.Shape.CountShards() {
		l.ledgers = append(l.ledgers, newLedger(revisions, config.Used))
	}
	l.accounts = newPartAccounts(config.Shape, config.Part, cmp.Or(config.ZipfExponent, defaultZipfExponent))
	if err := l.openClients(ctx); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// CountFailures returns the number of calls that were refused or timed out.
func (l *Load) CountFailures() int64 { return l.failureCount.Load() }

func (l *Load) getMix() mix {
	return mixes[l.config.Mix](float64(cmp.Or(l.config.ReadsPerWrite, defaultReadsPerWrite)))
}

func (l *Load) getTraffic(phaseName string) traffic {
	t := traffic{mix: l.getMix(), rate: l.config.Rate, isUniform: l.config.Uniform, callers: l.callers}
	historyRate := float64(historyReadsPerNode * l.config.Shape.Nodes)
	switch phaseName {
	case "spike", "uniform":
		t.rate, t.isUniform = spikeFactor*t.rate, t.isUniform || phaseName == "uniform"
	case "history-lists":
		t.mix, t.rate = newShortPageMix(distribution[requestKind]{{kindHistoryList, 1}}), historyRate
	case "history-gets":
		t.mix, t.rate = newShortPageMix(distribution[requestKind]{{kindHistoryGet, 1}}), historyRate
	}
	return t
}

// RunPhase sends load until run returns, waits for the replies and prints the measurements.
func (l *Load) RunPhase(ctx context.Context, name string, run func()) error {
	result, err := l.runTraffic(ctx, name, run, l.getTraffic(name))
	if result != nil {
		result.PrintSummary(l.config.Summaries)
		l.lastLatencies = result.GetLatencies()
	}
	return err
}

// runTraffic returns nil only if it has sent nothing.
func (l *Load) runTraffic(ctx context.Context, name string, run func(), all ...traffic) (*PhaseResult, error) {
	result := &PhaseResult{partCount: l.config.Part.PartCount}
	l.sampleBucket(ctx, time.Now(), result.bucket.addSample)
	nodesBefore, cpuBefore := l.getNodes(ctx), getProcessCPUTime()
	results, err := l.newRecorder(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	phaseContext, endPhase := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, t := range all {
		tasks.Go(func() { l.sendLoad(phaseContext, t, results) })
	}
	tasks.Go(func() { err = l.outputIntervals(phaseContext, results) })
	run()
	result.recorder, result.duration = results, time.Since(results.startedAt)
	result.generatorCPUTime = getProcessCPUTime() - cpuBefore
	endPhase()
	result.nodes = bench.ComputeUsage(nodesBefore, l.getNodes(ctx), result.duration)
	tasks.Wait()
	err = errors.Join(err, l.writeOutput(results.takeFinished(false)))
	l.sampleBucket(ctx, time.Now(), result.bucket.addSample)
	return result, err
}

// newRecorder starts a phase with the present owners.
func (l *Load) newRecorder(ctx context.Context, phaseName string) (*recorder, error) {
	if l.client == nil {
		return &recorder{phaseName: phaseName, startedAt: time.Now(), intervalLength: l.config.Interval}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	routes, err := l.client.GetRoutes(ctx)
	if err != nil {
		return nil, err
	}
	shardCount := l.config.Shape.CountShards()
	if len(routes.Owners) != shardCount {
		return nil, fmt.Errorf("the cluster has %d shards, and the data set %d", len(routes.Owners), shardCount)
	}
	owners := make([]atomic.Pointer[shardOwner], len(routes.Owners))
	for shard, node := range routes.Owners {
		owners[shard].Store(new(shardOwner))
		if node >= 0 {
			owners[shard].Load().address = routes.Nodes[node].Address
		}
	}
	return &recorder{phaseName: phaseName, startedAt: time.Now(), intervalLength: l.config.Interval,
		owners: owners}, nil
}

// getNodes returns nil if the cluster does not answer.
func (l *Load) getNodes(ctx context.Context) []client.NodeStatus {
	if l.client == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, testcluster.PollTimeout)
	defer cancel()
	cluster, _ := l.client.GetStatus(ctx)
	return cluster.Nodes
}

// outputIntervals writes the stand-in's counts and the finished intervals at the start of each interval.
func (l *Load) outputIntervals(ctx context.Context, results *recorder) (err error) {
	for err == nil {
		start := time.Now().Truncate(l.config.Interval).Add(l.config.Interval)
		if !testcluster.SleepFor(ctx, time.Until(start)) {
			break
		}
		lines := results.takeFinished(true)
		l.sampleBucket(ctx, start, func(sample *interval) { lines = append(lines, sample) })
		err = l.writeOutput(lines)
	}
	return err
}

// sampleBucket passes the stand-in's counts to add. A stand-in that does not answer costs only that sample.
func (l *Load) sampleBucket(ctx context.Context, at time.Time, add func(*interval)) {
	if l.config.StandInURL == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), testcluster.PollTimeout)
	defer cancel()
	stats, err := testcluster.FetchBucketStats(ctx, l.config.StandInURL)
	if err != nil {
		printLine(l.config.Summaries, "the stand-in's counts are unavailable: %v", err)
		return
	}
	add(&interval{Time: at, Bucket: &stats})
}

func (l *Load) writeOutput(lines []*interval) error {
	if l.config.Output == "" {
		return nil
	}
	return appendIntervals(l.config.Output, lines)
}

func printLine(w io.Writer, format string, arguments ...any) {
	fmt.Fprintf(w, format+"\n", arguments...)
}
