package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/handover"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	handoverDeadline = 15 * time.Second
	// Each account of the load sends up to writesPerAccount a second.
	writesPerAccount, minHandoverAccountCount = 10, 200
	// outageBeforeHandover lets the source refuse writes, and its last ones age.
	outageBeforeHandover = 6 * time.Second
)

// pair is a source and its standby under the load of package handover. The source's Reporter has the verdict.
type pair struct {
	source, standby *testcluster.Cluster
	random          *rand.Rand
	mayLose         bool
	// period is set by runCommand.
	period handover.Period
}

// runWithStandby is Run for a scenario that ends with the promotion of a standby, which has twice the shards.
func runWithStandby(ctx context.Context, config *Config, scenario Scenario) (verdict.Result, error) {
	if config.TLS || config.Load.IsAged {
		return verdict.Result{}, errors.New("a scenario with a standby runs without --tls and --aged")
	}
	setup := testcluster.Setup{Name: scenario.Name, Output: config.Output}
	return testcluster.Run(ctx, &config.Options, setup, func(source *testcluster.Cluster) error {
		options := config.Options
		options.ShardCount, options.BasePort = 2*options.ShardCount, 0
		options.RunDir, setup.Name = filepath.Join(source.Directory, "standby"), "standby"
		options.NodeArguments = append(slices.Clip(options.NodeArguments),
			"--standby-of="+strings.Join(source.Connection.Endpoint, ","))
		result, err := testcluster.Run(ctx, &options, setup, func(standby *testcluster.Cluster) error {
			p := &pair{
				source: source, standby: standby, random: rand.New(rand.NewPCG(config.Load.Seed, 0)),
				mayLose: scenario.destroysSource,
			}
			return p.runAndAudit(ctx, config, scenario.runPair)
		})
		source.AddResult(result)
		return err
	})
}

func (p *pair) runAndAudit(ctx context.Context, config *Config, run func(*pair)) error {
	connection := p.source.Connection
	connection.Endpoint = slices.Concat(connection.Endpoint, p.standby.Connection.Endpoint)
	both, err := workload.OpenRoutes(client.Options{Endpoints: connection.Endpoint},
		config.Load.newBridge(ctx, connection))
	if err != nil {
		return err
	}
	defer func() { p.source.AbortOnError("close the clients", both.Close()) }()
	bridge, _ := both.Get(workload.RouteBridge, 0).Store.(handover.Store)
	stop := handover.Start(ctx, handover.Config{
		Clients: map[handover.Route]*client.Client{
			handover.RouteSource: p.source.Client, handover.RouteStandby: p.standby.Client,
			handover.RouteBoth: both.Go,
		},
		Bridge:       bridge,
		AccountCount: max(int(config.Load.Rate/writesPerAccount), minHandoverAccountCount),
		Rate:         config.Load.Rate, ValueBytes: config.Load.ValueBytes, Seed: config.Load.Seed,
		IsLossless: !p.mayLose,
	})
	p.waitUntilFollowing()
	p.source.Sleep(config.WarmUp)
	run(p)
	// The load goes on, so that a source which resumes would serve it.
	p.standby.Sleep(guarantee.FlushDeadline)
	accounts := stop()
	if !p.source.IsRunning() || !p.standby.IsRunning() {
		return nil
	}
	lossyShards := p.listLossyShards()
	p.standby.Sleep(guarantee.FlushDeadline)
	p.standby.SignalNodes(syscall.SIGKILL, p.standby.ListNodes()...)
	restartFromBucket(p.standby)
	for _, account := range accounts {
		shard := record.SelectShard(record.HashAccount([]byte(account.Name)), p.standby.Options.ShardCount)
		account.MayLose = p.mayLose && lossyShards[int(shard)]
	}
	if err := handover.ReadAccounts(ctx, p.standby.Client, accounts); err != nil {
		return fmt.Errorf("read the accounts from the new primary: %w", err)
	}
	p.report(handover.Check(accounts, p.period))
	return nil
}

func (p *pair) waitUntilFollowing() {
	p.standby.WaitUntil("follow the source", func(ctx context.Context) error {
		cluster, err := p.standby.Client.GetStatus(ctx)
		isFollowing := cluster.Standby != nil && cluster.Standby.State == status.StandbyFollowing
		if err == nil && (!isFollowing || !cluster.Ready) {
			err = fmt.Errorf("the standby is %+v, with the problems %+v", cluster.Standby, cluster.Problems)
		}
		return err
	})
}

// listLossyShards requires a loss report for each shard without the source, and otherwise none.
func (p *pair) listLossyShards() map[int]bool {
	shards, expectedCount := map[int]bool{}, 0
	for _, loss := range p.standby.GetStatus().LossReports {
		if !loss.IsAcknowledged {
			shards[loss.Shard] = true
		}
	}
	if p.mayLose {
		expectedCount = p.standby.Options.ShardCount
	}
	if len(shards) != expectedCount {
		p.source.AddViolation(verdict.Safety, "%d shards have a loss report, expected %d", len(shards), expectedCount)
	}
	return shards
}

