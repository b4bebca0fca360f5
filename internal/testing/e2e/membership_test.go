package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestRollingRestartFailsNoRequest(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load, owners := f.startWorkload(), f.listOwners()
	for index, node := range f.Nodes {
		f.signalNode(node.ID, syscall.SIGTERM)
		requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), index))
		requireSuccess(t, f.Restart(index))
		f.checkOwnersOnceReady(owners)
		load.waitForProgress()
	}
	load.verify()
	f.checkNoLossReport()
}

func TestDrainedNodeHoldsNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	const id = "n2"
	f.runCommand("", "drain", "no-such-node").expectFailure("no-such-node")
	f.refusals.ExpectMoves()
	// The command ends early if a stall makes the node count as down.
	clustertest.WaitUntil(t, func() error {
		result := f.runCommand("", "drain", id)
		if strings.HasPrefix(result.output, id+" is down") || strings.Contains(result.errorOutput, id+" became down") {
			return fmt.Errorf("drain printed %q and %q", result.output, result.errorOutput)
		} else if !strings.HasPrefix(result.expectSuccess(), id+" is drained") {
			t.Errorf("drain printed %q", result.output)
		}
		return nil
	})
	shards, err := f.client.GetShards(clustertest.NewContext(t))
	requireSuccess(t, err)
	for _, shard := range shards {
		if shard.Owner == id || slices.Contains(shard.Followers, id) {
			t.Errorf("the drained node %s still has a replica of %+v", id, shard)
		}
	}
	f.signalNode(id, syscall.SIGKILL)
	load.waitForProgress()
	f.waitUntilReady()
	load.verify()
	f.checkNoLossReport()
}

func TestDrainOutlastsRestartUntilUndrain(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	const id = "n2"
	f.runCommand("", "undrain", "no-such-node").expectFailure("no-such-node")
	f.runCommand("", "drain", "--wait-timeout=0", id).expectSuccess()
	drained := f.getStatus().Nodes[f.FindNode(id)].Incarnation
	f.signalNode(id, syscall.SIGKILL)
	requireSuccess(t, f.Restart(f.FindNode(id)))
	f.waitForNode(id, func(node status.Node) bool {
		return node.Incarnation != drained && node.State == status.NodeDrained && node.Weight == 0
	})
	f.runCommand("", "undrain", id).expectSuccess()
	f.waitForShare(id)
}

func TestAddedNodesTakeTheirShare(t *testing.T) {
	f := startFixture(t, devcluster.Config{MaxNodeCount: 9, RackCount: 3})
	load := f.startWorkload()
	f.refusals.ExpectMoves()
	for range 3 {
		_, err := f.AddNode()
		requireSuccess(t, err)
	}
	for _, node := range f.Nodes {
		f.waitForShare(node.ID)
	}
	f.waitUntilReady()
	load.waitForProgress()
	load.verify()
	f.checkNoLossReport()
}

func TestMisconfiguredNodesAreRefused(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	load := f.startWorkload()
	original := f.getStatus().Nodes
	ports, err := devcluster.ReservePorts(2)
	requireSuccess(t, err)
	defer ports.Release()
	runNode := func(flags ...string) commandResult {
		addresses := []string{
			fmt.Sprint("--listen=127.0.0.1:", ports.First),
			fmt.Sprint("--http-listen=127.0.0.1:", ports.First+1), "--cache-dir=" + t.TempDir(),
		}
		return runToEnd(t, newCommand(t, slices.Concat(f.Nodes[1].Argv, addresses, flags)...))
	}

	runNode("--id=n1").expectFailure(f.Nodes[1].Address) // The message names the node that has the ID.
	runNode("--id=extra", "--shards=64").expectFailure("32 shards")
	runToEnd(t, newCommand(t, f.Nodes[1].Argv...)).expectFailure("address already in use")

	isSame := func(a, b status.Node) bool { return a.Incarnation == b.Incarnation && a.State == status.NodeUp }
	clustertest.WaitUntil(t, func() error {
		if nodes := f.getStatus().Nodes; !slices.EqualFunc(nodes, original, isSame) {
			return fmt.Errorf("the refused nodes changed the membership from %+v to %+v", original, nodes)
		}
		return nil
	})
	load.waitForProgress()
	load.verify()
}
