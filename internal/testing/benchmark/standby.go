package benchmark

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const lagProbeInterval = 20 * time.Millisecond

// Standby measures what a distant standby lacks of a source under load, and what it costs the source.
type Standby struct {
	Cluster testcluster.Options `kong:"embed,group=Cluster,set='shards=4096',set='memory_limit=4GiB',set='bucket_memory=2GiB'"` //nolint:lll // A tag.

	Rate        int           `default:"60000" help:"Writes a second."`
	Duration    time.Duration `default:"20s" help:"Length of the load in each case."`
	RoundTrip   time.Duration `default:"80ms" help:"Added to the standby's connections to the source."`
	ShardFactor int           `default:"1" help:"The standby has this many shards for each of the source's."`
	BenchFlag   []string      `sep:"none" placeholder:"FLAG" help:"A further flag of 'qshard bench'."`
	Cases       []string      `arg:"" enum:"alone,beside,following,catching-up" help:"Cases in order, each on new clusters: ${enum}. In the second, an unrelated cluster under load replaces the standby. In the last, the standby starts after an earlier load."`

	// The source and its load have half of the CPUs in every case, since a real standby has other machines.
	sourceCPUs, standbyCPUs []int
}

// Measure alternates as the arguments do, so that a comparison does not depend on the time of day.
func (s *Standby) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	if s.Cluster.TLS {
		return verdict.Result{}, errors.New("its proxies must read the source's routes, so it cannot run with --tls")
	}
	cpus, err := listCPUs()
	if err != nil || len(cpus) < 2 {
		return verdict.Result{}, errors.Join(err, errors.New("each cluster needs a CPU of its own"))
	}
	// The proxies run in this process.
	s.sourceCPUs, s.standbyCPUs = cpus[:len(cpus)/2], cpus[len(cpus)/2:]
	if err := pinProcess(os.Getpid(), s.standbyCPUs); err != nil {
		return verdict.Result{}, err
	}
	all := verdict.NewReporter(io.Discard)
	for _, name := range s.Cases {
		result, err := testcluster.Run(ctx, &s.Cluster, testcluster.Setup{Name: name, Output: output},
			func(source *testcluster.Cluster) error { return s.runCase(source, name, output) })
		if all.AddResult(result); err != nil {
			return all.GetResult(), fmt.Errorf("%s: %w", name, err)
		}
	}
	return all.GetResult(), nil
}

func (s *Standby) runCase(source *testcluster.Cluster, name string, output io.Writer) error {
	for _, processID := range source.Processes.ListPIDs() {
		source.AbortOnError("pin the source", pinProcess(processID, s.sourceCPUs))
	}
	options := s.Cluster
	options.BasePort, options.RunDir, options.PinLoops = 0, "", false
	if name == "beside" {
		return runSecondCluster(source, &options, output, func(other *testcluster.Cluster) error {
			return s.sendLoadDuring(source, 1, func() {
				other.AbortOnError("send the load", s.sendLoad(other, "unrelated", s.standbyCPUs, 1))
			})
		})
	}
	if name != "following" {
		if err := s.sendLoad(source, "source", s.sourceCPUs, 1); err != nil || name == "alone" {
			return err
		}
	}
	var addresses []string
	for _, node := range source.Processes.Nodes {
		addresses = append(addresses, node.Address)
	}
	distance, err := partition.AddDistance(addresses, s.RoundTrip)
	if err != nil {
		return err
	}
	defer distance.Close()
	options.ShardCount *= s.ShardFactor
	options.NodeArguments = append(slices.Clone(options.NodeArguments),
		"--standby-of="+strings.Join(distance.Endpoints, ","))
	return runSecondCluster(source, &options, output, func(standby *testcluster.Cluster) error {
		if name == "following" {
			return s.measureLag(source, standby)
		}
		return s.sendLoadDuring(source, 2, func() { waitUntilFollowing(standby) })
	})
}

func runSecondCluster(
	source *testcluster.Cluster, options *testcluster.Options, output io.Writer, run func(*testcluster.Cluster) error,
) error {
	result, err := testcluster.Run(source.Context, options, testcluster.Setup{Name: "second", Output: output}, run)
	source.AddResult(result)
	return err
}

func (s *Standby) sendLoadDuring(source *testcluster.Cluster, seed int, action func()) error {
	loadErr := make(chan error, 1)
	go func() { loadErr <- s.sendLoad(source, "source", s.sourceCPUs, seed) }()
	action()
	return <-loadErr
}

