// Command restarts measures a local cluster under load while its nodes restart, drain or join. See
// journal/restarts.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// scheduleDelay lets the load start before the schedule.
const scheduleDelay = 2 * time.Second

type options struct {
	Binary      string        `default:"bin/qshard" type:"existingfile" help:"The qshard executable."`
	Dir         string        `type:"path" help:"Keep the logs and timelines here (default: a temporary directory)."`
	Nodes       int           `default:"6" help:"Number of nodes."`
	Feeds       int           `default:"3" help:"Number of power feeds."`
	Shards      int           `default:"4096" help:"Number of shards."`
	MemoryMiB   int64         `name:"memory-mib" default:"512" help:"Memory limit of each node."`
	Rate        int           `default:"6000" help:"Writes a second. There are as many reads."`
	Quiet       time.Duration `default:"15s" help:"Load before the schedule."`
	Duration    time.Duration `default:"1m" help:"Load from the start of the schedule."`
	StartGap    time.Duration `default:"6s" help:"In cold-start, the time between the first three nodes and the rest."`
	RestartFlag []string      `help:"A further flag for restarted nodes, such as a lower --memory-limit."`
	Schedules   []string      `arg:"" enum:"rolling-restart,rolling-kill,crash-loop,cold-start,swapped-addresses,absence,drain,growth" help:"Any of ${enum}."`
}

func main() {
	var o options
	parser := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	for _, name := range o.Schedules {
		err = errors.Join(err, o.runSchedule(ctx, name))
	}
	stop()
	parser.FatalIfErrorf(err)
}

func (o options) runSchedule(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, o.Quiet+o.Duration+5*time.Minute)
	defer cancel()
	directory, err := os.MkdirTemp(o.Dir, name)
	if err != nil {
		return err
	}
	if o.Dir == "" {
		defer os.RemoveAll(directory)
	}
	config := devcluster.Config{
		Binary: o.Binary, Directory: directory, NodeCount: o.Nodes, MaxNodeCount: o.Nodes, RackCount: 6, FeedCount: o.Feeds, ShardCount: o.Shards,
		MemoryLimitBytes: o.MemoryMiB << 20, CacheLimitBytes: o.MemoryMiB << 20, BucketInMemory: true,
	}
	switch name {
	case "growth":
		config.NodeCount = o.Nodes * 4 / 5
	case "swapped-addresses":
		config.NodeArguments = []string{"--declare-dead-after=10s"}
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Kill()
	quiet, err := o.runLoad(ctx, cluster, o.Quiet, filepath.Join(directory, "quiet.csv"))
	if err != nil {
		return err
	}

	for index := range cluster.Nodes {
		cluster.Nodes[index].Argv = append(cluster.Nodes[index].Argv, o.RestartFlag...)
	}
	r := &run{Cluster: cluster, ctx: ctx, startGap: o.StartGap, loadEndsAt: time.Now().Add(o.Duration)}
	var loadArguments []string
	if name == "swapped-addresses" {
		// Killing every node loses unflushed writes, so the load pauses from a flush before that until just after.
		r.sleep(logstream.FlushDeadline)
		loadArguments = []string{"--start-at=" + time.Now().Add(2*scheduleDelay).Format(time.RFC3339)}
	}
	var loaded bench.Report
	var loadErr error
	var background sync.WaitGroup
	background.Go(func() {
		loaded, loadErr = o.runLoad(ctx, cluster, o.Duration, filepath.Join(directory, "timeline.csv"), loadArguments...)
	})
	stopObserver := startObserver(ctx, cluster)
	r.sleep(scheduleDelay)
	startedAt := time.Now()
	schedules[name](r)
	r.waitUntilReady(len(r.Nodes) - 1)
	elapsed := time.Since(startedAt)
	background.Wait()
	r.sleep(0)
	fmt.Printf("%s: %.1f s, %d starts; longest stop %.1f s, start to ready %.1f s; peak memory %d MiB\n",
		name, elapsed.Seconds(), r.startCount, r.longestStop.Seconds(), r.longestStart.Seconds(), r.peakMemoryKiB>>10)
	fmt.Printf("  %v\n  quiet: %s\n  schedule: %s\n", stopObserver(), formatReport(quiet), formatReport(loaded))
	return errors.Join(r.err, loadErr)
}

func (o options) runLoad(ctx context.Context, cluster *devcluster.Cluster, duration time.Duration, timelinePath string, extraArguments ...string) (report bench.Report, err error) {
	arguments := []string{
		"bench", "--json", "--read-ratio=1", "--timeline=" + timelinePath,
		fmt.Sprint("--rate=", o.Rate), fmt.Sprint("--duration=", duration), "--endpoint=" + strings.Join(cluster.GetEndpoints(), ","),
	}
	output, err := exec.CommandContext(ctx, o.Binary, append(arguments, extraArguments...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("bench: %w: %s", err, exit.Stderr)
	}
	return report, errors.Join(err, json.Unmarshal(output, &report))
}

// formatReport omits the latencies of a load with failed requests, which have none.
func formatReport(report bench.Report) string {
	if report.Refused+report.Unknown+report.FailedReads > 0 {
		return fmt.Sprintf("%d writes refused, %d with unknown outcome, %d reads failed; longest outage %v ms", report.Refused, report.Unknown, report.FailedReads, report.MaxOutage)
	}
	return fmt.Sprintf("no request failed; write p99 %v ms, max %v ms; read p99 %v ms, max %v ms", report.Write.P99, report.Write.Max, report.Read.P99, report.Read.Max)
}
