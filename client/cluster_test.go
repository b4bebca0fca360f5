package client_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

var errNotPrimary = record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0, "not the primary")

func refuseAsNotPrimary(request *wiretest.Request) { request.Fail(errNotPrimary) }

// scriptedPair is a source and a standby of one node each. The standby has twice the shards, and an older map.
type scriptedPair struct {
	source, standby *wiretest.Node
	client          *client.Client
}

func runScriptedPair(t *testing.T, options client.Options, test func(*testing.T, *scriptedPair)) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		source := wiretest.StartOn(t, 1, scriptedShardCount, network.listen)
		source.Announce(source.ChangeRoutes(func(routes *wire.Routes) { routes.MapVersion += 100 }))
		p := &scriptedPair{
			source: source.Nodes[0], standby: wiretest.StartOn(t, 1, 2*scriptedShardCount, network.listen).Nodes[0],
		}
		p.source.SetWelcome(wire.Welcome{ClusterID: "source"})
		p.standby.SetWelcome(wire.Welcome{ClusterID: "standby", SourceClusterID: "source", IsStandby: true})
		p.standby.SetHandler(refuseAsNotPrimary)
		p.standby.HistoryRangeRefusal.Store(errNotPrimary)
		options.Endpoints = []string{p.source.Address, p.standby.Address}
		p.client = network.newClient(t, options)
		test(t, p)
	})
}

func (p *scriptedPair) promote() {
	p.standby.SetHandler(nil)
	p.standby.HistoryRangeRefusal.Store(nil)
	p.standby.SetWelcome(wire.Welcome{ClusterID: "standby", SourceClusterID: "source"})
}

func (p *scriptedPair) expectCluster(t *testing.T, expected string) {
	t.Helper()
	if actual := p.client.GetClusterID(); actual != expected {
		t.Fatalf("the client's cluster is %q, expected %q", actual, expected)
	}
}

func TestClientLeavesAStandbyForItsSource(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		p.source.Stop()
		pending := startWrite(t, p.client, newPut("alice"))
		time.Sleep(2 * time.Second)
		p.expectCluster(t, "standby")
		p.source.Restart()
		acknowledge(p.source.Receive())
		pending.expect()
		p.expectCluster(t, "source")
	})
}

func TestClientLeavesAStandbyForAnotherThatIsPromoted(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		p.connectToStandby(t)
		sibling, welcome := p.source, wire.Welcome{ClusterID: "sibling", SourceClusterID: "source", IsStandby: true}
		sibling.SetWelcome(welcome)
		sibling.Restart()
		pending := startWrite(t, p.client, newPut("alice"))
		time.Sleep(5 * time.Second)
		p.expectCluster(t, "standby")
		welcome.IsStandby = false
		sibling.SetWelcome(welcome)
		acknowledge(sibling.Receive())
		pending.expect()
		p.expectCluster(t, "sibling")
	})
}

func TestWriteWaitsForThePromotionAndKeepsItsRequestID(t *testing.T) {
	runScriptedPair(t, client.Options{FailFastWhenFull: true}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		ambiguous := startWrite(t, p.client, newPut("alice"))
		first := p.source.Receive()
		p.source.SetHandler(refuseAsNotPrimary)
		first.Refuse(record.CodeOutcomeUnknown)
		time.Sleep(record.RequestIDLifetime / 4)
		p.expectCluster(t, "source")
		p.promote()
		second := p.standby.Receive()
		if !bytes.Equal(second.Write().Encoded, first.Write().Encoded) {
			t.Errorf("the retry is %x, expected %x", second.Write().Encoded, first.Write().Encoded)
		}
		acknowledge(second)
		ambiguous.expect()
	})
}

func TestFailFastWritesOutlastASwitchover(t *testing.T) {
	runScriptedPair(t, client.Options{FailFastWhenFull: true}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		p.source.SetHandler(refuseAsNotPrimary)
		var calls []*pendingCall
		for range 50 {
			calls = append(calls, startWrite(t, p.client, newPut("alice")))
			time.Sleep(100 * time.Millisecond)
		}
		p.promote()
		p.standby.SetHandler(acknowledge)
		for _, pending := range calls {
			pending.expect()
		}
	})
}

func TestClientLeavesASilentSourceAndNeverReturns(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		pending := startWrite(t, p.client, newPut("alice"))
		p.source.Receive()
		p.source.SetPaused(true)
		p.promote()
		p.standby.Receive().Refuse(record.CodeInvalidArgument)
		pending.expect(client.ErrOutcomeUnknown)

		var hasReturned atomic.Bool
		p.source.SetHandler(func(*wiretest.Request) { hasReturned.Store(true) })
		p.source.SetPaused(false)
		p.standby.Stop()
		startAsyncWrite(t, p.client, newPut("alice"), time.Now().Add(10*time.Second)).expect(context.DeadlineExceeded)
		if hasReturned.Load() {
			t.Error("the former source got a write")
		}
	})
}

func TestClientOfOneClusterGetsTheRefusalAtOnce(t *testing.T) {
	runScriptedWith(t, []int{1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startWrite(t, c, newPut(findAccount(0)))
		refuseAsNotPrimary(cluster.Nodes[0].Receive())
		pending.expect(client.ErrPermissionDenied)
	})
}

func TestListOfAccountsStartsAgainWithTheNewShardCount(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		p.source.SetHandler(refuseAsNotPrimary)
		p.promote()
		p.standby.SetHandler(func(request *wiretest.Request) {
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Key: []byte{'a' + byte(request.Query().Shard)}}}})
		})
		page, err := p.client.ListAccounts(t.Context(), 0, "")
		if err != nil || len(page.Accounts) != 2*scriptedShardCount {
			t.Errorf("the page is %+v with error %v, expected an account of each of the standby's shards", page, err)
		}
	})
}

func TestCursorOfAccountsExpiresWithItsShardCount(t *testing.T) {
	listOneAccount := func(request *wiretest.Request) {
		request.ReplyWithPage(record.Page{Rows: []record.Row{{Key: []byte{'a' + byte(request.Query().Shard)}}}})
	}
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		p.source.SetHandler(listOneAccount)
		gateway := client.Gateway{Client: p.client}
		long, err := p.client.ListAccounts(t.Context(), 1, "")
		expectError(t, err)
		short, err := gateway.ListAccountsInVersion(t.Context(), 1, "", clusterversion.V5)
		if expectError(t, err); short.Cursor != "YQ" {
			t.Errorf("the cursor of version 5 is %q, expected only the account's name", short.Cursor)
		}
		expectResults := func(expected ...error) {
			t.Helper()
			for _, cursor := range []string{long.Cursor, short.Cursor} {
				_, err := p.client.ListAccounts(t.Context(), 1, cursor)
				expectError(t, err, expected...)
			}
		}
		expectResults()
		p.switchOver(listOneAccount)
		expectResults(client.ErrCursorExpired)

		long, err = p.client.ListAccounts(t.Context(), 1, "")
		expectError(t, err)
		_, err = p.client.ListAccounts(t.Context(), 1, long.Cursor)
		expectError(t, err)
		_, err = gateway.ListAccountsInVersion(t.Context(), 1, short.Cursor, clusterversion.V5)
		expectError(t, err)
		for _, cursor := range []string{".8", "YQ.", "YQ.0", "YQ.-8", "YQ.8.8"} {
			_, err = p.client.ListAccounts(t.Context(), 1, cursor)
			expectError(t, err, client.ErrInvalidArgument)
		}
	})
}
