package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

// setBucketSettings changes the stand-in's settings that the JSON object names.
func (f *fixture) setBucketSettings(settings string) {
	f.t.Helper()
	response, err := http.Post(f.Bucket.URL+"/_admin/config", "application/json", strings.NewReader(settings))
	requireSuccess(f.t, err)
	if code, body := readResponse(f.t, response); code != http.StatusOK {
		f.t.Fatalf("the stand-in answered %s with %d %s", settings, code, body)
	}
}

// waitForProblem waits for a problem of kind whose summary and action contain all texts.
func (f *fixture) waitForProblem(kind status.Kind, texts ...string) (report status.Cluster) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		report = f.getStatus()
		if !slices.ContainsFunc(report.Problems, func(problem status.Problem) bool {
			return problem.Kind == kind && !slices.ContainsFunc(texts, func(text string) bool {
				return !strings.Contains(problem.Summary+problem.Action, text)
			})
		}) {
			return fmt.Errorf("no problem of the kind %s contains %q: %+v", kind, texts, report.Problems)
		}
		return nil
	})
	return report
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if report := f.getStatus(); report.Health != status.SeverityOK || !report.Ready {
			return fmt.Errorf("the health is %s: %+v", report.Health, report.Problems)
		}
		return nil
	})
}

// checkReply returns an error unless a node answers path with statusCode and a body that contains text.
func (f *fixture) checkReply(id, path string, statusCode int, text string) error {
	f.t.Helper()
	response, err := http.Get(f.Nodes[f.FindNode(id)].HTTPURL + path)
	if err != nil {
		return err
	}
	if code, body := readResponse(f.t, response); code != statusCode || !strings.Contains(body, text) {
		return fmt.Errorf("%s of %s is %d %.500q, expected %d with %q", path, id, code, body, statusCode, text)
	}
	return nil
}

func (f *fixture) waitForReply(id, path string, statusCode int, text string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error { return f.checkReply(id, path, statusCode, text) })
}

// writeToAccounts puts one record in each of accountCount accounts.
func (f *fixture) writeToAccounts(accountCount int) {
	f.t.Helper()
	for index := range accountCount {
		_, err := f.client.Put(clustertest.NewContext(f.t), fmt.Sprint("account", index), "posts", "1", []byte("text"))
		requireSuccess(f.t, err)
	}
}

func TestBucketFaultShowsEverywhereUntilItEnds(t *testing.T) {
	const healthy = `{"put_hang_ratio": 0, "put_error_ratio": 0, "get_error_ratio": 0, ` +
		`"delete_key_error_ratio": 0, "put_latency_ms": [2, 10]}`
	for name, fault := range map[string]struct {
		settings, text      string
		kind                status.Kind
		isIdle, expectReady bool
	}{
		"hanging PUTs": {
			settings: `{"put_hang_ratio": 1}`, kind: status.KindFlushOverdue, text: "Do not kill or restart",
		},
		"slow PUTs": {
			settings: `{"put_latency_ms": [5000, 5000]}`, kind: status.KindBucketSlow, text: "take up to",
		},
		"failing PUTs while idle": {
			settings: `{"put_error_ratio": 1}`, kind: status.KindBucketErrors, text: "PUT for map", isIdle: true,
		},
		"failing GETs": {
			settings: `{"get_error_ratio": 1}`, kind: status.KindBucketErrors, text: "GET for map", isIdle: true,
		},
		"denied deletes": {
			settings: `{"delete_key_error_ratio": 1}`, kind: status.KindBucketErrors, text: "DELETE for collection",
			expectReady: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Config{
				NodeCount: 3, RackCount: 3, ShardCount: 8, NodeArguments: []string{"--checkpoint-age=1s"},
			})
			endFault := f.refusals.BeginFault()
			f.setBucketSettings(fault.settings)
			// After a stall the write is refused until the fault ends.
			var writer errgroup.Group
			if !fault.isIdle {
				writer.Go(func() error {
					_, err := f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("text"))
					return err
				})
			}
			// Another node reports if the controller is replaced meanwhile.
			clustertest.WaitUntil(t, func() error {
				reporter := f.waitForProblem(fault.kind, fault.text).ReportedBy
				err := errors.Join(
					f.checkReply(reporter, "/metrics", http.StatusOK,
						fmt.Sprintf("qshard_cluster_problem{kind=%q", fault.kind)),
					f.checkReply(reporter, "/readyz/node", http.StatusOK, "ok"))
				if fault.expectReady {
					return errors.Join(err, f.checkReply("n1", "/readyz", http.StatusOK, "ok"))
				}
				return errors.Join(err,
					f.checkReply(reporter, "/readyz", http.StatusServiceUnavailable, string(fault.kind)))
			})
			f.setBucketSettings(healthy)
			endFault()
			requireSuccess(t, writer.Wait())
			f.waitUntilHealthy()
		})
	}
}

