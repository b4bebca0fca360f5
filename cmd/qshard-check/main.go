// Command qshard-check tests a qshard cluster's promises under faults. See docs/testing.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/checker"
)

type commands struct {
	Run    runCommand    `cmd:"" help:"Start local clusters and play scenarios on them."`
	List   listCommand   `cmd:"" help:"List the scenarios."`
	Record recordCommand `cmd:"" help:"Record and check an existing cluster while someone else injects faults."`
	Audit  auditCommand  `cmd:"" help:"Check a saved recording against what a cluster now holds."`

	Benchmark aged.RunCommand `cmd:"" help:"Measure a local cluster on aged data."`
	aged.Commands
}

type loadFlags struct {
	Rate        float64 `group:"Load" default:"2000" help:"Background writes a second."`
	ReadRatio   float64 `group:"Load" default:"1" help:"Background reads per write."`
	Keys        int     `group:"Load" placeholder:"N" help:"Overwrite N records instead of writing new keys, for long runs."`
	ValueSize   int     `group:"Load" default:"1024" help:"Bytes in a background value."`
	HistoryRate float64 `group:"Load" default:"600" help:"Operations a second that are checked for linearizability."`
	Consumers   int     `group:"Load" default:"2" help:"Partitions in which the change stream is read and checked; 0 for none."`
	Seed        uint64  `group:"Load" default:"1" help:"Seed of the faults and the load."`
}

func (f *loadFlags) getLoad() checker.Load {
	return checker.Load{Rate: f.Rate, ReadRatio: f.ReadRatio, KeyCount: f.Keys, ValueBytes: f.ValueSize, HistoryRate: f.HistoryRate, ConsumerCount: f.Consumers, Seed: f.Seed}
}

type runCommand struct {
	Scenarios []string `arg:"" enum:"all,${scenarios}" help:"Scenarios to play, each on a new cluster, or 'all'."`

	Nodes           int       `group:"Cluster" default:"12" help:"Number of nodes, at least 6."`
	Racks           int       `group:"Cluster" default:"6" help:"Number of racks."`
	Feeds           int       `group:"Cluster" default:"3" help:"Number of power feeds."`
	Shards          int       `group:"Cluster" default:"256" help:"Number of shards."`
	CommitPolicy    string    `group:"Cluster" enum:"in-sync,quorum" default:"in-sync" help:"in-sync or quorum."`
	NodeFlag        []string  `group:"Cluster" sep:"none" placeholder:"FLAG" help:"Pass a flag to every node, as in --node-flag=--name=value. Repeatable."`
	BucketLatencyMs []float64 `group:"Cluster" default:"50,500" placeholder:"MIN,MAX" help:"Latency of the stand-in (default: ${default})."`
	Binary          string    `group:"Cluster" placeholder:"FILE" help:"The qshard executable (default: built from the current module)."`
	BasePort        int       `group:"Cluster" placeholder:"PORT" help:"First port of the cluster (default: a free range)."`
	Dir             string    `group:"Cluster" placeholder:"DIR" help:"Parent of the runs' directories (default: the temporary directory)."`
	Keep            bool      `group:"Cluster" help:"Keep the logs and the bucket of a run that passes."`

	Load          loadFlags     `embed:""`
	Trials        int           `default:"3" help:"Trials of each scenario that has them."`
	Duration      time.Duration `default:"1m" help:"Length of the random scenario."`
	WarmUp        time.Duration `default:"2s" help:"Time under load before the first fault."`
	RebalanceWait time.Duration `default:"10s" help:"Longest wait for rebalancing to end before a fault. After it, the fault strikes while shards move."`
	JSON          bool          `name:"json" help:"Print each result as a line of JSON, and events on standard error."`
}

// Validate is called by the parser.
func (c *runCommand) Validate() error {
	if len(c.BucketLatencyMs) != 2 || c.Trials < 1 || c.Duration <= 0 {
		return fmt.Errorf("expected two numbers in --bucket-latency-ms (%v), and positive --trials (%d) and --duration (%v)", c.BucketLatencyMs, c.Trials, c.Duration)
	}
	return nil
}

