package aged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const (
	spikeFactor = 3

	loadPhases  = "steady,spike,uniform,history-lists,history-gets"
	localPhases = loadPhases + ",kill,rolling-restart,drain,empty-disk,growth"
)

// Variables are those of the commands' tags.
var Variables = map[string]string{
	"load_phases": loadPhases, "local_phases": localPhases, "newest_format": fmt.Sprint(dataset.NewestFormat),
}

// Commands work on clusters and buckets that someone else runs.
type Commands struct {
	Build    buildCommand    `cmd:"" help:"Build a range of the aged data set's shards in a bucket."`
	Load     loadCommand     `cmd:"" help:"Send the benchmark's load of a range of shards to a running cluster."`
	Rollback rollbackCommand `cmd:"" help:"Damage aged accounts that no load has written, roll them back, and check them."`
	Compare  compareCommand  `cmd:"" help:"Compare all records of an idle restored cluster with those of its idle source."`
	Report   reportCommand   `cmd:"" help:"Merge the output of a run's generators into latencies and the bucket's bill."`
}

type buildCommand struct {
	Shape          dataset.Shape `embed:""`
	Part           dataset.Part  `embed:""`
	Format         int           `default:"${newest_format}" help:"Format version of the data set, and so of the cluster."`
	Bucket         string        `required:"" placeholder:"s3://NAME/PREFIX" help:"An empty prefix, or one with other ranges of the same data set."`
	BucketEndpoint string        `required:"" placeholder:"URL" help:"S3 endpoint."`
}

func (c *buildCommand) Run(ctx context.Context) error {
	config := s3store.Config{URL: c.Bucket, Endpoint: c.BucketEndpoint}
	return dataset.Build(ctx, config, c.Shape, c.Part, c.Format, os.Stdout)
}

// LoadOptions are shared by the commands that send load.
type LoadOptions struct {
	Shape         dataset.Shape `embed:""`
	Mix           string        `default:"social" enum:"social,newest" help:"An application's requests, or plain writes with reads of the newest 10 records."`
	Uniform       bool          `help:"Draw accounts uniformly in all phases, instead of by Zipf."`
	Used          bool          `help:"Accept the creations and deletions of earlier loads on this data set."`
	WritesPerNode int           `default:"1000" help:"Writes a second for each node, outside a spike. Each comes with two reads."`
	Duration      time.Duration `default:"30s" help:"Length of a phase."`
	Interval      time.Duration `default:"1s" help:"Length of the intervals in which latencies and the stand-in's counts are recorded."`
	Output        string        `placeholder:"FILE" help:"Append each interval to this file as a line of JSON, for the report command."`
}

type loadCommand struct {
	LoadOptions
	Part       dataset.Part    `embed:""`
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
	r, err := newRunner(ctx, &c.LoadOptions, c.Part, connection, c.StandIn)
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
