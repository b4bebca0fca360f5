// Command pgcapacity gives PostgreSQL the data, the CPUs and the checked load of `qshard-check capacity --pending`.
// It is a module of its own, so that qshard does not depend on the driver. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/benchmark"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const warmUpDuration = 10 * time.Second

type options struct {
	Bin  string `required:"" type:"existingdir" help:"Directory of initdb and postgres."`
	Dir  string `required:"" type:"path" help:"Directory that keeps the loaded data, and the three copies of a run."`
	Port int    `default:"15432" help:"Port of the primary. The standbys take the next two."`

	Cores       int           `default:"8" help:"CPUs of the primary. Its two standbys share as many."`
	Pending     []int         `default:"1000" help:"Pending requests of each step."`
	Connections []int         `default:"8" help:"Repeat the steps with so many connections for reads, and for writes."`
	Hold        time.Duration `default:"60s" help:"Length of a step."`

	dataset.Accounts `embed:""`
	Uniform          bool `help:"Draw accounts uniformly, instead of by Zipf."`
	ReadsPerWrite    uint `placeholder:"N" help:"Reads for each write (default: 2)."`
}

func main() {
	var o options
	parser := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	stop()
	parser.FatalIfErrorf(err)
}

func (o *options) run(ctx context.Context) error {
	cpus, err := benchmark.DivideCPUs(o.Cores)
	if err != nil {
		return err
	}
	shape := o.GetShape(1, dataset.ShardsPerNode)
	template, err := o.buildTemplate(ctx, shape)
	if err != nil {
		return fmt.Errorf("load the data: %w", err)
	}
	stopServers, err := o.startServers(ctx, template, cpus)
	defer stopServers()
	if err != nil {
		return fmt.Errorf("start the servers: %w", err)
	}
	defer runtime.KeepAlive(benchmark.PrepareHeap())
	if err := cpus.PinGenerator(); err != nil {
		return err
	}
	return o.measure(ctx, shape)
}

func (o *options) measure(ctx context.Context, shape dataset.Shape) error {
	var wrongCount atomic.Int64
	calls := newCaller()
	load, err := aged.NewLoad(ctx, aged.Config{
		Options: aged.Options{
			Mix: "social", Uniform: o.Uniform, ReadsPerWrite: o.ReadsPerWrite, Interval: time.Second,
		},
		OtherSystem: calls, Shape: shape, Part: dataset.Whole, Rate: 1, Summaries: os.Stdout,
		OnMismatch: func(mismatch bench.Mismatch) {
			if wrongCount.Add(1) == 1 {
				fmt.Println("wrong answer:", mismatch)
			}
		},
	})
	if err != nil {
		return err
	}
	defer load.Close()
	runStep := func(name string, connectionCount, pendingCount int, duration time.Duration) error {
		if err := calls.connect(ctx, o.Port, connectionCount); err != nil {
			return err
		}
		result, err := load.RunStep(ctx, aged.Step{PendingCount: pendingCount}, func() {
			select {
			case <-time.After(duration):
			case <-ctx.Done():
			}
		})
		fmt.Printf("%s: 2 x %d connections, %v\n", name, connectionCount, result)
		return errors.Join(err, ctx.Err())
	}
	err = runStep("warm-up", o.Connections[0], o.Pending[0], min(warmUpDuration, o.Hold))
	for _, connectionCount := range o.Connections {
		for _, pendingCount := range o.Pending {
			if err == nil {
				err = runStep("hold", connectionCount, pendingCount, o.Hold)
			}
		}
	}
	if wrongCount.Load() > 0 {
		err = errors.Join(err, fmt.Errorf("%d answers were wrong", wrongCount.Load()))
	}
	return err
}