// waitUntilFollowing reports the time until the lag is below the limit of a switchover.
func waitUntilFollowing(standby *testcluster.Cluster) {
	start := time.Now()
	standby.WaitUntil("wait for the standby", func(ctx context.Context) error {
		cluster, err := standby.Client.GetStatus(ctx)
		if found := cluster.Standby; err == nil &&
			(found.State != status.StandbyFollowing || found.UnknownShardCount > 0 || found.LagMs > 5000) {
			err = fmt.Errorf("it is %+v", found)
		}
		return err
	})
	standby.AddMeasurement("following after", "%.1f s", time.Since(start).Seconds())
}

// sendLoad uses a process of its own, whose latencies the proxies cannot disturb.
func (s *Standby) sendLoad(cluster *testcluster.Cluster, name string, cpus []int, seed int) error {
	command := cluster.NewCommand(append([]string{
		"bench", "--json", fmt.Sprint("--rate=", s.Rate), fmt.Sprint("--duration=", s.Duration),
		fmt.Sprint("--warmup=", warmUpTime), fmt.Sprint("--seed=", seed),
	}, s.BenchFlag...)...)
	var encoded bytes.Buffer
	command.Stdout = &encoded
	err := command.Start()
	if err == nil {
		err = errors.Join(pinProcess(command.Process.Pid, cpus), command.Wait())
	}
	var report struct {
		Rate  float64        `json:"writes_per_s"`
		Write map[string]any `json:"write_ms"`
		CPU   float64        `json:"cpu_us_per_write"`
	}
	if err = errors.Join(err, json.Unmarshal(encoded.Bytes(), &report)); err != nil {
		return fmt.Errorf("qshard bench: %w", err)
	}
	cluster.AddMeasurement(name, "%.0f writes/s, p50 %v ms, p99 %v ms, p99.9 %v ms, %.1f µs of CPU a write",
		report.Rate, report.Write["p50"], report.Write["p99"], report.Write["p999"], report.CPU)
	return nil
}

// measureLag times how long after its acknowledgement each of a stream of writes can be read on the standby.
func (s *Standby) measureLag(source, standby *testcluster.Cluster) error {
	waitUntilFollowing(standby)
	options := standby.GetClientOptions()
	options.AllowStale = true
	reader, err := client.New(options)
	if err != nil {
		return err
	}
	defer reader.Close()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var measured, reported []time.Duration
	probeCount := 0
	stopProbes := testcluster.StartPeriodic(lagProbeInterval, func() {
		probeCount++
		account := fmt.Sprint("lag-probe-", probeCount)
		probes.Go(func() {
			lag, err := probeLag(source, reader, account)
			source.AbortOnError("probe the lag", err)
			mutex.Lock()
			defer mutex.Unlock()
			measured = append(measured, lag)
		})
	})
	stopPolls := testcluster.StartPeriodic(testcluster.PollInterval, func() {
		if found := standby.GetStatus().Standby; found != nil {
			reported = append(reported, time.Duration(found.LagMs)*time.Millisecond)
		}
	})
	err = s.sendLoad(source, "source", s.sourceCPUs, 1)
	stopProbes()
	stopPolls()
	probes.Wait()
	standby.AddMeasurement("lag of probes", "%s", describeDurations(measured))
	standby.AddMeasurement("lag in status", "%s", describeDurations(reported))
	return err
}

func probeLag(source *testcluster.Cluster, standby *client.Client, account string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(source.Context, testcluster.RecoveryTimeout)
	defer cancel()
	_, err := source.Client.Put(ctx, account, "c", "k", nil)
	acknowledgedAt := time.Now()
	if err != nil {
		return 0, err
	}
	for err = client.ErrNotFound; errors.Is(err, client.ErrNotFound); {
		time.Sleep(lagProbeInterval)
		_, err = standby.Get(ctx, account, "c", "k")
	}
	return time.Since(acknowledgedAt), err
}

func describeDurations(durations []time.Duration) string {
	count := len(durations)
	if count == 0 {
		return "none"
	}
	slices.Sort(durations)
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, at most %.2f s, of %d",
		durations[count/2].Seconds(), durations[count*99/100].Seconds(), durations[count-1].Seconds(), count)
}