func TestControllerKilledDuringBucketOutageIsUnknown(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	endFault := f.refusals.BeginFault()
	f.setBucketSettings(`{"put_error_ratio": 1, "get_error_ratio": 1}`)
	controller := f.getStatus().Controller
	f.signalNode(controller, syscall.SIGKILL)
	// A stall makes other nodes silent too, for a while.
	clustertest.WaitUntil(t, func() error {
		report := f.waitForProblem(status.KindNodeSilent, "No report from "+controller+":")
		node := report.Nodes[f.FindNode(controller)]
		if node.State != status.NodeUnknown || !node.IsSilent ||
			report.Shards.Unknown != node.OwnedShards || report.Ready {
			return fmt.Errorf("the killed node is %+v, the shards are %+v, and ready is %v",
				node, report.Shards, report.Ready)
		}
		return nil
	})
	f.waitForProblem(status.KindNoController, controller+" is unavailable")

	_ = f.WaitForExit(clustertest.NewContext(t), f.FindNode(controller))
	requireSuccess(t, f.Restart(f.FindNode(controller)))
	f.waitForReply(controller, "/healthz", http.StatusOK, "ok")
	f.waitForReply(controller, "/readyz/node", http.StatusServiceUnavailable, "bucket")
	f.setBucketSettings(`{"put_error_ratio": 0, "get_error_ratio": 0}`)
	endFault()
	f.waitUntilHealthy()
}

func TestAdviceForPausedNodesIsToResumeThemAndFailuresAreCountedOnce(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.writeToAccounts(50)
	shard := f.listSettledShards()[f.getPlacement("account0").Shard]
	paused := append([]string{shard.Owner, shard.Witnesses[0]}, shard.Followers...)
	running := f.Nodes[f.FindNode(shard.Witnesses[1])]
	f.client = newClient(t, []string{running.HTTPURL})
	for _, id := range paused {
		f.signalNode(id, syscall.SIGSTOP)
	}
	// A stalled node is awaited too, for a while.
	clustertest.WaitUntil(t, func() error {
		report := f.waitForProblem(status.KindShardsWaiting, shard.Owner+" at ",
			"If a process is paused or cut off, resume", "Do not kill or restart")
		for _, process := range report.Awaited {
			if process.NeedsDeclaration || process.ShardCount > report.Shards.Waiting {
				t.Fatalf("%+v is awaited, while %d shards wait", process, report.Shards.Waiting)
			} else if !slices.Contains(paused, process.Node) {
				return fmt.Errorf("%+v is awaited, while %v are paused", process, paused)
			}
		}
		return nil
	})

	var expected status.FailedCalls
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := f.client.Put(ctx, "account0", "posts", "2", nil)
		cancel()
		if errors.Is(err, client.ErrOutcomeUnknown) {
			expected.UnknownOutcomeCount++
		} else if errors.Is(err, client.ErrUnavailable) {
			expected.RefusedCount++
		} else {
			t.Fatalf("a write to the waiting shard returned %v", err)
		}
		if f.checkReply(running.ID,
			"/v1/accounts/account0/records/posts/1?timeout=200ms", http.StatusServiceUnavailable, "") == nil {
			expected.FailedReadCount++
		}
	}
	clustertest.WaitUntil(t, func() error {
		var reported status.FailedCalls
		for _, node := range f.getStatus().Nodes {
			reported.Add(node.FailedCalls)
		}
		if reported != expected {
			return fmt.Errorf("status counts %+v, and callers got %+v", reported, expected)
		}
		return nil
	})

	for _, id := range paused {
		f.signalNode(id, syscall.SIGCONT)
	}
	f.waitUntilHealthy()
	for index := range 50 {
		_, err := f.client.Get(clustertest.NewContext(t), fmt.Sprint("account", index), "posts", "1")
		requireSuccess(t, err)
	}
}

