package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

// findOwner returns an owner that is not the controller, with one of its accounts.
func (w *workload) findOwner() (id, account string) {
	clustertest.WaitUntil(w.fixture.t, func() error {
		controller := w.fixture.getStatus().Controller
		for _, a := range w.accounts {
			id, account = w.fixture.getPlacement(a.name).Owner, a.name
			if id != controller {
				return nil
			}
		}
		return fmt.Errorf("the controller %s owns every shard", controller)
	})
	return id, account
}

func TestKilledOwnerFailsOverAndRegainsItsShare(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	owner, _ := load.findOwner()
	f.signalNode(owner, syscall.SIGKILL)
	load.waitForProgress()
	f.waitForNode(owner, func(node status.Node) bool { return isDown(node) && node.ReplicaCount == 0 })
	clustertest.WaitUntil(t, func() error {
		output := f.runCommand("", "status").expectSuccess()
		if !strings.Contains(output, owner+"    down") || !strings.Contains(output, "Action: ") {
			return fmt.Errorf("status does not say that %s is down and what to do:\n%s", owner, output)
		}
		return nil
	})
	f.waitUntilReady()

	requireSuccess(t, f.Restart(f.FindNode(owner)))
	f.waitForShare(owner)
	f.waitUntilReady()
	load.waitForProgress()
	load.verify()
	f.checkNoLossReport()
}

func TestKilledControllerIsReplaced(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--commit-policy=quorum"}})
	load := f.startWorkload()
	controller := f.getStatus().Controller
	f.signalNode(controller, syscall.SIGKILL)
	load.waitForProgress()
	f.waitForNode(controller, isDown)
	f.waitUntilReady()
	if report := f.getStatus(); report.Controller == controller || report.CommitPolicy != "quorum" {
		t.Errorf("after the death of %s the controller is %s with policy %s",
			controller, report.Controller, report.CommitPolicy)
	}
	output := f.runCommand("", "drain", controller).expectSuccess()
	if !strings.Contains(output, "leaves the cluster") {
		t.Errorf("the drain of a node that is down printed %q", output)
	}
	load.verify()
	f.checkNoLossReport()
}

