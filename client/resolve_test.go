package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

func replaceHost(endpoint string) string {
	return strings.Replace(endpoint, "127.0.0.1", "node.test.", 1)
}

// newDiscoveringClient reaches a node and its discovery by name. The first stalledCount requests get no response.
func newDiscoveringClient(t *testing.T, resolver *net.Resolver, stalledCount int64) *client.Client {
	node := wiretest.Start(t, 1, 1).Nodes[0]
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= stalledCount {
			<-request.Context().Done()
		}
		_, _ = fmt.Fprintf(writer, `{"address":%q}`, replaceHost(node.Address))
	}))
	t.Cleanup(server.Close)
	c := newClient(t, client.Options{Endpoints: []string{replaceHost(server.URL)}})
	c.SetResolver(resolver)
	return c
}

func expectConnection(t *testing.T, c *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.GetRoutes(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestDialTimeoutExcludesNameResolution(t *testing.T) {
	t.Parallel()
	expectConnection(t, newDiscoveringClient(t, mockdns.NewResolver(3200*time.Millisecond, 1), 0))
}

func TestStalledDiscoveryTimesOut(t *testing.T) {
	t.Parallel()
	expectConnection(t, newDiscoveringClient(t, mockdns.NewResolver(0, 1), 1))
}

func TestDialSkipsSilentAndRefusingAddresses(t *testing.T) {
	t.Parallel()
	c := newDiscoveringClient(t, mockdns.NewResolver(0, 3), 0)
	c.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, _ := net.SplitHostPort(address)
		switch host {
		case "127.0.0.1":
			<-ctx.Done()
		case "127.0.0.3":
			return net.Dial(network, net.JoinHostPort("127.0.0.1", port))
		}
		return nil, net.ErrClosed
	})
	expectConnection(t, c)
}

// newNamedNodeClient has the IP address of a node that advertises a host name.
func newNamedNodeClient(t *testing.T, resolver *net.Resolver) *client.Client {
	cluster := wiretest.StartOn(t, 1, 1, func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return namedListener{listener}
	})
	endpoint := strings.Replace(cluster.Nodes[0].Address, "node.test.", "127.0.0.1", 1)
	c := newClient(t, client.Options{Endpoints: []string{endpoint}})
	c.SetResolver(resolver)
	cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { request.Reply([]byte("{}")) })
	return c
}

func TestTopWaitsForNameResolution(t *testing.T) {
	t.Parallel()
	c := newNamedNodeClient(t, mockdns.NewResolver(2200*time.Millisecond, 1))
	if _, err := c.GetTop(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
}

// namedListener makes a scripted node advertise a host name.
type namedListener struct{ net.Listener }

func (l namedListener) Addr() net.Addr {
	return &net.UnixAddr{Net: "tcp", Name: replaceHost(l.Listener.Addr().String())}
}

// Peers reach such a node at its endpoint in the map, so it can own shards.
func TestNodeIsRedialedWhileNameServersFail(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	working := mockdns.NewResolver(0, 1)
	c := newNamedNodeClient(t, &net.Resolver{
		PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasFailed.Load() {
				return nil, net.ErrClosed
			}
			return working.Dial(ctx, network, address)
		},
	})
	connections := make(chan net.Conn, 100)
	c.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			connections <- connection
		}
		return connection, err
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.GetTop(ctx, 1); err != nil {
		t.Fatal(err)
	}
	hasFailed.Store(true)
	for len(connections) > 0 {
		_ = (<-connections).(*net.TCPConn).CloseWrite()
	}
	for _, err := c.GetTop(ctx, 1); err != nil; _, err = c.GetTop(ctx, 1) {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
