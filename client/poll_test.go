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
func startTLSProxy(t *testing.T, target string) (string, *tls.Config) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			if back, err := net.Dial("tcp", target); err == nil {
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
		const writeCount = 32
		cluster := wiretest.Start(t, 1, 1)
		address, config := startTLSProxy(t, cluster.Nodes[0].Address)
		cluster.Announce(cluster.ChangeRoutes(func(routes *wire.Routes) { routes.Nodes[0].Address = address }))
		options.Endpoints, options.TLS = []string{address}, config
		c := newClient(t, options)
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
}
