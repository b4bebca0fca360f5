package client_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestClientAdoptsLowerMapVersionAfterRestartOfAllNodes(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		earlier := cluster.AssignShards(1)
		cluster.Announce(cluster.AssignShards(0))
		loadRoutes(t, c, "alice", cluster.Nodes[0])
		for _, node := range cluster.Nodes {
			node.Stop()
			node.Adopt(earlier)
		}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { request.Refuse(record.CodeNotOwner) })
		for _, node := range cluster.Nodes {
			node.Restart()
		}
		loadRoutes(t, c, "alice", cluster.Nodes[1])
	})
}

func TestIsErasedEndsWithItsContextOrItsCluster(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		account := findAccount(0)
		checkErasure := func(ctx context.Context) error {
			_, err := c.IsErased(ctx, account, client.Revision(scriptedRevision.String()))
			return err
		}
		canceled := startCall(t, checkErasure)
		cluster.Nodes[0].Receive().Refuse(record.CodeUnavailable)
		synctest.Wait()
		canceled.cancel()
		canceled.expect(client.ErrUnavailable, context.Canceled)

		restartAs(cluster, "other")
		if message := startCall(t, checkErasure).expect(client.ErrUnavailable); !strings.Contains(message, `"other"`) {
			t.Errorf("error %q does not name the other cluster", message)
		}
	})
}

func TestConsumerWithoutOwnersOutlastsRestartOfAllNodes(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[1].SetHandler(serveChanges)
		_, err := c.readPage(1, 0)
		expectError(t, err)
		cluster.Announce(cluster.AssignShards(wire.NoNode))
		time.Sleep(time.Second)
		pending := startCall(t, func(context.Context) error {
			_, err := c.readPage(1, time.Second)
			return err
		})
		for _, node := range cluster.Nodes {
			node.Stop()
		}
		time.Sleep(10 * time.Second)
		cluster.Announce(cluster.AssignShards(0, 1))
		for _, node := range cluster.Nodes {
			node.Restart()
		}
		pending.expect()
	})
}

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
