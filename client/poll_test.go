package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// startTLSProxy terminates TLS in front of target, and returns its address and a client's configuration.
func startTLSProxy(t *testing.T, network *fakeNetwork, target string) (string, *tls.Config) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener := tls.NewListener(network.listen(), certificateSource.TLS)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			if back, err := network.dial(t.Context(), "tcp", target); err == nil {
				go relay(front, back)
				go relay(back, front)
			}
		}
	}()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	return listener.Addr().String(), &tls.Config{RootCAs: roots}
}

func TestTLSResumesAfterAFullSocket(t *testing.T) {
	runInBothPollingModes(t, func(t *testing.T, options client.Options) {
		const writeCount = 4
		runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
			cluster := wiretest.StartOn(t, 1, 1, network.listen)
			address, config := startTLSProxy(t, network, cluster.Nodes[0].Address)
			cluster.Announce(cluster.ChangeRoutes(func(routes *wire.Routes) { routes.Nodes[0].Address = address }))
			options.Endpoints, options.TLS = []string{address}, config
			c := network.newClient(t, options)
			loadRoutes(t, c, "alice", cluster.Nodes[0])

			write := newPut("alice")
			value := make([]byte, record.MaxValueBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			write.Operations[0].Value = value
			stall := sync.OnceFunc(func() { time.Sleep(200 * time.Millisecond) })
			cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
				stall()
				if !slices.Equal(request.Body[len(request.Body)-len(value):], value) {
					t.Error("a value arrived changed")
				}
				acknowledge(request)
			})
			var pending []*pendingCall
			for range writeCount {
				pending = append(pending, startAsyncWrite(t, c, write, time.Time{}))
			}
			for _, call := range pending {
				call.expect()
			}
		})
	})
}

func newUnpolledClient(t *testing.T, network *fakeNetwork) *client.Client {
	node := wiretest.StartOn(t, 1, 1, network.listen).Nodes[0]
	node.SetHandler(acknowledge)
	c, err := client.New(client.Options{Endpoints: []string{node.Address}, ManualPolling: true})
	if err != nil {
		t.Fatal(err)
	}
	c.SetDialer(network.dial)
	return c
}

func TestCallsCompleteWithPollsBeyondSilenceTimeout(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		c := newUnpolledClient(t, network)
		defer c.Close()
		// The first write also needs the routes.
		for range 2 {
			call := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Minute))
			for len(call.result) == 0 {
				time.Sleep(5 * time.Second)
				c.Receive()
				c.Flush()
			}
			call.expect()
		}
	})
}

func TestCallCompletesWithRareFlushes(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		c := newUnpolledClient(t, network)
		defer c.Close()
		call := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Minute))
		for second := 1; len(call.result) == 0; second++ {
			time.Sleep(time.Second)
			c.Receive()
			if second%10 == 0 {
				c.Flush()
				time.Sleep(5 * time.Second)
			}
		}
		call.expect()
	})
}
