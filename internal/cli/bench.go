package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
)

// BenchCommand generates open-loop load and checks the answers.
type BenchCommand struct {
	ClientFlags

	Rate             float64       `group:"Load" default:"10000" help:"Writes a second, with Poisson arrivals."`
	Duration         time.Duration `group:"Load" default:"10s" help:"Length of the measured load."`
	Warmup           time.Duration `group:"Load" placeholder:"DURATION" help:"Load before --duration that is checked but not measured."`
	SpikeRate        float64       `group:"Load" placeholder:"RATE" help:"Writes a second from --spike-at on."`
	SpikeAt          time.Duration `group:"Load" placeholder:"DURATION" help:"Start of the spike, from the end of the warm-up."`
	SpikeDuration    time.Duration `group:"Load" placeholder:"DURATION" help:"Length of the spike (default: to the end)."`
	HotAccountRate   float64       `group:"Load" placeholder:"RATE" help:"Further writes a second to one account. The other accounts' latency is reported apart."`
	HotAccountPeriod time.Duration `group:"Load" placeholder:"DURATION" help:"Move the hot spot to another account this often (default: never)."`
	ReadRatio        float64       `group:"Load" placeholder:"RATIO" help:"Reads per write, aimed at recently acknowledged writes (default: 0)."`
	ListRatio        float64       `group:"Load" default:"0.5" help:"Share of the reads that are newest-first lists. The rest are point reads."`
	ListLimit        int           `group:"Load" default:"10" help:"Records in a list."`

	Accounts  int      `group:"Data" default:"40000000" help:"Number of accounts."`
	Zipf      float64  `group:"Data" default:"0.99" help:"Skew of the accounts; 0 is uniform."`
	ValueSize ByteSize `group:"Data" default:"1024" help:"Bytes of incompressible data in a value."`
	Keys      int      `group:"Data" placeholder:"N" help:"Overwrite N records in all, dealt to the accounts in turn (default: a new key for each write)."`
	Seed      uint64   `group:"Data" placeholder:"N" help:"Seed of the arrivals and accounts (default: random)."`

	Protocol        string        `group:"Generator" enum:"binary,http,http-owner" default:"binary" help:"binary is the Go client; http uses each --endpoint in turn; http-owner sends to the owners."`
	NoManualPolling bool          `group:"Generator" help:"Let the Go client do its own I/O, as in most applications."`
	Generators      int           `group:"Generator" placeholder:"N" help:"Sending goroutines, each with its own connections (default: from the rate)."`
	SendInterval    time.Duration `group:"Generator" placeholder:"DURATION" help:"How long a generator collects requests before it writes them (default: 1 ms at a million writes a second, less in proportion)."`
	InFlightLimit   ByteSize      `group:"Generator" default:"1GiB" help:"Memory for pending requests. A request beyond it counts as refused."`
	StartAt         time.Time     `group:"Generator" placeholder:"TIME" help:"RFC 3339 time of the first request, to start several processes together."`

	VerifyAll     bool     `group:"Results" help:"Read back every acknowledged write instead of a sample, and check that refused writes are absent."`
	WatchNode     string   `group:"Results" placeholder:"NODE" help:"Report apart the shards that this node owned, followed or did not hold at the start."`
	ExceptHottest uint32   `group:"Results" placeholder:"N" help:"Also report the latency and failures of all accounts but the N hottest."`
	Timeline      string   `group:"Results" placeholder:"FILE" help:"Write the rate and latency of every 100 ms as CSV."`
	Save          string   `group:"Results" placeholder:"FILE" help:"Write the histograms, for --merge."`
	Merge         []string `group:"Results" placeholder:"FILE" help:"Send no load, and report the sum of the --save files of concurrent runs."`
}

// Run implements the command.
func (c *BenchCommand) Run(ctx context.Context, streams *Streams) error {
	// An unwritable path must fail before the run, not after it.
	for _, path := range []string{c.Timeline, c.Save} {
		if err := writeResultFile(path, os.O_APPEND, func(io.Writer) error { return nil }); err != nil {
			return err
		}
	}
	measurements, err := c.collectMeasurements(ctx, streams)
	if err != nil {
		return err
	}
	report := measurements.Summarize()
	if c.JSON {
		err = printJSON(streams.Output, report)
	} else {
		_, err = io.WriteString(streams.Output, escapeLines(report.String()))
	}
	return errors.Join(err,
		writeResultFile(c.Timeline, os.O_TRUNC, measurements.WriteTimeline),
		writeResultFile(c.Save, os.O_TRUNC, func(w io.Writer) error { return printJSON(w, measurements) }),
		report.CheckAnswers(c.VerifyAll))
}

func (c *BenchCommand) collectMeasurements(ctx context.Context, streams *Streams) (*bench.Measurements, error) {
	if len(c.Merge) > 0 {
		return mergeMeasurementFiles(c.Merge)
	}
	config, err := c.buildConfig()
	if err != nil {
		return nil, err
	}
	if line := newProgressLine(streams.Error); line.isVisible() {
		defer line.replace("")
		config.OnProgress = func(p bench.Progress) {
			line.replace(fmt.Sprintf("%v of %v: %d acknowledged, %d failed, %d wrong, %d in flight",
				p.Elapsed.Round(time.Second), c.Duration, p.Acknowledged, p.Failed, p.Wrong, p.InFlight))
		}
	}
	defer bench.ReduceGarbageCollection()()
	report, err := bench.Run(ctx, config)
	return report.Measurements, err
}

func (c *BenchCommand) buildConfig() (bench.Config, error) {
	// The library reads 0 as "the default", which an explicit flag does not mean.
	if min(c.Accounts, c.ListLimit, int(c.InFlightLimit)) < 1 {
		return bench.Config{}, fmt.Errorf(
			"--accounts (%d), --list-limit (%d) and --in-flight-limit (%d) must be at least 1",
			c.Accounts, c.ListLimit, c.InFlightLimit)
	}
	options, err := c.Options()
	return bench.Config{
		Client: options, Protocol: c.Protocol, NoManualPolling: c.NoManualPolling, Timeout: c.Timeout,
		Rate: c.Rate, Duration: c.Duration, Warmup: c.Warmup, StartAt: c.StartAt,
		SpikeRate: c.SpikeRate, SpikeAt: c.SpikeAt, SpikeDuration: c.SpikeDuration,
		HotAccountRate: c.HotAccountRate, HotAccountPeriod: c.HotAccountPeriod,
		ReadRatio: c.ReadRatio, ListRatio: c.ListRatio, ListLimit: c.ListLimit,
		AccountCount: c.Accounts, ZipfExponent: c.Zipf, ValueBytes: int(c.ValueSize), KeyCount: c.Keys, Seed: c.Seed,
		GeneratorCount: c.Generators, SendInterval: c.SendInterval, InFlightBytes: int64(c.InFlightLimit),
		VerifyAll: c.VerifyAll, WatchNode: c.WatchNode, HottestCount: c.ExceptHottest,
		RecordTimeline: c.Timeline != "" || c.Save != "",
	}, err
}

func mergeMeasurementFiles(paths []string) (*bench.Measurements, error) {
	merged := bench.NewMeasurements()
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		measurements, err := bench.ReadMeasurements(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		merged.Merge(measurements)
	}
	return merged, nil
}

// writeResultFile does nothing for an empty path.
func writeResultFile(path string, openFlag int, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|openFlag, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
