// Command qshard-sim runs seeds of the deterministic simulator. See docs/internals/testing.md.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/testing/sim"
)

type commands struct {
	CPUProfile string `placeholder:"FILE" help:"Write a CPU profile."`

	Seeds seedsCommand `cmd:"" default:"withargs" help:"Run seeds (the default)."`
	Scale scaleCommand `cmd:"" help:"Measure control traffic, controller CPU and failover time of large clusters."`
}

type seedsCommand struct {
	FirstSeed   uint64 `default:"1" help:"First seed."`
	Count       uint64 `default:"1" help:"Number of seeds."`
	Parallel    uint   `help:"Seeds to run at once (default: the number of CPUs)."`
	MaxFailures int    `default:"10" help:"Stop after this many failed seeds."`
	Trace       bool   `help:"Print the events of the first seed, and run no other."`
	JSON        bool   `help:"Print only one JSON object for each seed, with the hash of its events and its failure."`
}

func (c *seedsCommand) Run() error {
	if c.Trace {
		output := bufio.NewWriter(os.Stdout)
		return errors.Join(sim.RunSeed(c.FirstSeed, output).Err, output.Flush())
	}
	parallelism := int(c.Parallel)
	if parallelism == 0 {
		parallelism = runtime.GOMAXPROCS(0)
	}
	results := sim.RunSeeds(c.FirstSeed, c.Count, parallelism)
	if c.JSON {
		return printOutcomes(results)
	}
	var total, seedCounts sim.Coverage
	var simulatedTime time.Duration
	startedAt, runCount, failureCount := time.Now(), 0, 0
	for result := range results {
		runCount, simulatedTime = runCount+1, simulatedTime+result.SimulatedTime
		total.Add(&result.Coverage)
		for path, count := range result.Coverage {
			seedCounts[path] += min(count, 1)
		}
		if result.Err != nil {
			fmt.Println(result.Err)
			failureCount++
			if failureCount >= c.MaxFailures {
				break
			}
		}
	}
	fmt.Printf("%12s %9s  path\n", "count", "seeds")
	for path := range sim.PathCount {
		fmt.Printf("%12d %9d  %v\n", total[path], seedCounts[path], path)
	}
	fmt.Printf("%d seeds simulated %v in %v\n",
		runCount, simulatedTime.Round(time.Second), time.Since(startedAt).Round(time.Millisecond))
	if failureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed", failureCount, runCount)
	}
	return nil
}

func printOutcomes(results iter.Seq[sim.Result]) error {
	encoder := json.NewEncoder(os.Stdout)
	for result := range results {
		outcome := struct {
			Seed      uint64 `json:"seed"`
			TraceHash uint64 `json:"trace_hash"`
			Failure   string `json:"failure,omitempty"`
		}{Seed: result.Seed, TraceHash: result.TraceHash}
		if result.Err != nil {
			outcome.Failure = result.Err.Error()
		}
		if err := encoder.Encode(outcome); err != nil {
			return err
		}
	}
	return nil
}

type scaleCommand struct {
	Nodes  []int  `default:"60,600" help:"Cluster sizes, each at least 9."`
	Shards int    `default:"4096" help:"Number of shards."`
	Seed   uint64 `default:"1" help:"Seed of delays and incarnations."`
}

func (c *scaleCommand) Run() error {
	for _, nodeCount := range c.Nodes {
		report, err := sim.MeasureScale(c.Seed, nodeCount, c.Shards)
		if err != nil {
			return fmt.Errorf("%d nodes: %w", nodeCount, err)
		}
		fmt.Printf("%d nodes, %d shards: ready after %v, map of %d bytes\n",
			nodeCount, c.Shards, report.StartTime.Round(time.Millisecond), report.MapBytes)
		printUsage("median node", report.Median)
		printUsage("controller", report.Controller)
		for _, failover := range report.Failovers {
			fmt.Printf("  %s: %d shards serve again after %v\n",
				failover.Fault, failover.ShardCount, failover.Time.Round(time.Millisecond))
			printUsage("  median node", failover.Median)
			printUsage("  controller", failover.Controller)
		}
	}
	return nil
}

func printUsage(name string, usage sim.UsageRate) {
	fmt.Printf("  %-14s %6.0f control frames/s %9.0f bytes/s %6.1f ms of CPU/s\n",
		name, usage.ControlFrames, usage.ControlBytes, usage.CPUSeconds*1000)
}

func runCommand(parsed *kong.Context, profilePath string) error {
	if profilePath == "" {
		return parsed.Run()
	}
	file, err := os.Create(profilePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return parsed.Run()
}

func main() {
	var flags commands
	parsed := kong.Parse(&flags, kong.Name("qshard-sim"),
		kong.Description("Simulate qshard clusters under faults, deterministically."))
	parsed.FatalIfErrorf(runCommand(parsed, flags.CPUProfile))
}
