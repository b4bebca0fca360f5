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
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestReadEndsWithItsCaller(t *testing.T) {
	runInBothPollingModes(t, func(t *testing.T, options client.Options) {
		runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			owner := cluster.Nodes[0]
			pending := startCall(t, func(ctx context.Context) error {
				_, err := c.List(ctx, "alice", "posts", client.ListOptions{})
				return err
			})
			request := owner.Receive()
			pending.cancel()
			pending.expect(client.ErrUnavailable, context.Canceled)
			owner.WaitForCancellation(request)

			const timeout = time.Second
			c.GetAsync("alice", "posts", "1", time.Now().Add(timeout), func(client.Record, error) {})
			request = owner.Receive()
			if request.Query().Timeout <= 0 || request.Query().Timeout > timeout {
				t.Errorf("the query's timeout is %v, expected at most %v", request.Query().Timeout, timeout)
			}
			owner.WaitForCancellation(request)
			loadRoutes(t, c, "alice", owner)
		})
	})
}

func TestAbandonedExportReleasesItsSnapshot(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startCall(t, func(ctx context.Context) error {
			for _, err := range c.Export(ctx, "alice") {
				return err
			}
			return nil
		})
		cluster.Nodes[0].Receive().ReplyWithPage(record.Page{
			Rows: []record.Row{{Collection: []byte("c"), Key: []byte("k")}}, Snapshot: 9, HasMore: true,
		})
		pending.expect()
		query := cluster.Nodes[0].Receive().Query()
		if query.Kind == record.QueryExport {
			query = cluster.Nodes[0].Receive().Query()
		}
		if query.Kind != record.QueryRelease || query.Snapshot != 9 {
			t.Errorf("the query is %+v, expected the release of snapshot 9", query)
		}
	})
}

func TestFinishedExportReleasesItsSnapshot(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startCall(t, func(ctx context.Context) error {
			snapshot, err := c.OpenSnapshot(ctx, "alice", time.Time{})
			if err == nil {
				snapshot.Records(ctx)(func(client.Record, error) bool { return true })
			}
			return err
		})
		cluster.Nodes[0].Receive().ReplyWithPage(record.Page{
			Rows: []record.Row{{Collection: []byte("c"), Key: []byte("k")}}, Snapshot: 9,
		})
		pending.expect()
		if query := cluster.Nodes[0].Receive().Query(); query.Kind != record.QueryRelease || query.Snapshot != 9 {
			t.Errorf("the query is %+v, expected the release of snapshot 9", query)
		}
	})
}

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