func TestStoppedNodeIsAProblemThatBlocksNoStop(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.signalNode("n5", syscall.SIGTERM)
	f.waitForProblem(status.KindNodeStopped, "n5")
	f.waitForReply("n0", "/readyz", http.StatusOK, "ok")
}

func TestLossReportsCanBeAcknowledged(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 8})
	f.writeToAccounts(20)
	f.restartAllWithEmptyDisks(syscall.SIGKILL)
	reportCount := len(f.waitForProblem(status.KindLossReported, "qshard acknowledge-losses").LossReports)
	f.runCommand("", "acknowledge-losses", "--through=2020-01-01T00:00:00Z").expectOutput(
		"There is no loss report to acknowledge.\n")
	output := f.runCommand("", "acknowledge-losses").expectSuccess()
	if !strings.Contains(output, fmt.Sprint("reports: ", reportCount)) {
		t.Errorf("acknowledging %d reports printed %q", reportCount, output)
	}
	f.restartAllWithEmptyDisks(syscall.SIGTERM)
	f.waitUntilHealthy()
	if reports := f.getStatus().LossReports; len(reports) != reportCount || !reports[0].IsAcknowledged {
		t.Errorf("after a restart the loss reports are %+v, expected %d acknowledged ones", reports, reportCount)
	}
}

func TestNodesOnEachOthersAddressesNeedADeclaration(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 8})
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range f.Nodes {
			f.signalNode(node.ID, signal)
		}
	}
	for index, node := range f.Nodes {
		_ = f.WaitForExit(clustertest.NewContext(t), index)
		for position, argument := range node.Argv {
			node.Argv[position] = strings.Replace(argument, node.Address, f.Nodes[(index+1)%len(f.Nodes)].Address, 1)
		}
	}
	for index := range f.Nodes {
		requireSuccess(t, f.Restart(index))
	}
	f.waitForProblem(status.KindShardsWaiting, "8 shards refuse", "n0 at ", "n1 at ", "n2 at ")
	f.waitForProblem(status.KindDeclarationNeeded, "only a declaration of death can help")
	for _, node := range f.Nodes {
		f.runCommand("", "declare-dead", "--force", node.ID).expectSuccess()
	}
	f.waitUntilReady()
}

func TestTopNamesTheBusiestAccount(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 8})
	f.writeToAccounts(20)
	clustertest.WaitUntil(t, func() error {
		_, err := f.client.Put(clustertest.NewContext(t), "busy", "posts", "1", make([]byte, 100_000))
		requireSuccess(t, err)
		result := f.runCommand("", "top", "--limit=1")
		if _, rows, _ := strings.Cut(result.output, "\n"); result.exitCode != 0 || !strings.HasPrefix(rows, "busy ") {
			return fmt.Errorf("top printed %q and %q", result.output, result.errorOutput)
		}
		return nil
	})
	f.runCommand("", "top", "--limit=0").expectFailure("expected 1 to 100")
}