func (p *pair) report(summary handover.Summary) {
	for _, violation := range summary.Violations {
		p.source.AddViolation(verdict.Safety, "%s", violation)
	}
	if summary.RepeatedCount == 0 && !p.mayLose {
		p.source.AddViolation(verdict.Safety, "the run proves nothing about retries: no write was repeated")
	}
	p.source.AddMeasurement("acknowledged writes", "%d, of which %d were repeated on the new primary",
		summary.AcknowledgedCount, summary.RepeatedCount)
	p.source.AddMeasurement("lost writes", "%d, acknowledged within %v",
		summary.LostCount, verdict.RoundDuration(summary.LongestLoss))
	p.source.AddMeasurement("the command took", "%v", verdict.RoundDuration(p.period.End.Sub(p.period.Start)))
	p.source.CheckBound("from the command until every account has written again",
		summary.LastResumption.Sub(p.period.Start), handoverDeadline)
}

// runCommand runs a command on the standby, and extends period to its end.
func (p *pair) runCommand(arguments ...string) (output string, _ error) {
	p.source.LogEvent("qshard %s", strings.Join(arguments, " "))
	if p.period.Start.IsZero() {
		p.period.Start = time.Now()
	}
	combined, err := p.standby.NewAdminCommand(arguments...).CombinedOutput()
	p.period.End, output = time.Now(), strings.TrimSpace(string(combined))
	p.source.LogEvent("%s", output)
	return output, err
}

func (p *pair) requireCommand(arguments ...string) {
	output, err := p.runCommand(arguments...)
	p.source.AbortOnError(fmt.Sprintf("%v (%s)", arguments, output), err)
}

// requireRefusal runs a command that must change nothing.
func (p *pair) requireRefusal(expected string, arguments ...string) {
	if output, err := p.runCommand(arguments...); !errors.As(err, new(*exec.ExitError)) ||
		!strings.Contains(output, expected) {
		p.source.AddViolation(verdict.Safety, "%v gave %q and %v, expected a refusal with %q",
			arguments, output, err, expected)
	}
	p.period = handover.Period{}
}

// requireStoppedSource waits until the source's map has the stop.
func (p *pair) requireStoppedSource() {
	p.source.WaitUntil("record the stop", func(ctx context.Context) error {
		cluster, err := p.source.Client.GetStatus(ctx)
		isStopped := cluster.Stop != nil && cluster.Stop.IsInMap
		if err == nil && (!isStopped || cluster.Shards.Serving < cluster.Shards.Total) {
			err = fmt.Errorf("the stop is %+v, and the shards are %+v", cluster.Stop, cluster.Shards)
		}
		return err
	})
}

func runSwitchover(p *pair) {
	p.requireRefusal("the source is serving", "promote")
	p.requireCommand("switchover")
	p.source.SignalNodes(syscall.SIGKILL, p.source.ListNodes()...)
	restartFromBucket(p.source)
	p.requireStoppedSource()
}

// runSwitchoverWithoutBucket leaves the stop only on the source's disks.
func runSwitchoverWithoutBucket(p *pair) {
	p.source.CutOffBucket()
	p.source.Sleep(outageBeforeHandover)
	p.requireRefusal("see --force", "switchover")
	p.requireCommand("switchover", "--force")
	p.source.SignalNodes(syscall.SIGKILL, p.source.ListNodes()...)
	p.source.HealLinksAndBucket()
	p.source.RestartNodes(p.source.ListNodes()...)
	p.requireStoppedSource()
}

// runDisturbedSwitchover interrupts the command, and then kills or pauses a node of each cluster.
func runDisturbedSwitchover(p *pair) {
	command := p.standby.NewAdminCommand("switchover")
	p.source.LogEvent("qshard switchover, until the standby's map has the request")
	start := time.Now()
	p.source.AbortOnError("start the command", command.Start())
	for p.standby.IsRunning() && time.Since(start) < handoverDeadline {
		cluster := p.standby.GetStatus()
		if cluster.Standby == nil || slices.ContainsFunc(cluster.Problems, func(problem status.Problem) bool {
			return problem.Kind == status.KindHandoverUnfinished
		}) {
			break
		}
	}
	if command.Process != nil {
		_ = command.Process.Signal(os.Kill) // It may have ended.
		_ = command.Wait()
	}
	var faults sync.WaitGroup
	for _, cluster := range []*testcluster.Cluster{p.source, p.standby} {
		node, signal := p.random.IntN(cluster.Options.NodeCount), syscall.SIGKILL
		if p.random.IntN(2) == 0 {
			node = cluster.FindNodes(cluster.GetStatus().Controller)[0]
		}
		if p.random.IntN(2) == 0 {
			signal = syscall.SIGSTOP
		}
		cluster.SignalNodes(signal, node)
		faults.Go(func() {
			if cluster.Sleep(guarantee.FlushDeadline); signal == syscall.SIGSTOP {
				cluster.SignalNodes(syscall.SIGCONT, node)
			} else {
				cluster.RestartNodes(node)
			}
		})
	}
	p.period.Start = start
	p.requireCommand("switchover")
	faults.Wait()
	p.requireStoppedSource()
}

// runPromotion silences the source for good, and kills one of the standby's nodes meanwhile.
func runPromotion(p *pair) {
	p.source.SignalNodes(syscall.SIGSTOP, p.source.ListNodes()...)
	p.source.CutOffBucket()
	node := p.random.IntN(p.standby.Options.NodeCount)
	var fault sync.WaitGroup
	fault.Go(func() {
		p.standby.Sleep(guarantee.FlushDeadline)
		p.standby.RestartNodes(node)
	})
	p.requireCommand("promote")
	fault.Wait()
}
