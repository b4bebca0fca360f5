package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/task"
)

// historyReadsPerNode a second stay within a node's share of the bucket's GETs.
const historyReadsPerNode = 15

// phase is a period of constant traffic.
type phase struct {
	name    string
	traffic traffic
	// act runs under the traffic, which goes on for duration after it.
	act         func(context.Context) error
	duration    time.Duration
	movedShards map[int]bool
}

// runner measures phases on a running cluster.
type runner struct {
	*generator
	options    *LoadOptions
	standInURL string
}

func newRunner(options *LoadOptions, shards ShardRange, connection client.Options, standInURL string) (*runner, error) {
	if options.WritesPerNode < 1 || options.Interval <= 0 {
		return nil, fmt.Errorf("--writes-per-node is %d and --interval is %v, expected positive values", options.WritesPerNode, options.Interval)
	}
	if err := shards.check(options.Size); err != nil {
		return nil, err
	}
	cluster, err := client.New(connection)
	if err != nil {
		return nil, err
	}
	return &runner{newGenerator(cluster, options.Size, shards), options, standInURL}, nil
}

// newPhase returns a phase without an action.
func (r *runner) newPhase(name string) *phase {
	writesPerSecond := r.options.WritesPerNode * r.size.Nodes
	p := &phase{name: name, traffic: newMixedTraffic(writesPerSecond, false), act: func(context.Context) error { return nil }, duration: r.options.Duration}
	newHistoryTraffic := func(kind requestKind) traffic {
		return traffic{float64(historyReadsPerNode * r.size.Nodes), true, func(*rand.Rand) requestKind { return kind }}
	}
	switch name {
	case "spike", "uniform":
		p.traffic = newMixedTraffic(spikeFactor*writesPerSecond, name == "uniform")
	case "history-lists":
		p.traffic = newHistoryTraffic(kindHistoryList)
	case "history-gets":
		p.traffic = newHistoryTraffic(kindHistoryGet)
	}
	return p
}

// runPhase prints the phase's figures even if it ends early.
func (r *runner) runPhase(ctx context.Context, p *phase) error {
	var usage bucketUsage
	r.sampleBucket(ctx, time.Now(), usage.addSample)
	results := &recorder{phase: p, startedAt: time.Now(), intervalLength: r.options.Interval}
	phaseContext, endPhase := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	var outputErr error
	tasks.Go(func() { r.sendLoad(phaseContext, p.traffic, results) })
	tasks.Go(func() {
		defer endPhase()
		outputErr = r.outputIntervals(phaseContext, results)
	})
	err := p.act(phaseContext)
	if err == nil {
		err = task.Goroutines{}.Sleep(phaseContext, p.duration)
	}
	endPhase()
	tasks.Wait()
	err = errors.Join(err, outputErr, r.writeOutput(results.takeFinished(false)))
	r.sampleBucket(ctx, time.Now(), usage.addSample)
	results.printSummary()
	// This assumes that each generator has sent as many reads.
	usage.printSummary(results.total.Reads.Count * int64(r.shards.PartCount))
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
