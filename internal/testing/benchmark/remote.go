package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// Remote is one generator of the main benchmark, for a cluster that someone else runs.
type Remote struct {
	Connection   cli.ClientFlags `embed:""`
	Shape        dataset.Shape   `embed:"" group:"Aged data"`
	Part         dataset.Part    `embed:"" group:"Load"`
	PhaseOptions `group:"Load"`

	StandIn string          `placeholder:"URL" help:"The stand-in, whose requests are then reported."`
	StartAt time.Time       `placeholder:"TIME" help:"RFC 3339 time of the first request."`
	Phases  []phaseArgument `arg:"" help:"Phases, each as NAME or NAME:DURATION. The names are ${traffic_names}."`
}

// phaseArgument has a duration of 0 for that of --duration.
type phaseArgument struct {
	name     string
	duration time.Duration
}

func (a *phaseArgument) UnmarshalText(text []byte) (err error) {
	name, duration, hasDuration := strings.Cut(string(text), ":")
	if !slices.Contains(strings.Split(aged.TrafficNames, ","), name) {
		return fmt.Errorf("the phase is %q, expected one of %s", name, aged.TrafficNames)
	}
	a.name = name
	if hasDuration {
		a.duration, err = time.ParseDuration(duration)
	}
	return err
}

// Measure ends each phase at a fixed time, so that generators stay in step even if one waits for late replies.
func (r *Remote) Measure(ctx context.Context, output io.Writer) (_ verdict.Result, err error) {
	reporter := verdict.NewReporter(output)
	config := r.newConfig(reporter, r.Shape, output)
	config.Part, config.StandInURL = r.Part, r.StandIn
	config.Client, err = r.Connection.Options()
	if err != nil {
		return verdict.Result{}, err
	}
	load, err := aged.NewLoad(ctx, config)
	if err != nil {
		return verdict.Result{}, err
	}
	defer load.Close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	end := cmp.Or(r.StartAt, time.Now())
	sleepUntilEnd := func() { testcluster.SleepFor(ctx, time.Until(end)) }
	sleepUntilEnd()
	for _, phase := range r.Phases {
		end = end.Add(cmp.Or(phase.duration, r.Duration))
		if err := load.RunPhase(ctx, phase.name, sleepUntilEnd); err != nil {
			return reporter.GetResult(), err
		}
	}
	return reporter.GetResult(), ctx.Err()
}
