package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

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
