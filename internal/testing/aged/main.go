package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	spikeFactor     = 3
	maxAttemptCount = 20

	loadPhases  = "steady,spike,uniform,history-lists,history-gets"
	localPhases = loadPhases + ",rolling-restart,drain,kill"
)

// Size defines a data set. The builder and the load must be given the same one.
type Size struct {
	Nodes           int `default:"6" help:"Number of nodes."`
	AccountsPerNode int `default:"667000" help:"Accounts for each node. Lower it for a rehearsal."`
	Shards          int `help:"Number of shards (default: 68 for each node)."`
}

func (s Size) countAccounts() int { return s.Nodes * s.AccountsPerNode }

func (s Size) countShards() int { return cmp.Or(s.Shards, 68*s.Nodes) }

func (s Size) check() error {
	if s.Nodes < 1 || s.AccountsPerNode < 1 || s.Shards < 0 || s.countAccounts() > math.MaxUint32 {
		return fmt.Errorf("the size is %+v, expected positive numbers and under 2^32 accounts", s)
	}
	return nil
}

// ShardRange is one of several equal ranges of the shards.
type ShardRange struct {
	Part      int `help:"Index of this process's range of shards, from 0."`
	PartCount int `default:"1" help:"Number of equal ranges into which the shards are divided."`
}

func (r ShardRange) contains(shard, shardCount int) bool {
	return shard*r.PartCount/shardCount == r.Part
}

func (r ShardRange) check(size Size) error {
	if r.Part < 0 || r.Part >= r.PartCount || r.PartCount > size.countShards() {
		return fmt.Errorf("--part is %d and --part-count is %d, expected 0 <= part < count <= %d", r.Part, r.PartCount, size.countShards())
	}
	return size.check()
}

type buildCommand struct {
	Size           Size       `embed:""`
	Range          ShardRange `embed:""`
	Bucket         string     `required:"" placeholder:"s3://NAME/PREFIX" help:"An empty prefix, or one with other ranges of the same data set."`
	BucketEndpoint string     `required:"" placeholder:"URL" help:"S3 endpoint."`
}

func (c *buildCommand) Run(ctx context.Context) error {
	return c.build(ctx, s3store.Config{URL: c.Bucket, Endpoint: c.BucketEndpoint})
}

func (c *buildCommand) build(ctx context.Context, config s3store.Config) error {
	if err := c.Range.check(c.Size); err != nil {
		return err
	}
	store, err := s3store.Open(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	return buildDataSet(ctx, bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: maxAttemptCount}, c.Size, c.Range)
}

// LoadOptions are shared by the commands that send load.
type LoadOptions struct {
	Size          Size          `embed:""`
	WritesPerNode int           `default:"1000" help:"Writes a second for each node, outside a spike. Each comes with two reads."`
	Duration      time.Duration `default:"30s" help:"Length of a phase."`
	Interval      time.Duration `default:"1s" help:"Length of the intervals in which latencies and the stand-in's counts are recorded."`
	Output        string        `placeholder:"FILE" help:"Append each interval to this file as a line of JSON, for the report command."`
}

type loadCommand struct {
	LoadOptions
	Range      ShardRange      `embed:""`
	Connection cli.ClientFlags `embed:""`
	StandIn    string          `placeholder:"URL" help:"The stand-in, whose requests are then reported."`
	Phases     []phaseArgument `arg:"" help:"Phases to run, each as NAME or NAME:DURATION. The names are ${load_phases}."`
}

// phaseArgument has a duration of 0 for that of --duration.
type phaseArgument struct {
	name     string
	duration time.Duration
}

func (a *phaseArgument) UnmarshalText(text []byte) (err error) {
	name, duration, hasDuration := strings.Cut(string(text), ":")
	if a.name = name; !slices.Contains(strings.Split(loadPhases, ","), name) {
		return fmt.Errorf("the phase is %q, expected one of %s", name, loadPhases)
	}
	if hasDuration {
		a.duration, err = time.ParseDuration(duration)
	}
	return err
}

func (c *loadCommand) Run(ctx context.Context) error {
	connection, err := c.Connection.Options()
	if err != nil {
		return err
	}
	r, err := newRunner(&c.LoadOptions, c.Range, connection, c.StandIn)
	if err != nil {
		return err
	}
	defer r.client.Close()
	for _, argument := range c.Phases {
		p := r.newPhase(argument.name)
		p.duration = cmp.Or(argument.duration, p.duration)
		if err = r.runPhase(ctx, p); err != nil {
			break
		}
	}
	return errors.Join(err, r.checkAnswers())
}

func report(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Run      runCommand      `cmd:"" default:"withargs" help:"Build the data set unless it exists, and measure a cluster on this machine."`
		Build    buildCommand    `cmd:"" help:"Build a range of the data set's shards in a bucket."`
		Load     loadCommand     `cmd:"" help:"Send the load of a range of shards to a running cluster."`
		Rollback rollbackCommand `cmd:"" help:"Damage accounts of a range of shards that no load has written, roll them back, and check them."`
		Compare  compareCommand  `cmd:"" help:"Compare all records of an idle restored cluster with those of its idle source."`
		Report   reportCommand   `cmd:"" help:"Merge the output of a run's generators into latencies and the bucket's bill."`
	}
	command := kong.Parse(&commands, kong.Name("aged"), kong.Vars{"load_phases": loadPhases, "local_phases": localPhases, "default_endpoint": "none"},
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
