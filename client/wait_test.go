package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func startWait(t *testing.T, c *client.Client, account string) *pendingCall {
	return startCall(t, func(ctx context.Context) error {
		return checkRevision(c.WaitForAccount(ctx, account, "", time.Hour))
	})
}

func TestIdleClientDialsAgainForWait(t *testing.T) {
	runScriptedWith(t, []int{1, 1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		pending, owner := startWait(t, c, findAccount(1)), cluster.Nodes[1]
		owner.Receive()
		owner.Stop()
		time.Sleep(10 * time.Second)
		owner.Restart()
		restartTime := time.Now()
		owner.Receive().ReplyWithPage(record.Page{Revision: scriptedRevision})
		pending.expect()
		if delay := time.Since(restartTime); delay > time.Second {
			t.Errorf("the wait reached its owner %v after the restart", delay)
		}
	})
}

func TestCanceledWaitDoesNotBlameHealthyNode(t *testing.T) {
	runScriptedWith(t, []int{1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startWait(t, c, findAccount(0))
		cluster.Nodes[0].Receive()
		time.Sleep(10 * time.Second)
		pending.cancel()
		if message := pending.expect(context.Canceled); !strings.Contains(message, "waits for a change") {
			t.Errorf("the error is %q, expected it to say that the node still held the call", message)
		}
	})
}

func TestWaitOfIdleClientFindsThePromotedStandby(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		p.source.Stop()
		time.Sleep(time.Minute)
		p.promote()
		pending := startWait(t, p.client, "alice")
		p.standby.Receive().ReplyWithPage(record.Page{Revision: scriptedRevision})
		pending.expect()
	})
}
