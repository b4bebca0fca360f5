package aged

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// historyReadsPerNode a second stay within a node's share of the bucket's GETs.
const historyReadsPerNode = 15

// phase is a period of constant traffic.
type phase struct {
	name    string
	traffic traffic
	// act runs under the traffic, which goes on for duration after it.
	act      func(context.Context) error
	duration time.Duration
}

// runner measures phases on a running cluster.
type runner struct {
	*generator
	options    *LoadOptions
	standInURL string
}

func newRunner(
	ctx context.Context, options *LoadOptions, part dataset.Part, connection client.Options, standInURL string,
) (*runner, error) {
	if options.WritesPerNode < 1 || options.Interval <= 0 {
		return nil, fmt.Errorf("--writes-per-node is %d and --interval is %v, expected positive values", options.WritesPerNode, options.Interval)
	}
	if err := part.Check(options.Shape); err != nil {
		return nil, err
	}
	cluster, err := client.New(connection)
	if err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, cluster, options, part)
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return &runner{g, options, standInURL}, nil
}

// newPhase returns a phase without an action.
func (r *runner) newPhase(name string) *phase {
	t := traffic{mixes[r.options.Mix], float64(r.options.WritesPerNode * r.shape.Nodes), r.options.Uniform}
	historyRate := float64(historyReadsPerNode * r.shape.Nodes)
	switch name {
	case "spike", "uniform":
		t.rate, t.isUniform = spikeFactor*t.rate, t.isUniform || name == "uniform"
	case "history-lists":
		t.mix, t.rate = newShortPageMix(distribution[requestKind]{{kindHistoryList, 1}}), historyRate
	case "history-gets":
		t.mix, t.rate = newShortPageMix(distribution[requestKind]{{kindHistoryGet, 1}}), historyRate
	}
	return &phase{name: name, traffic: t, act: func(context.Context) error { return nil }, duration: r.options.Duration}
}

// newRecorder starts a phase with the present owners.
func (r *runner) newRecorder(ctx context.Context, phaseName string) (*recorder, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	routes, err := r.client.GetRoutes(ctx)
	if err != nil {
		return nil, err
	}
	if len(routes.Owners) != len(r.ledgers) {
		return nil, fmt.Errorf("the cluster has %d shards, and the data set %d", len(routes.Owners), len(r.ledgers))
	}
	owners := make([]shardOwner, len(routes.Owners))
	for shard, node := range routes.Owners {
		if node >= 0 {
			owners[shard].address = routes.Nodes[node].Address
		}
	}
	return &recorder{phaseName: phaseName, startedAt: time.Now(), intervalLength: r.options.Interval, owners: owners}, nil
}

// getNodes returns nil if the cluster does not answer.
func (r *runner) getNodes(ctx context.Context) []client.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	cluster, _ := r.client.GetStatus(ctx)
	return cluster.Nodes
}

// runPhase prints the phase's figures even if it ends early.
func (r *runner) runPhase(ctx context.Context, p *phase) error {
	var usage bucketUsage
	r.sampleBucket(ctx, time.Now(), usage.addSample)
	nodesBefore := r.getNodes(ctx)
	results, err := r.newRecorder(ctx, p.name)
	if err != nil {
		return err
	}
	phaseContext, endPhase := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	var outputErr error
	tasks.Go(func() { r.sendLoad(phaseContext, p.traffic, results) })
	tasks.Go(func() {
		defer endPhase()
		outputErr = r.outputIntervals(phaseContext, results)
	})
	err = p.act(phaseContext)
	if err == nil {
		err = task.Goroutines{}.Sleep(phaseContext, p.duration)
	}
	nodeUsage := bench.ComputeUsage(nodesBefore, r.getNodes(ctx), time.Since(results.startedAt))
	endPhase()
	tasks.Wait()
	err = errors.Join(err, outputErr, r.writeOutput(results.takeFinished(false)))
	r.sampleBucket(ctx, time.Now(), usage.addSample)
	results.printSummary()
	if nodeUsage != nil {
		report("  nodes' CPU: %.0f µs for a write and its reads", nodeUsage.CPUMicrosecondsPerWrite)
	}
	// This assumes that each generator has sent as many reads.
	usage.printSummary(results.total.getGroup(groupReads).Count * int64(r.part.PartCount))
	if err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// outputIntervals writes the stand-in's counts and the finished intervals at the start of each interval, until ctx ends.
func (r *runner) outputIntervals(ctx context.Context, results *recorder) (err error) {
	for err == nil {
		start := time.Now().Truncate(r.options.Interval).Add(r.options.Interval)
		if (task.Goroutines{}).Sleep(ctx, time.Until(start)) != nil {
			break
		}
		lines := results.takeFinished(true)
		r.sampleBucket(ctx, start, func(sample *interval) { lines = append(lines, sample) })
		err = r.writeOutput(lines)
	}
	return err
}

// sampleBucket passes the stand-in's counts to add. A stand-in that does not answer costs only that sample.
func (r *runner) sampleBucket(ctx context.Context, at time.Time, add func(*interval)) {
	if r.standInURL == "" {
		return
	}
	if stats, err := fetchBucketStats(context.WithoutCancel(ctx), r.standInURL); err != nil {
		report("the stand-in's counts are unavailable: %v", err)
	} else {
		add(&interval{Time: at, Bucket: stats})
	}
}

func (r *runner) writeOutput(lines []*interval) error {
	if r.options.Output == "" {
		return nil
	}
	return appendIntervals(r.options.Output, lines)
}
