package client_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// dialSlowLink connects through a proxy that forwards 20 KiB of requests a second. Its socket buffers the rest, so the
// client cannot see the progress.
func dialSlowLink(_ context.Context, network, address string) (net.Conn, error) {
	return dialProxy(network, address, func(target io.Writer, data []byte) {
		_, _ = target.Write(data)
		time.Sleep(50 * time.Millisecond)
	})
}

// dialProxy connects through a proxy that passes the client's bytes to forward, up to 1 KiB at a time.
func dialProxy(network, address string, forward func(target io.Writer, data []byte)) (net.Conn, error) {
	listener, err := net.Listen(network, "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		defer listener.Close()
		source, err := listener.Accept()
		if err != nil {
			return
		}
		defer source.Close()
		target, err := net.Dial(network, address)
		if err != nil {
			return
		}
		defer target.Close()
		go func() { _, _ = io.Copy(source, target) }()
		for buffer := make([]byte, 1<<10); ; {
			sizeBytes, err := source.Read(buffer)
			if err != nil {
				return
			}
			forward(target, buffer[:sizeBytes])
		}
	}()
	return net.Dial(network, listener.Addr().String())
}

func TestWriteOutlastsSilenceTimeoutOnSlowLink(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()})
	c.SetDialer(dialSlowLink)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.Put(ctx, "alice", "posts", "1", make([]byte, 100<<10))
	expectError(t, err)
}