func TestPausedOwnerServesNothingStaleWhenItResumes(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	owner, account := load.findOwner()
	ctx := clustertest.NewContext(t)
	location := formatRecordURL(f.Nodes[f.FindNode(owner)].HTTPURL, account, "state", "counter")
	_, staleValue := getOverHTTP(t, location)

	f.signalNode(owner, syscall.SIGSTOP)
	load.waitForProgress()
	load.stop()
	current, err := f.client.Get(ctx, account, "state", "counter")
	requireSuccess(t, err)
	// The request waits in the socket, so it is among the first things that the old owner sees.
	request, err := http.NewRequest(http.MethodGet, location, nil)
	requireSuccess(t, err)
	connection, err := net.Dial("tcp", request.Host)
	requireSuccess(t, err)
	defer connection.Close()
	requireSuccess(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	requireSuccess(t, request.Write(connection))
	f.signalNode(owner, syscall.SIGCONT)
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	requireSuccess(t, err)
	if code, body := readResponse(t, response); code != http.StatusServiceUnavailable && body != string(current.Value) {
		t.Errorf("the old owner answered %d %q; the counter was %s before its pause and is now %s",
			code, body, staleValue, current.Value)
	}

	f.waitForShare(owner)
	f.waitUntilReady()
	load.verify()
	f.checkNoLossReport()

	// Whatever the old owner flushed must not replace newer data in the bucket.
	f.restartAllWithEmptyDisks(syscall.SIGTERM)
	load.verify()
}

func (f *fixture) restartAllWithEmptyDisks(signal syscall.Signal) {
	f.t.Helper()
	for _, node := range f.Nodes {
		f.signalNode(node.ID, signal)
	}
	for index, node := range f.Nodes {
		if err := f.WaitForExit(clustertest.NewContext(f.t), index); signal == syscall.SIGTERM {
			requireSuccess(f.t, err)
		}
		requireSuccess(f.t, os.RemoveAll(node.CacheDirectory))
	}
	for index := range f.Nodes {
		requireSuccess(f.t, f.Restart(index))
	}
	f.waitUntilReady()
}

func TestFlushedWritesSurviveTheDeathOfAllNodes(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	load.stop()
	f.waitUntilFlushed(load.countWrites())
	f.restartAllWithEmptyDisks(syscall.SIGKILL)
	load.verify()
	f.runCommand("", "verify", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL).expectSuccess()
}

func TestDeclareDeadReleasesWaitingShards(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	load.stop()
	f.waitUntilFlushed(load.countWrites())
	shard := f.listSettledShards()[f.getPlacement(load.accounts[0].name).Shard]
	f.runCommand("", "declare-dead", shard.Owner).expectFailure("invalid_argument")
	f.runCommand("", "declare-dead", "no-such-node").expectFailure("no-such-node")

	replicas := append([]string{shard.Owner}, shard.Followers...)
	for _, id := range replicas {
		f.signalNode(id, syscall.SIGSTOP) // No replica may take part in the replacement of another.
	}
	for _, id := range replicas {
		f.signalNode(id, syscall.SIGKILL)
	}
	// The controller may learn of the deaths one at a time, and first name another replica as owner.
	clustertest.WaitUntil(t, func() error {
		shards, err := f.client.GetShards(clustertest.NewContext(t))
		requireSuccess(t, err)
		current := shards[shard.Shard]
		awaited := current.WaitingFor
		isAlive := func(id string) bool { return !slices.Contains(replicas, id) }
		if current.State != status.ShardWaiting || len(awaited) == 0 || slices.ContainsFunc(awaited, isAlive) {
			return fmt.Errorf("the shard is %+v, expected it to wait for some of %v", current, replicas)
		}
		return nil
	})
	f.runCommand("", "get", "--timeout=300ms", load.accounts[0].name, "state", "counter").expectFailure("unavailable")

	for _, id := range replicas {
		f.waitForNode(id, isDown)
	}
	for _, id := range replicas {
		var impact status.Impact
		requireSuccess(t, json.Unmarshal(
			[]byte(f.runCommand("", "declare-dead", "--dry-run", "--json", id).expectSuccess()), &impact))
		if !slices.Contains(impact.ShardsAtRisk, shard.Shard) {
			t.Errorf("declaring %s dead puts the shards %v at risk, expected %d among them",
				id, impact.ShardsAtRisk, shard.Shard)
		}
		f.waitForNode(id, isDown)
	}
	for _, id := range replicas {
		output := f.runCommand("", "declare-dead", id).expectSuccess()
		if !strings.HasPrefix(output, id+" is declared dead") {
			t.Errorf("declare-dead printed %q", output)
		}
		f.waitForNode(id, func(node status.Node) bool { return node.State == status.NodeDead })
	}
	load.verify()
}

func TestSilentMajorityIsDeclaredDeadOnlyWithForce(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 5, RackCount: 5, ShardCount: 8})
	f.runCommand("", "put", "alice", "posts", "1", "hello").expectSuccess()
	f.waitUntilFlushed(1)
	majority := f.Nodes[2:]
	for _, node := range majority {
		f.signalNode(node.ID, syscall.SIGSTOP)
	}
	for _, node := range majority {
		f.waitForNode(node.ID, isDown)
	}
	f.runCommand("", "declare-dead", majority[0].ID).expectFailure("--force")
	path := "/v1/nodes/" + majority[0].ID + "/declare-dead"
	if statusCode, body := f.postOnce(path, http.Header{}); statusCode != http.StatusBadRequest ||
		!strings.Contains(body, "n2, n3, n4 are a majority") {
		t.Errorf("%s gave %d %s, expected a refusal that names the majority", path, statusCode, body)
	}
	f.signalNode(majority[0].ID, syscall.SIGKILL)
	if statusCode, body := f.postOnce(path+"?force=true", http.Header{}); statusCode != http.StatusOK {
		t.Fatalf("%s?force=true gave %d %s, expected 200", path, statusCode, body)
	}
	// The other two are no majority any more.
	for _, node := range majority[1:] {
		f.runCommand("", "declare-dead", node.ID).expectSuccess()
		f.waitForNode(node.ID, func(node status.Node) bool { return node.State == status.NodeDead })
	}
	f.runCommand("", "get", "alice", "posts", "1").expectOutput("hello")
}
