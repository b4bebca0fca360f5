package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// The load exceeds what the nodes accept, so it fills every budget. One node is killed meanwhile.
func TestLongSmallestNodesStayWithinMemoryLimit(t *testing.T) {
	longtest.Require(t)
	const limitBytes = 96 << 20
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 4, MemoryLimitBytes: limitBytes})
	checkPeak := func(node *devcluster.NodeDescription) {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(node.PID)
		requireSuccess(t, err)
		t.Logf("%s used %d MiB", node.ID, peakBytes>>20)
		if peakBytes > limitBytes {
			t.Errorf("%s used %d bytes, expected at most %d", node.ID, peakBytes, limitBytes)
		}
	}
	var output strings.Builder
	load := newCommand(t, clustertest.GetBinary(t), "bench", "--json", "--rate=3000", "--value-size=10000",
		"--read-ratio=1", "--duration=20s", "--in-flight-limit=64MiB",
		"--endpoint", strings.Join(cluster.GetEndpoints(), ","))
	load.Stdout = &output
	requireSuccess(t, load.Start())
	time.Sleep(12 * time.Second)
	checkPeak(&cluster.Nodes[0])
	requireSuccess(t, cluster.Restart(0))
	exitCode := waitForExitCode(t, load)
	var report struct{ Acknowledged, Refused, Wrong int }
	if err := json.Unmarshal([]byte(output.String()), &report); err != nil ||
		report.Acknowledged == 0 || report.Wrong > 0 {
		t.Fatalf("bench exited with %d and %s, expected acknowledged writes and no wrong answer", exitCode, &output)
	}
	t.Logf("%+v", report)
	for index := range cluster.Nodes {
		checkPeak(&cluster.Nodes[index])
	}
}

func TestLongSecondFailoverFitsSmallestNodes(t *testing.T) {
	longtest.Require(t)
	const pausedIndex, killedIndex = 1, 3
	cluster := clustertest.Start(t, devcluster.Config{
		NodeCount: 4, RackCount: 4, ShardCount: 4096, MemoryLimitBytes: smallestMemoryLimitBytes,
		NodeArguments:   []string{"--processors=2"},
		BucketArguments: []string{"--put-latency-ms=50,500", "--get-latency-ms=50,500"},
	})
	for _, node := range cluster.Nodes {
		pinToTwoCPUs(t, node.PID)
	}
	load := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "--rate", "400",
		"--duration", "1h", "--endpoint", strings.Join(cluster.GetEndpoints(), ","))
	requireSuccess(t, load.Start())
	t.Cleanup(func() { _ = load.Wait() }) // The context's end kills it.
	time.Sleep(30 * time.Second)
	requireSuccess(t, cluster.Signal(killedIndex, syscall.SIGKILL))
	time.Sleep(4 * time.Second)
	requireSuccess(t, cluster.Signal(pausedIndex, syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	requireSuccess(t, cluster.Signal(pausedIndex, syscall.SIGCONT))
	time.Sleep(15 * time.Second)
	requireSuccess(t, checkPeakMemory(t, cluster.Nodes[:killedIndex]))
}

func TestLongLargestPagesOverHTTPFitSmallestNodes(t *testing.T) {
	longtest.Require(t)
	const limitBytes, accountCount, connectionCount, expectedPageCount = 96 << 20, 6, 80, 40
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, MemoryLimitBytes: limitBytes})
	writer, write := newClient(t, cluster.GetEndpoints()), client.Write{}
	for index := range 4 {
		write.Operations = append(write.Operations,
			client.Operation{Collection: "pages", Key: fmt.Sprint(index), Value: make([]byte, record.MaxValueBytes-64)})
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(write.Operations[index].Value)
	}
	for index := range accountCount {
		write.Account = fmt.Sprint("account", index)
		_, err := writer.Write(clustertest.NewContext(t), write)
		requireSuccess(t, err)
	}
	// Equal requests share a reply, and requests with different bounds each get their own.
	for _, boundCount := range []int{1 << 30, 1} {
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
		transport := &http.Transport{MaxIdleConnsPerHost: connectionCount}
		var callers sync.WaitGroup
		var pageCount atomic.Int64
		for range connectionCount {
			callers.Go(func() {
				for ctx.Err() == nil {
					location := fmt.Sprintf("%s/v1/accounts/account%d/records/pages?timeout=1m&end=z%d",
						cluster.Nodes[0].HTTPURL, rand.N(accountCount), rand.N(boundCount))
					if fetchWholeReply(ctx, transport, location) && pageCount.Add(1) == expectedPageCount {
						cancel()
					}
				}
			})
		}
		callers.Wait()
		cancel()
		transport.CloseIdleConnections()
		peakBytes, err := testcluster.ReadPeakMemoryBytes(cluster.Nodes[0].PID)
		requireSuccess(t, err)
		t.Logf("with %d bounds the node served %d pages, and has used %d MiB",
			boundCount, pageCount.Load(), peakBytes>>20)
		if peakBytes > limitBytes || pageCount.Load() < expectedPageCount {
			t.Errorf("expected %d pages within %d MiB", expectedPageCount, limitBytes>>20)
		}
	}
}

func fetchWholeReply(ctx context.Context, transport *http.Transport, location string) (isServed bool) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, location, nil) // The URL is valid.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	sizeBytes, err := io.Copy(io.Discard, response.Body)
	return err == nil && sizeBytes > record.MaxValueBytes
}
