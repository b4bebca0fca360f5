package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

func newRunner(options *LoadOptions, shards ShardRange, endpoints []string, standInURL string) (*runner, error) {
	if options.WritesPerNode < 1 {
		return nil, fmt.Errorf("--writes-per-node is %d, expected at least 1", options.WritesPerNode)
	}
	if err := shards.check(options.Size); err != nil {
		return nil, err
	}
	cluster, err := client.New(client.Options{Endpoints: endpoints})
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

func (r *runner) runPhase(ctx context.Context, p *phase) error {
	before, err := countRequestsSince(ctx, r.standInURL, &bucketStats{})
	if err != nil {
		return err
	}
	results := &recorder{startedAt: time.Now(), movedShards: p.movedShards}
	phaseContext, endPhase := context.WithCancel(ctx)
	loadErrs := make(chan error, 1)
	go func() {
		defer endPhase()
		loadErrs <- r.sendLoad(phaseContext, p.traffic, results)
	}()
	if err = p.act(phaseContext); err == nil {
		err = task.Goroutines{}.Sleep(phaseContext, p.duration)
	}
	endPhase()
	if err := errors.Join(<-loadErrs, err); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	result := results.summarize(p.name)
	if result.Bucket, err = countRequestsSince(ctx, r.standInURL, before); err != nil {
		return err
	}
	if result.print(r.shards.PartCount); r.options.Output == "" {
		return nil
	}
	return appendJSONLine(r.options.Output, result)
}
