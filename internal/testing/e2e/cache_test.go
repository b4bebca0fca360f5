package e2e

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// putMarkedRecord stores a record that compression leaves as it is, and returns a part of its value.
func (f *fixture) putMarkedRecord(account string) (marker []byte) {
	value, marker := testcluster.NewMarkedValue()
	f.runCommand(string(value), "put", account, "c", "k", "-").expectSuccess()
	return marker
}

// listCacheFiles returns the paths of a node's cache files that contain marker.
func (f *fixture) listCacheFiles(id string, marker []byte) []string {
	paths, err := testcluster.ListMarkedFiles(f.Nodes[f.FindNode(id)].CacheDirectory, marker)
	requireSuccess(f.t, err)
	return paths
}

func (f *fixture) waitForCache(id string, marker []byte, isCached bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if paths := f.listCacheFiles(id, marker); len(paths) > 0 != isCached {
			return fmt.Errorf("node %s has the record in %q, expected it to be cached: %t", id, paths, isCached)
		}
		return nil
	})
}

func TestDrainAndErasurePurgeCaches(t *testing.T) {
	f := startFixture(t, devcluster.Config{
		NodeArguments: []string{"--checkpoint-age=2s", "--erasure-delay=20s", shortIdleTimeout},
	})
	marker, owner := f.putMarkedRecord("alice"), f.getPlacement("alice").Owner
	f.waitForCache(owner, marker, true)
	f.refusals.ExpectMoves()
	f.runCommand("", "drain", owner).expectSuccess()
	f.waitForCache(owner, marker, false)
	f.waitForCache(f.getPlacement("alice").Owner, marker, true)
	f.waitForSuccessor("alice", marker)

	f.runCommand("", "delete-account", "alice", "--wait-erased").expectSuccess()
	for _, node := range f.Nodes {
		if paths := f.listCacheFiles(node.ID, marker); len(paths) > 0 {
			t.Errorf("%q have the erased record", paths)
		}
	}
}

// waitForSuccessor returns the follower of an account's shard that has marker on its disk.
func (f *fixture) waitForSuccessor(account string, marker []byte) (id string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		for _, id = range f.getPlacement(account).Followers {
			if len(f.listCacheFiles(id, marker)) > 0 {
				return nil
			}
		}
		return fmt.Errorf("no follower has the record of %s on its disk", account)
	})
	return id
}

func TestSuccessorRepairsItsDamagedCacheAfterFailover(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=2s"}})
	marker := f.putMarkedRecord("alice")
	successor := f.waitForSuccessor("alice", marker)
	for _, path := range f.listCacheFiles(successor, marker) {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, bytes.ReplaceAll(content, marker, make([]byte, len(marker))), 0o600))
	}
	f.signalNode(f.getPlacement("alice").Owner, syscall.SIGKILL)
	if value := f.runCommand("", "get", "alice", "c", "k").expectSuccess(); !strings.Contains(value, string(marker)) {
		t.Error("the read returned the damaged value")
	}
	if owner := f.getPlacement("alice").Owner; owner != successor {
		t.Fatalf("the owner is %s, expected the successor %s", owner, successor)
	}
	f.waitForCache(successor, marker, true)
	f.waitForNode(successor, func(node status.Node) bool { return node.OwnedWarmth == 1 && node.CacheBytes > 0 })
}

func TestSuccessorWithOldDiskServesNewValue(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=2s"}})
	successor, owner := f.waitForSuccessor("alice", f.putMarkedRecord("alice")), f.getPlacement("alice").Owner
	f.signalNode(successor, syscall.SIGTERM)
	requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), f.FindNode(successor)))
	marker := f.putMarkedRecord("alice")
	f.waitForCache(owner, marker, true)
	requireSuccess(t, f.Restart(f.FindNode(successor)))
	clustertest.WaitUntil(t, func() error {
		if followers := f.getPlacement("alice").Followers; !slices.Contains(followers, successor) {
			return fmt.Errorf("the followers are %q, expected %s among them", followers, successor)
		}
		return nil
	})
	f.signalNode(owner, syscall.SIGKILL)
	if value := f.runCommand("", "get", "alice", "c", "k").expectSuccess(); !strings.Contains(value, string(marker)) {
		t.Error("the read returned the old value")
	}
	f.waitForCache(successor, marker, true)
}
