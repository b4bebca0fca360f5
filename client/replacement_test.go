package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func restartAs(cluster *wiretest.Cluster, clusterID string) {
	for _, node := range cluster.Nodes {
		node.Stop()
		node.SetWelcome(wire.Welcome{ClusterID: clusterID})
		node.Restart()
	}
}

func TestCallsWithoutDeadlineEndWhenTheClusterIsReplaced(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		readChanges := func(ctx context.Context) error {
			_, err := c.client.ReadChanges(ctx, client.ChangeOptions{Since: time.Unix(1, 0)})
			return err
		}
		getStatus := func(ctx context.Context) error {
			_, err := c.client.GetStatus(ctx)
			return err
		}
		sent := startWrite(t, c.client, newPut(findAccount(1)))
		cluster.Nodes[1].Receive()
		restartAs(cluster, "other")
		for _, message := range []string{
			sent.expect(client.ErrOutcomeUnknown),
			startCall(t, readChanges).expect(client.ErrCursorExpired),
			startWrite(t, c.client, newPut("alice")).expect(client.ErrUnavailable),
			startCall(t, getStatus).expect(client.ErrUnavailable),
		} {
			if !strings.Contains(message, `cluster "other"`) {
				t.Errorf("error %q does not name the other cluster", message)
			}
		}

		restartAs(cluster, "scripted")
		time.Sleep(time.Second)
		cluster.Nodes[1].SetHandler(serveChanges)
		startCall(t, readChanges).expect()
	})
}
