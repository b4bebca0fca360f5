package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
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
