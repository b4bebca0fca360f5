package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// acknowledgeRepeat acknowledges a request that must repeat first.
func acknowledgeRepeat(t *testing.T, request, first *wiretest.Request) {
	t.Helper()
	if request.Write().ID != first.Write().ID {
		t.Fatalf("the request ID is %x, expected %x", request.Write().ID, first.Write().ID)
	}
	acknowledge(request)
}

func TestCallsLeaveAPausedOwner(t *testing.T) {
	for name, publish := range map[string]func(*wiretest.Cluster, *wire.Routes){
		"announced": (*wiretest.Cluster).Announce,
		// Node 1 keeps the old map, and only a poll of node 2 finds the new one.
		"polled": func(cluster *wiretest.Cluster, routes *wire.Routes) { cluster.Nodes[2].Adopt(routes) },
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				pending := startWrite(t, c, newPut("alice"))
				first := cluster.Nodes[0].Receive()
				cluster.Nodes[0].SetPaused(true)
				publish(cluster, cluster.AssignShards(1))
				second := cluster.Nodes[1].Receive()
				first.Refuse(record.CodeInvalidArgument) // A late reply from the old owner must be ignored.
				acknowledgeRepeat(t, second, first)
				pending.expect()
			})
		})
	}
}

func TestNodesMayShareOneAddress(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		cluster := wiretest.StartOn(t, 3, 1, network.listen)
		cluster.Announce(cluster.ChangeRoutes(func(routes *wire.Routes) {
			for index := range routes.Nodes {
				routes.Nodes[index].Address = cluster.Nodes[0].Address
			}
		}))
		pending := startWrite(t, network.newClient(t, client.Options{Endpoints: []string{cluster.Nodes[0].Address}}),
			newPut("alice"))
		acknowledge(cluster.Nodes[0].Receive())
		pending.expect()
	})
}

// BenchmarkOwnerChange measures the time from an announcement to the reply of the new owner.
func BenchmarkOwnerChange(b *testing.B) {
	cluster := wiretest.Start(b, 3, 4096)
	c := newClient(b, client.Options{Endpoints: []string{cluster.Nodes[0].Address}})
	result := make(chan error, 1)
	for owner := 0; b.Loop(); owner = 1 - owner {
		b.StopTimer()
		c.WriteAsync(newPut("alice"), time.Time{}, func(_ client.Revision, err error) { result <- err })
		cluster.Nodes[owner].Receive()
		routes := cluster.AssignShards(1 - owner)
		b.StartTimer()
		cluster.Announce(routes)
		acknowledge(cluster.Nodes[1-owner].Receive())
		if err := <-result; err != nil {
			b.Fatal(err)
		}
	}
}

func TestCallsLeaveANodeThatLeftTheMap(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(2))
		pending := startWrite(t, c, newPut("alice"))
		first := cluster.Nodes[2].Receive()
		cluster.Announce(cluster.ChangeRoutes(func(routes *wire.Routes) {
			routes.Nodes, routes.Owners = routes.Nodes[:2], []int{wire.NoNode, wire.NoNode}
		}))
		cluster.Nodes[2].Stop()
		cluster.Announce(cluster.AssignShards(1))
		acknowledgeRepeat(t, cluster.Nodes[1].Receive(), first)
		pending.expect()
	})
}

func TestOlderMapIsNeverAdopted(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		older := cluster.AssignShards(2)
		cluster.Announce(cluster.AssignShards(1))
		loadRoutes(t, c, "alice", cluster.Nodes[1])
		cluster.Announce(older)
		pending := startWrite(t, c, newPut("alice"))
		for range 8 {
			cluster.Nodes[1].Receive().Refuse(record.CodeNotOwner)
		}
		acknowledge(cluster.Nodes[1].Receive())
		pending.expect()
	})
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	runInBothPollingModes(t, checkSilentConnectionIsReplaced)
}

func checkSilentConnectionIsReplaced(t *testing.T, options client.Options) {
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		owner := cluster.Nodes[0]
		pending := startWrite(t, c, newPut("alice"))
		first := owner.Receive()
		owner.FreezeConnections()
		acknowledgeRepeat(t, owner.Receive(), first)
		pending.expect()
	})
}

func TestSlowCallOnALiveConnectionIsNotRepeated(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startWrite(t, c, newPut("alice"))
		request := cluster.Nodes[0].Receive()
		// This call marks the passing of more than the silence timeout.
		startAsyncWrite(t, c, newPut("bob"), time.Now().Add(4*time.Second)).expect(
			client.ErrOutcomeUnknown, context.DeadlineExceeded)
		acknowledge(request)
		pending.expect()
	})
}

func TestStalledNodeAffectsOnlyItsOwnCalls(t *testing.T) {
	runInBothPollingModes(t, checkStalledNodeAffectsOnlyItsOwnCalls)
}

func checkStalledNodeAffectsOnlyItsOwnCalls(t *testing.T, options client.Options) {
	const callsPerLimit = 8
	large := newPut(findAccount(1))
	large.Operations[0].Value = make([]byte, 4*socketBufferBytes)
	options.MaxPendingBytes = callsPerLimit * len(large.Operations[0].Value)
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		loadRoutes(t, c, findAccount(1), cluster.Nodes[1])
		cluster.Nodes[1].SetHandler(func(*wiretest.Request) { <-t.Context().Done() })
		var admitted []*pendingCall
		for range callsPerLimit {
			admitted = append(admitted, startAsyncWrite(t, c, large, time.Time{}))
			// The first call fills the socket meanwhile.
			time.Sleep(100 * time.Millisecond)
		}
		startAsyncWrite(t, c, large, time.Time{}).expect(client.ErrBufferFull)
		cluster.Nodes[0].SetHandler(acknowledge)
		startAsyncWrite(t, c, newPut(findAccount(0)), time.Time{}).expect()
		for index, pending := range admitted {
			if len(pending.result) > 0 {
				t.Errorf("call %d of %d ended with %v", index, callsPerLimit, <-pending.result)
			}
		}
	})
}

