package security_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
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
)

const nginxTemplate = `daemon off; master_process off; pid nginx.pid; events {}
http {
access_log off; client_body_temp_path body; proxy_temp_path proxy;
fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
%s
}`

const upstreamCount = 3

func skipWithoutNginx(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
}

// startProxy runs nginx with the packaged configuration, in which each pair of replacements is applied, and
// returns its URL.
func (c *securedCluster) startProxy(t *testing.T, replacements ...string) string {
	t.Helper()
	ports, err := devcluster.ReservePorts(1)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	address, directory := fmt.Sprint("127.0.0.1:", ports.First), t.TempDir()
	replacements = append(replacements, "listen 443", "listen "+address,
		"/etc/nginx/qshard/proxy.", filepath.Join(c.layout.GetNodeDirectory(),
			"node."), "/etc/nginx/qshard/ca.crt", c.layout.GetCAFile())
	for index, node := range c.Nodes[:upstreamCount] {
		replacements = append(replacements, fmt.Sprintf("192.0.2.%d:7401", index+1),
			strings.TrimPrefix(node.HTTPURL, "https://"))
	}
	packaged, err := os.ReadFile("../../../packaging/nginx/qshard.conf")
	requireNoError(t, err)
	configuration := fmt.Sprintf(nginxTemplate, strings.NewReplacer(replacements...).Replace(string(packaged)))
	if strings.Contains(configuration, "192.0.2.") {
		t.Fatal("the configuration has an upstream that this test did not start")
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr, nginx.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	clustertest.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	return "https://" + address
}

func TestPackagedProxyPreservesNames(t *testing.T) {
	skipWithoutNginx(t)
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	direct := c.newClient(t, "write")
	requireNoError(t, getError(direct.Put(ctx, "bob", "posts", "1", nil)))
	sendTo := func(method, location, body string) {
		t.Helper()
		request, err := http.NewRequestWithContext(ctx, method, location, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.tokens["write"])
		statusCode, reply := performRoundTrip(t, &tls.Config{RootCAs: c.clientTLS.RootCAs}, request)
		if statusCode >= http.StatusMultipleChoices {
			t.Errorf("%s %.200s got %d %s", method, location, statusCode, reply)
		}
	}
	send := func(proxyURL, method, key, body string) {
		t.Helper()
		sendTo(method, proxyURL+"/v1/accounts/alice/records/posts/"+url.PathEscape(key), body)
	}

	proxyURL := c.startProxy(t)
	for _, key := range []string{
		"../../../bob", "../../../../../healthz", "../../../bob/records/posts/1", "a//b", "a/./b", "a/", "%2F",
		"a?b#c;d", "é +",
	} {
		value := key + strings.Repeat("v", 1<<20-len(key))
		send(proxyURL, http.MethodPut, key, value)
		if stored, err := direct.Get(ctx, "alice", "posts", key); err != nil || string(stored.Value) != value {
			t.Errorf("key %q holds %.50q, %v", key, stored.Value, err)
		}
		send(proxyURL, http.MethodDelete, key, "")
		requireNoError(t, getError(direct.Get(ctx, "bob", "posts", "1")))
	}

	escapeLongest := func(maxBytes int) string { return url.PathEscape(strings.Repeat("é", maxBytes/2)) }
	list := proxyURL + "/v1/accounts/" + escapeLongest(
		record.MaxAccountBytes) + "/records/" + escapeLongest(record.MaxCollectionBytes)
	key := escapeLongest(record.MaxKeyBytes)
	sendTo(http.MethodPut, list+"/"+key, "")
	sendTo(http.MethodGet, list+"?start="+key+"&end="+key, "")
}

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
