package security_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

const (
	callInterval = 20 * time.Millisecond
	// hangTimeout is far above the proxy's timeouts.
	hangTimeout = 40 * time.Second
)

// caller repeats one kind of request through the proxy.
type caller struct {
	method                     string
	hasIdempotencyKey          bool
	successCount, failureCount atomic.Int64
}

func (k *caller) sendRequest(httpClient *http.Client, location, token string) error {
	request, err := http.NewRequest(k.method, location, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if k.hasIdempotencyKey {
		request.Header.Set("Idempotency-Key", client.NewRequestID().String())
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return errors.Join(err, response.Body.Close())
}

func TestPackagedProxyAvoidsPausedAndRestartingNodes(t *testing.T) {
	skipWithoutNginx(t)
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	requireNoError(t, getError(c.newClient(t, "write").Put(ctx, "alice", "posts", "1", nil)))
	location := c.startProxy(t) + "/v1/accounts/alice/records/posts/1"
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.clientTLS.RootCAs}}
	httpClient := &http.Client{Transport: transport, Timeout: hangTimeout}
	plainWriter := &caller{method: http.MethodPut}
	callers := []*caller{{method: http.MethodGet}, {method: http.MethodPut, hasIdempotencyKey: true}, plainWriter}

	var isEnding atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isEnding.Store(true)
	for _, k := range callers {
		running.Go(func() {
			for ticks := time.Tick(callInterval); !isEnding.Load(); <-ticks {
				counter, err := &k.successCount, k.sendRequest(httpClient, location, c.tokens["write"])
				if err != nil {
					counter = &k.failureCount
					t.Log(k.method, strings.Join(strings.Fields(err.Error()), " "))
				}
				counter.Add(1)
			}
		})
	}
	// A write without a key may fail on each connection that the proxy had open to the node, since its
	// outcome is unknown.
	checkProgress := func(fault string) {
		t.Helper()
		for _, k := range callers {
			targetCount, maxFailureCount := k.successCount.Load()+20, int64(0)
			if k == plainWriter {
				maxFailureCount = int64(len(callers))
			}
			clustertest.WaitUntil(t, func() error {
				if k.successCount.Load() < targetCount && k.failureCount.Load() <= maxFailureCount {
					return errors.New("too few calls have ended")
				}
				return nil
			})
			if count := k.failureCount.Load(); count > maxFailureCount {
				t.Fatalf("%d calls of %s failed with a %s node", count, k.method, fault)
			}
		}
		plainWriter.failureCount.Store(0)
	}

	checkProgress("healthy")
	requireNoError(t, c.Signal(0, syscall.SIGSTOP))
	checkProgress("paused")
	requireNoError(t, c.Signal(0, syscall.SIGCONT))
	for index := range upstreamCount {
		requireNoError(t, errors.Join(c.WaitUntilReady(ctx),
			c.Signal(index, syscall.SIGTERM), c.WaitForExit(ctx, index)))
		checkProgress("stopped")
		requireNoError(t, c.Restart(index))
		checkProgress("starting")
	}
}
