package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/format/status"
)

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
