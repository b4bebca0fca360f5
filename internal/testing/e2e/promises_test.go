package e2e

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestRunningNodeBudgetsWithinItsMemoryLimit(t *testing.T) {
	const limitBytes = 256 << 20 // The default of clustertest.Start.
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	_, metrics := getOverHTTP(t, f.Nodes[0].HTTPURL+"/metrics")
	for _, name := range []string{"qshard_memory_limit_bytes", "go_gc_gomemlimit_bytes"} {
		match := regexp.MustCompile(`(?m)^` + name + `\S* (\S+)$`).FindStringSubmatch(metrics)
		if match == nil {
			t.Fatalf("the metrics lack %s", name)
		}
		if value, err := strconv.ParseFloat(match[1], 64); err != nil || value > limitBytes || value < limitBytes/2 {
			t.Errorf("%s is %s, expected %d to %d", name, match[1], limitBytes/2, limitBytes)
		}
	}
}

func TestNodeAgreesToOlderMinorVersionOfClient(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	for offered := range wire.MinorVersion + 2 {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.Nodes[0].Address)
		requireSuccess(t, err)
		requireSuccess(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
		welcome, err := wire.PerformHandshake(connection, wire.Hello{MinorVersion: offered})
		if expected := min(offered, wire.MinorVersion); err != nil || welcome.MinorVersion != expected {
			t.Errorf("minor version %d gave %d with the error %v, expected %d",
				offered, welcome.MinorVersion, err, expected)
		}
		requireSuccess(t, connection.Close())
	}
}

func TestReadsSucceedWhileNodeIsDown(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 4})
	f.runCommand("", "put", "--endpoint", f.Nodes[0].HTTPURL, "alice", "posts", "1", "value").expectSuccess()
	f.signalNode(f.Nodes[3].ID, syscall.SIGKILL)
	f.waitForNode(f.Nodes[3].ID, isDown)
	for _, path := range []string{"records/posts/1", "records/posts", "export"} {
		statusCode, body := getOverHTTP(t, fmt.Sprintf("%s/v1/accounts/alice/%s", f.Nodes[0].HTTPURL, path))
		if statusCode != http.StatusOK {
			t.Fatalf("GET %s gave %d: %s", path, statusCode, body)
		}
	}
}
