package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
)

// BenchChangesCommand measures the rate and the delay of the change stream.
type BenchChangesCommand struct {
	ClientFlags
	Consumers      int           `default:"1" help:"Consumers, each of which reads every change."`
	PartitionCount int           `default:"1" help:"Parallel parts of each consumer."`
	Duration       time.Duration `default:"10s" help:"How long to follow the stream, or the longest time to catch up."`
	Since          TimeFlag      `placeholder:"TIME" help:"Catch up from this RFC 3339 time to the present, instead of following."`
}

// Validate is called by the parser.
func (c *BenchChangesCommand) Validate() error {
	if c.Consumers < 1 || c.PartitionCount < 1 || c.Duration <= 0 {
		return fmt.Errorf("--consumers (%d), --partition-count (%d) and --duration (%v) must be positive",
			c.Consumers, c.PartitionCount, c.Duration)
	}
	return nil
}

// Run implements the command.
func (c *BenchChangesCommand) Run(ctx context.Context, streams *Streams) error {
	options, err := c.Options()
	if err != nil {
		return err
	}
	report, err := bench.RunConsumers(ctx, bench.ConsumerConfig{
		Client: options, ConsumerCount: c.Consumers, PartitionCount: c.PartitionCount,
		Since: c.Since.time, Duration: c.Duration,
	})
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, report, report.String())
}
