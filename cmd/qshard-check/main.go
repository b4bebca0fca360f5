// Command qshard-check checks and measures clusters of real processes. See docs/internals/testing.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/benchmark"
	"github.com/wuhollow/qshard/internal/testing/benchmark/storagesteps"
	"github.com/wuhollow/qshard/internal/testing/checker"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

type commands struct {
	Run        runCommand        `cmd:"" group:"local" help:"Check the guarantees through scenarios of faults."`
	List       listCommand       `cmd:"" group:"local" help:"List those scenarios."`
	Benchmark  benchmarkCommand  `cmd:"" group:"local" help:"Measure an application's load on aged data."`
	Capacity   capacityCommand   `cmd:"" group:"local" help:"Find the highest rate of that load that a node holds."`
	Count      countCommand      `cmd:"" group:"local" help:"Measure that load with the table counts of old data."`
	Shape      shapeCommand      `cmd:"" group:"local" help:"Measure that load with disks for a part of the data."`
	Throughput throughputCommand `cmd:"" group:"local" help:"Measure high rates and failovers on a new cluster."`
	Standby    standbyCommand    `cmd:"" group:"local" help:"Measure a distant standby's lag, and its cost to the source."`
	Storage    storageCommand    `cmd:"" group:"local" help:"Measure memory, cold reads and space."`

	Record   recordCommand           `cmd:"" group:"remote" help:"Record load while someone else injects faults."`
	Audit    auditCommand            `cmd:"" group:"remote" help:"Check a recording against what a cluster now holds."`
	Build    dataset.BuildCommand    `cmd:"" group:"remote" help:"Store a part of the aged data in a bucket."`
	Load     loadCommand             `cmd:"" group:"remote" help:"Send a part of the benchmark's load."`
	Report   aged.ReportCommand      `cmd:"" group:"remote" help:"Merge the --output files of a run."`
	Rollback dataset.RollbackCommand `cmd:"" group:"remote" help:"Damage unwritten aged accounts, and roll them back."`
	Compare  dataset.CompareCommand  `cmd:"" group:"remote" help:"Compare an idle restored cluster with its source."`

	RecordSegments checker.SegmentRecorder `cmd:"" group:"remote" help:"Record when a stand-in stores each log entry."`
	LightClients   checker.LightClients    `cmd:"" hidden:"" help:"Run a part of the clients of many-clients."`
}

type runCommand struct {
	checker.Config
	Scenarios []string `arg:"" enum:"all,${scenarios}" help:"Scenarios to run, each on a new cluster, or 'all'."`
	JSON      bool     `name:"json" help:"Print each result as a line of JSON, and events on standard error."`
}

// Run runs every scenario, even after a failure.
func (c *runCommand) Run(ctx context.Context) error {
	removeBinary, err := c.BuildBinary(ctx)
	if err != nil {
		return err
	}
	defer removeBinary()
	if slices.Contains(c.Scenarios, "all") {
		c.Scenarios = listScenarioNames()
	}
	for _, name := range c.Scenarios {
		err = errors.Join(err, printVerdict(ctx, name, c.JSON,
			func(ctx context.Context, w io.Writer) (verdict.Result, error) {
				c.Scenario, c.Output = name, w
				return checker.Run(ctx, c.Config)
			}))
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

type (
	listCommand       struct{}
	benchmarkCommand  struct{ benchmark.Main }
	capacityCommand   struct{ benchmark.Capacity }
	countCommand      struct{ benchmark.Count }
	shapeCommand      struct{ benchmark.Shape }
	throughputCommand struct{ benchmark.Throughput }
	standbyCommand    struct{ benchmark.Standby }
	storageCommand    struct{ storagesteps.Options }
	loadCommand       struct{ benchmark.Remote }
	recordCommand     struct{ checker.RecordOptions }
	auditCommand      struct{ checker.AuditOptions }
)

func (listCommand) Run() error {
	for _, scenario := range checker.Scenarios {
		fmt.Printf("%-26s %s\n", scenario.Name, scenario.Summary)
	}
	return nil
}

func (c *benchmarkCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "benchmark", &c.Cluster, c.Measure)
}

func (c *capacityCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "capacity", &c.Cluster, c.Measure)
}

func (c *standbyCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "standby", &c.Cluster, c.Measure)
}

func (c *countCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "count", &c.Cluster, c.Measure)
}

func (c *shapeCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "shape", &c.Cluster, c.Measure)
}

func (c *throughputCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "throughput", &c.Cluster, c.Measure)
}

func (c *storageCommand) Run(ctx context.Context) error {
	return measureLocally(ctx, "storage", &c.Cluster, c.Measure)
}

func (c *loadCommand) Run(ctx context.Context) error {
	return printVerdict(ctx, "load", c.Connection.JSON, c.Measure)
}

func (c *recordCommand) Run(ctx context.Context) error {
	return printVerdict(ctx, "record", c.Connection.JSON, c.Record)
}

func (c *auditCommand) Run(ctx context.Context) error {
	return printVerdict(ctx, "audit", c.Connection.JSON, c.Audit)
}

type check func(ctx context.Context, events io.Writer) (verdict.Result, error)

func measureLocally(ctx context.Context, name string, cluster *testcluster.Options, measure check) error {
	removeBinary, err := cluster.BuildBinary(ctx)
	if err != nil {
		return err
	}
	defer removeBinary()
	return printVerdict(ctx, name, false, measure)
}

// printVerdict returns an error unless run was completed and found no violation.
func printVerdict(ctx context.Context, name string, isJSON bool, run check) error {
	events := os.Stdout
	if isJSON {
		events = os.Stderr
	}
	result, err := run(ctx, events)
	if err == nil && result.ViolationCount > 0 {
		err = fmt.Errorf("%d violations", result.ViolationCount)
	}
	var printErr error
	switch {
	case isJSON:
		printErr = json.NewEncoder(os.Stdout).Encode(struct {
			Name   string `json:"name"`
			Passed bool   `json:"passed"`
			verdict.Result
		}{name, err == nil, result})
	case err == nil:
		fmt.Printf("PASS %s\n\n", name)
	default:
		fmt.Printf("FAIL %s\n\n", name)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return printErr
}

func listScenarioNames() (names []string) {
	for _, scenario := range checker.Scenarios {
		names = append(names, scenario.Name)
	}
	return names
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("qshard-check"),
		kong.Description("Checks and measures clusters of real processes. Every answer is checked."),
		kong.Vars{
			"scenarios": strings.Join(listScenarioNames(), ","), "steps": storagesteps.ListNames(),
			"phases": benchmark.PhaseNames, "traffic_names": aged.TrafficNames,
			"newest_format": fmt.Sprint(dataset.NewestFormat), "default_endpoint": "http://127.0.0.1:7401",
		},
		kong.Groups{"local": "On a cluster that it starts:", "remote": "On any cluster:"},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	parser := newParser(ctx)
	command, err := parser.Parse(os.Args[1:])
	if err == nil {
		err = command.Run()
	}
	stop()
	parser.FatalIfErrorf(err)
}
