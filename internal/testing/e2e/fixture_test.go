package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

// fixture is a running cluster with a Go client.
type fixture struct {
	*devcluster.Cluster
	t        *testing.T
	client   *client.Client
	refusals *clustertest.RefusalMonitor
}

func startFixture(t *testing.T, config devcluster.Config) *fixture {
	t.Parallel()
	return newFixture(t, clustertest.Start(t, config))
}

func newFixture(t *testing.T, cluster *devcluster.Cluster) *fixture {
	refusals := clustertest.MonitorRefusals(t, cluster)
	return &fixture{Cluster: cluster, t: t, client: newClient(t, cluster.GetEndpoints()), refusals: refusals}
}

func newClient(t *testing.T, endpoints []string) *client.Client {
	t.Helper()
	c, err := client.New(client.Options{Endpoints: endpoints})
	requireSuccess(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) getStatus() status.Cluster {
	f.t.Helper()
	report, err := f.client.GetStatus(clustertest.NewContext(f.t))
	requireSuccess(f.t, err)
	return report
}

func (f *fixture) getPlacement(account string) status.Shard {
	f.t.Helper()
	shard, err := f.client.GetPlacement(clustertest.NewContext(f.t), account)
	requireSuccess(f.t, err)
	return shard
}

func (f *fixture) waitUntilReady() {
	f.t.Helper()
	requireSuccess(f.t, f.WaitUntilReady(clustertest.NewContext(f.t)))
}

// waitForNode waits until the status of the node with this ID satisfies isExpected.
func (f *fixture) waitForNode(id string, isExpected func(status.Node) bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		nodes := f.getStatus().Nodes
		if !slices.ContainsFunc(nodes, func(node status.Node) bool { return node.ID == id && isExpected(node) }) {
			return fmt.Errorf("node %s is not as expected in %+v", id, nodes)
		}
		return nil
	})
}

func isDown(node status.Node) bool { return node.State == status.NodeDown }

// waitForShare waits until a node is up and has at least half of the mean load.
func (f *fixture) waitForShare(id string) {
	f.t.Helper()
	meanOwnedCount := f.getStatus().Shards.Total / len(f.Nodes)
	f.waitForNode(id, func(node status.Node) bool {
		return node.State == status.NodeUp && 2*node.OwnedShards >= meanOwnedCount &&
			2*node.ReplicaCount >= 3*meanOwnedCount
	})
}

// waitUntilFlushed waits until the nodes report writeCount writes, and none of them unflushed.
func (f *fixture) waitUntilFlushed(writeCount int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		var reportedCount, unflushedBytes int
		for _, node := range f.getStatus().Nodes {
			reportedCount, unflushedBytes = reportedCount+int(node.WriteCount), unflushedBytes+int(node.UnflushedBytes)
		}
		if reportedCount < writeCount || unflushedBytes > 0 {
			return fmt.Errorf("the nodes report %d of %d writes, and %d unflushed bytes",
				reportedCount, writeCount, unflushedBytes)
		}
		return nil
	})
}

func (f *fixture) signalNode(id string, signal syscall.Signal) {
	f.t.Helper()
	endFault := f.refusals.BeginFault() // A stopping node moves its shards long before it exits.
	defer endFault()
	requireSuccess(f.t, f.Signal(f.FindNode(id), signal))
}

func (f *fixture) checkNoLossReport() {
	f.t.Helper()
	if reports := f.getStatus().LossReports; len(reports) > 0 {
		f.t.Errorf("the cluster has loss reports: %+v", reports)
	}
}

// runCommand runs a client command against the cluster.
func (f *fixture) runCommand(input string, arguments ...string) commandResult {
	f.t.Helper()
	command := f.newClientCommand(arguments...)
	command.Stdin = strings.NewReader(input)
	return runToEnd(f.t, command)
}

func (f *fixture) newClientCommand(arguments ...string) *exec.Cmd {
	command := newCommand(f.t, append([]string{f.Nodes[0].Argv[0]}, arguments...)...)
	command.Env = append(command.Env,
		"QSHARD_ENDPOINT="+strings.Join(f.GetEndpoints(), ","), "XDG_STATE_HOME="+f.getStateHome())
	return command
}

// getStateHome returns a directory of the cluster's own, for the state that commands keep between runs.
func (f *fixture) getStateHome() string { return f.Nodes[0].LogFile + ".state" }

// newCommand returns a command that cannot outlive the test, with an environment of its own.
func newCommand(t *testing.T, argv ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Env = append(slices.Clone(devcluster.StandInEnvironment), "QSHARD_TIMEOUT=1m")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

type commandResult struct {
	t                   *testing.T
	arguments           []string
	output, errorOutput string
	exitCode            int
}

func runToEnd(t *testing.T, command *exec.Cmd) commandResult {
	t.Helper()
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	requireSuccess(t, command.Start())
	exitCode := waitForExitCode(t, command)
	return commandResult{t, command.Args[1:], output.String(), errorOutput.String(), exitCode}
}

// waitForExitCode kills a command that hangs, and then returns -1.
func waitForExitCode(t *testing.T, command *exec.Cmd) int {
	t.Helper()
	timer := time.AfterFunc(clustertest.Timeout, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	if err := command.Wait(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode()
}

// expectSuccess returns the standard output.
func (r commandResult) expectSuccess() string {
	r.t.Helper()
	if r.exitCode != 0 {
		r.t.Fatalf("%q exited with %d: %s", r.arguments, r.exitCode, r.errorOutput)
	}
	return r.output
}

func (r commandResult) expectOutput(expected string) {
	r.t.Helper()
	if output := r.expectSuccess(); output != expected {
		r.t.Errorf("%q printed %.500q, expected %.500q", r.arguments, output, expected)
	}
}

func (r commandResult) expectFailure(cause string) {
	r.t.Helper()
	if r.exitCode != 1 || !strings.Contains(r.errorOutput, cause) {
		r.t.Errorf("%q exited with %d and printed %q, expected 1 and %q", r.arguments, r.exitCode, r.errorOutput, cause)
	}
}

func formatRecordURL(endpoint, account, collection, key string) string {
	return fmt.Sprintf("%s/v1/accounts/%s/records/%s/%s",
		endpoint, url.PathEscape(account), url.PathEscape(collection), url.PathEscape(key))
}

func getOverHTTP(t *testing.T, location string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(t), http.MethodGet, location, nil)
	requireSuccess(t, err)
	statusCode, _, body = clustertest.SendWithRetries(t, http.DefaultTransport, request)
	return statusCode, body
}

func readResponse(t *testing.T, response *http.Response) (statusCode int, body string) {
	t.Helper()
	content, err := io.ReadAll(response.Body)
	requireSuccess(t, errors.Join(err, response.Body.Close()))
	return response.StatusCode, string(content)
}
