package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

// listSettledShards returns the shards of a map with which the cluster is ready, and in which no
// node is down, as one may be after a stall.
func (f *fixture) listSettledShards() (shards []status.Shard) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() (err error) {
		before := f.getStatus()
		if !before.Ready ||
			slices.ContainsFunc(before.Nodes, func(node status.Node) bool { return node.State != status.NodeUp }) {
			return fmt.Errorf("the cluster has the problems %+v", before.Problems)
		}
		shards, err = f.client.GetShards(clustertest.NewContext(f.t))
		if err == nil && f.getStatus().MapVersion != before.MapVersion {
			err = errors.New("the map is changing")
		}
		return err
	})
	return shards
}

func (f *fixture) listOwners() (owners []string) {
	f.t.Helper()
	for _, shard := range f.listSettledShards() {
		owners = append(owners, shard.Owner)
	}
	return owners
}

func (f *fixture) checkOwnersOnceReady(expected []string) {
	f.t.Helper()
	f.waitUntilReady()
	if owners := f.listOwners(); !slices.Equal(owners, expected) {
		f.t.Errorf("the ready cluster has the owners %v, expected %v as before", owners, expected)
	}
}

// startAndAwaitJoin restarts a node whose process was signaled, and waits until the new one is a member.
func (f *fixture) startAndAwaitJoin(index int) {
	f.t.Helper()
	requireSuccess(f.t, f.Restart(index))
	clustertest.WaitUntil(f.t, func() error {
		response, err := http.Get(f.Nodes[index].HTTPURL + "/readyz/node")
		if err != nil {
			return err
		}
		if statusCode, body := readResponse(f.t, response); statusCode != http.StatusOK {
			return errors.New(body)
		}
		return response.Body.Close()
	})
}

func TestKilledNodesGetTheirShardsBack(t *testing.T) {
	t.Parallel()
	for name, indexes := range map[string][]int{"in turn": {0, 1, 2, 3, 4, 5}, "crash loop": {1, 1, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Config{})
			load, owners := f.startWorkload(), f.listOwners()
			for _, index := range indexes {
				f.signalNode(f.Nodes[index].ID, syscall.SIGKILL)
				f.startAndAwaitJoin(index)
				load.waitForProgress()
			}
			f.checkOwnersOnceReady(owners)
			load.verify()
			f.checkNoLossReport()
		})
	}
}

func TestStaggeredColdStartRestoresOwners(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load, owners := f.startWorkload(), f.listOwners()
	for _, node := range f.Nodes {
		f.signalNode(node.ID, syscall.SIGTERM)
	}
	for index := range f.Nodes {
		requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), index))
	}
	for index := range slices.Backward(f.Nodes) {
		f.startAndAwaitJoin(index)
	}
	f.checkOwnersOnceReady(owners)
	load.waitForProgress()
	load.verify()
	f.checkNoLossReport()
}

func TestNodesOnEachOthersAddressesRecoverOnceDeclaredDead(t *testing.T) {
	t.Parallel()
	for _, declareDeadAfter := range []string{"0", "2s"} {
		t.Run("--declare-dead-after="+declareDeadAfter, func(t *testing.T) {
			f := startFixture(t, devcluster.Config{
				NodeCount: 3, RackCount: 3, NodeArguments: []string{"--declare-dead-after", declareDeadAfter},
			})
			owners := f.listOwners()
			f.runCommand("", "put", "alice", "posts", "1", "hello").expectSuccess()
			f.waitUntilFlushed(1)
			for index, node := range f.Nodes {
				f.signalNode(node.ID, syscall.SIGKILL)
				next := f.Nodes[(index+1)%len(f.Nodes)]
				f.Nodes[index].Argv = append(node.Argv,
					"--id", next.ID, "--rack", next.Rack, "--feed", next.Feed,
					"--cache-dir", t.TempDir())
			}
			for index := range f.Nodes {
				requireSuccess(t, f.Restart(index))
			}
			// The earlier processes are a majority, which only a statement can declare dead.
			f.runSuggestedDeclaration()
			f.checkOwnersOnceReady(owners)
			f.runCommand("", "get", "alice", "posts", "1").expectOutput("hello")
		})
	}
}

func (f *fixture) runSuggestedDeclaration() {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		cluster, err := f.client.GetStatus(clustertest.NewContext(f.t))
		if err != nil || cluster.Shards.Waiting != cluster.Shards.Total || len(cluster.Awaited) != len(f.Nodes) ||
			!strings.Contains(cluster.Problems[0].Action, "declare-dead --force") {
			return errors.Join(err, fmt.Errorf("status is %+v, expected every shard to wait for a declaration",
				cluster))
		}
		return nil
	})
	for _, node := range f.Nodes {
		_, err := f.client.ForceDeclareDead(clustertest.NewContext(f.t), node.ID, false)
		requireSuccess(f.t, err)
	}
}