// Run plays every scenario, even after a failure.
func (c *runCommand) Run(ctx context.Context) error {
	if c.Binary == "" {
		directory, err := os.MkdirTemp("", "qshard-check-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		c.Binary = filepath.Join(directory, "qshard")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", c.Binary, "github.com/wuhollow/qshard/cmd/qshard").CombinedOutput(); err != nil {
			return fmt.Errorf("build qshard (run inside the repository, or pass --binary): %w\n%s", err, output)
		}
	}
	if slices.Contains(c.Scenarios, "all") {
		c.Scenarios = listScenarioNames()
	}
	var errs []error
	for _, scenario := range c.Scenarios {
		if errs = append(errs, c.runScenario(ctx, scenario)); ctx.Err() != nil {
			break
		}
	}
	return errors.Join(errs...)
}

func (c *runCommand) runScenario(ctx context.Context, scenario string) error {
	directory, err := os.MkdirTemp(c.Dir, "qshard-check-"+scenario+"-")
	if err != nil {
		return err
	}
	result, err := checker.Run(ctx, checker.Config{
		Scenario: scenario, Binary: c.Binary, Directory: directory, BasePort: c.BasePort,
		NodeCount: c.Nodes, RackCount: c.Racks, FeedCount: c.Feeds, ShardCount: c.Shards,
		CommitPolicy: c.CommitPolicy, NodeArguments: c.NodeFlag, BucketLatencyMs: [2]float64(c.BucketLatencyMs),
		Load: c.Load.getLoad(), TrialCount: c.Trials, Duration: c.Duration, WarmUp: c.WarmUp, RebalanceWait: c.RebalanceWait, Output: selectEventOutput(c.JSON),
	})
	if err := printVerdict(scenario, result, err, c.JSON); err != nil {
		return fmt.Errorf("%w; its files are in %s", err, directory)
	}
	if c.Keep {
		return nil
	}
	return os.RemoveAll(directory)
}

type listCommand struct{}

// Run implements the command.
func (listCommand) Run() error {
	for _, scenario := range checker.Scenarios {
		fmt.Printf("%-26s %s\n", scenario.Name, scenario.Summary)
	}
	return nil
}

type auditCommand struct {
	Connection        cli.ClientFlags `embed:""`
	File              string          `arg:"" help:"The recording."`
	AllowReportedLoss bool            `help:"Accept missing writes that a loss report made during the recording covers."`
}

func (c *auditCommand) check(ctx context.Context, name string, config checker.RemoteConfig, run func(context.Context, checker.RemoteConfig) (checker.Result, error)) error {
	var err error
	if config.Client, err = c.Connection.Options(); err != nil {
		return err
	}
	config.Path, config.AllowReportedLoss, config.Output = c.File, c.AllowReportedLoss, selectEventOutput(c.Connection.JSON)
	result, err := run(ctx, config)
	return printVerdict(name, result, err, c.Connection.JSON)
}

// Run implements the command.
func (c *auditCommand) Run(ctx context.Context) error {
	return c.check(ctx, "audit", checker.RemoteConfig{}, checker.Audit)
}

type recordCommand struct {
	Target    auditCommand  `embed:""`
	Load      loadFlags     `embed:""`
	Duration  time.Duration `default:"1m" help:"Length of the recording."`
	MaxOutage time.Duration `default:"15s" help:"Longest time that a shard may be unwritable."`
}

// Run implements the command.
func (c *recordCommand) Run(ctx context.Context) error {
	return c.Target.check(ctx, "record", checker.RemoteConfig{Load: c.Load.getLoad(), Duration: c.Duration, MaxOutage: c.MaxOutage}, checker.Record)
}

func selectEventOutput(isJSON bool) io.Writer {
	if isJSON {
		return os.Stderr
	}
	return os.Stdout
}

// printVerdict returns an error unless the check was completed and found no violation.
func printVerdict(name string, result checker.Result, err error, isJSON bool) error {
	if err == nil && result.ViolationCount > 0 {
		err = fmt.Errorf("%d violations", result.ViolationCount)
	}
	var printErr error
	switch {
	case isJSON:
		printErr = json.NewEncoder(os.Stdout).Encode(struct {
			Name   string `json:"name"`
			Passed bool   `json:"passed"`
			checker.Result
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

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	command := kong.Parse(&commands{},
		kong.Name("qshard-check"),
		kong.Description("Records what clients send and receive while faults are injected, and checks the record."),
		kong.Vars{"scenarios": strings.Join(listScenarioNames(), ","), "default_endpoint": "http://127.0.0.1:7401"},
		kong.Vars(aged.Variables),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}