func TestRetryQueueIsBounded(t *testing.T) {
	runScripted(t, client.Options{MaxPendingBytes: 1}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].Adopt(nil)
		// The first call leaves the queue for a moment at each retry, so some later call may enter instead.
		refusedCount := 0
		for range 100 {
			if pending := startAsyncWrite(t, c, newPut("alice"), time.Time{}); len(pending.result) > 0 {
				pending.expect(client.ErrBufferFull)
				refusedCount++
			}
		}
		if refusedCount == 0 {
			t.Error("no call was refused")
		}
	})
}

func TestClientSurvivesRestartOfAllNodes(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startWrite(t, c, newPut("alice"))
		first := cluster.Nodes[0].Receive()
		for _, node := range cluster.Nodes {
			node.Stop()
			node.Adopt(nil)
		}
		for _, node := range cluster.Nodes {
			node.Restart()
		}
		cluster.Nodes[0].Receive().Refuse(record.CodeUnavailable)
		cluster.Nodes[0].SetHandler(refuseWith(record.CodeNotOwner))
		cluster.Announce(cluster.AssignShards(2))
		acknowledgeRepeat(t, cluster.Nodes[2].Receive(), first)
		pending.expect()
	})
}

func TestBootstrapSkipsUnusableEndpoints(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		cluster := wiretest.StartOn(t, 4, scriptedShardCount, network.listen)
		cluster.Announce(cluster.AssignShards(3))
		cluster.Nodes[0].Stop()
		cluster.Nodes[1].SetPaused(true)
		cluster.Nodes[2].Adopt(nil)
		discovery := &httptest.Server{Listener: network.listen(),
			Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/discovery" {
					_, _ = w.Write([]byte(`{"address": "` + cluster.Nodes[3].Address + `"}`))
				}
			})}}
		discovery.Start()
		defer discovery.Close()
		endpoints := []string{
			cluster.Nodes[0].Address, cluster.Nodes[1].Address, cluster.Nodes[2].Address, discovery.URL + "/",
		}
		loadRoutes(t, network.newClient(t, client.Options{Endpoints: endpoints}), "alice", cluster.Nodes[3])
	})
}

func TestRefusedCredentialIsNotRetried(t *testing.T) {
	for name, refusingNode := range map[string]int{"by the endpoint": 0, "by the owner": 1} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				cluster.Announce(cluster.AssignShards(1))
				cluster.Nodes[refusingNode].SetWelcome(wire.Welcome{
					Code: record.CodeUnauthenticated, Message: "wrong token",
				})
				for range 2 {
					startWrite(t, c, newPut("alice")).expect(client.ErrUnauthenticated)
				}
			})
		})
	}
}

func TestNodeOfAnotherClusterReceivesNoCall(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(1))
		cluster.Nodes[1].SetWelcome(wire.Welcome{ClusterID: "other"})
		message := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Second)).expect(client.ErrUnavailable)
		if !strings.Contains(message, `cluster "other"`) {
			t.Errorf("error %q does not name the other cluster", message)
		}
	})
}

func TestReportsFallBackFromASilentController(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		for _, node := range cluster.Nodes[1:] {
			node.SetHandler(func(request *wiretest.Request) { request.Reply([]byte(`{"controller": "fallback"}`)) })
		}
		var report client.ClusterStatus
		pending := startCall(t, func(ctx context.Context) (err error) { report, err = c.GetStatus(ctx); return err })
		cluster.Nodes[0].Receive()
		pending.expect()
		if report.Controller != "fallback" {
			t.Errorf("the report is %+v, expected that of another node", report)
		}
	})
}

func TestReportsFollowAnUnannouncedChangeOfController(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		for index, node := range cluster.Nodes {
			node.SetHandler(func(request *wiretest.Request) {
				request.Reply(fmt.Appendf(nil, `{"map_version": %d}`, index))
			})
		}
		for controller := range cluster.Nodes {
			routes := cluster.ChangeRoutes(func(routes *wire.Routes) { routes.Controller = controller })
			for _, node := range cluster.Nodes {
				node.Adopt(routes)
			}
			if report, err := c.GetStatus(t.Context()); err != nil || int(report.MapVersion) != controller {
				t.Errorf("node %d answered with error %v, expected node %d", report.MapVersion, err, controller)
			}
		}
	})
}

func TestAdministrativeChangeReportsItsOutcome(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		declareDead := func(ctx context.Context) error { _, err := c.DeclareDead(ctx, "n1", false); return err }
		pending := startCall(t, declareDead)
		answerDryRun(t, cluster.Nodes[0], `{}`)
		cluster.Nodes[0].Receive().Refuse(record.CodeInvalidArgument)
		pending.expect(client.ErrInvalidArgument)

		pending = startCall(t, declareDead)
		answerDryRun(t, cluster.Nodes[0], `{}`)
		cluster.Nodes[0].Receive()
		pending.cancel()
		pending.expect(client.ErrOutcomeUnknown, context.Canceled)
	})
}
