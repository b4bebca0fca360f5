package security_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestChangedCredentialsApplyWithoutSignal(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	path := filepath.Join(c.layout.GetNodeDirectory(), "token-hashes")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	lines := slices.DeleteFunc(strings.Split(string(content), "\n"),
		func(line string) bool { return strings.HasPrefix(line, "write") })
	// A mounted Secret changes by the swap of a link.
	replacement := filepath.Join(t.TempDir(), "token-hashes")
	requireNoError(t, errors.Join(os.WriteFile(replacement, []byte(strings.Join(lines, "\n")), 0o600),
		os.Symlink(replacement, path+".new"), os.Rename(path+".new", path)))
	clustertest.WaitUntil(t, func() error {
		statusCode, _ := c.sendRequest(t, "write", http.MethodGet, "/v1/discovery", "")
		if statusCode != http.StatusUnauthorized {
			return fmt.Errorf("the removed token gets status %d", statusCode)
		}
		return nil
	})
}

func TestStoppingNodeIsUnreadyAndServesForShutdownDelay(t *testing.T) {
	t.Parallel()
	const delay = 6 * time.Second
	c := startSecuredCluster(t, "--shutdown-delay="+delay.String())
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}}
	signalTime := time.Now()
	requireNoError(t, c.Signal(1, syscall.SIGTERM))
	isUnready := false
	for time.Since(signalTime) < delay/2 {
		statusCode, body := c.sendRequest(t, "write", http.MethodPut, "/v1/accounts/a/records/c/k", "v")
		if statusCode != http.StatusOK {
			t.Fatalf("a write %v after the signal gave %d %s", time.Since(signalTime), statusCode, body)
		}
		response, err := web.Get(c.Nodes[1].HTTPURL + "/readyz/node")
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		isUnready = response.StatusCode == http.StatusServiceUnavailable
	}
	requireNoError(t, c.WaitForExit(clustertest.NewContext(t), 1))
	if elapsed := time.Since(signalTime); !isUnready || elapsed < delay {
		t.Errorf("the node exited after %v, expected %v; it was unready: %v", elapsed, delay, isUnready)
	}
}

// connectToNode returns a connection that has completed the handshake of an application.
func (c *securedCluster) connectToNode(t *testing.T) (net.Conn, error) {
	connection, err := tls.Dial("tcp", c.Nodes[0].Address, c.clientTLS)
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = wire.PerformHandshake(connection, wire.Hello{Token: c.tokens["read"], MinorVersion: wire.MinorVersion})
	return connection, err
}

func TestFullNodeAdmitsOperatorsAndReplacesIdleClients(t *testing.T) {
	const limit = 3072
	c, ctx := startSecuredCluster(t, "--memory-limit=96MiB"), clustertest.NewContext(t)
	// Each connection keeps sending pings, as a client with a pending call does.
	active, stopPings := context.WithCancel(ctx)
	defer stopPings()
	ping := wire.AppendNumberFrame(nil, wire.FramePing, 0)
	for count := 0; ; count++ {
		connection, err := c.connectToNode(t)
		if err != nil {
			if !strings.Contains(err.Error(), "which is the limit") || count < limit-len(c.Nodes) {
				t.Fatalf("client %d got %v", count, err)
			}
			break
		}
		if count == limit {
			t.Fatalf("the node has admitted more than %d active clients", limit)
		}
		go func() {
			for ; active.Err() == nil; time.Sleep(time.Second / 2) {
				_, _ = connection.Write(ping)
			}
		}()
	}
	operator, err := client.New(client.Options{
		Endpoints: []string{c.Nodes[0].Address}, Token: c.tokens["monitor"], TLS: c.clientTLS, IsOperator: true,
	})
	requireNoError(t, err)
	defer operator.Close()
	requireNoError(t, getError(operator.GetStatus(ctx)))

	stopPings()
	application := c.newClient(t, "write")
	requireNoError(t, getError(application.Put(ctx, "a", "c", "k", bytes.Repeat([]byte("v"), 10))))
}
