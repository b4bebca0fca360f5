package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// clientLoad sends puts and gets of uniformly drawn accounts through many clients.
type clientLoad struct {
	*Cluster
	clients []*Client
}

// loadResult describes the calls that began in one period.
type loadResult struct {
	latencies    []time.Duration
	failureCount int
}

func (r *loadResult) getP99() time.Duration {
	if len(r.latencies) == 0 {
		return FailoverDeadline
	}
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

func startClientLoad(t *testing.T, nodeCount, shardCount, clientCount int) *clientLoad {
	t.Parallel()
	settings := NewSettings(nodeCount)
	settings.ShardCount = shardCount
	l := &clientLoad{Cluster: NewCluster(settings, nil)}
	t.Cleanup(func() {
		defer l.Close()
		if err := l.Err(); err != nil {
			t.Error(err)
		}
	})
	l.RequireReady()
	for range clientCount {
		l.clients = append(l.clients, l.NewClient(nil))
	}
	return l
}

func (l *clientLoad) sendCalls(callsPerSecond int, duration time.Duration) *loadResult {
	result, value := new(loadResult), strings.Repeat("v", 1000)
	for endAt := l.now + duration; l.now < endAt &&
		l.Err() == nil; l.RunFor(time.Second / time.Duration(callsPerSecond)) {
		account, startedAt := "u"+strconv.Itoa(l.random.IntN(2000)), l.now
		call := l.NewGet(account, "k")
		if l.drawChance(0.33) {
			call = l.NewPut(account, "k", value)
		}
		call.onDone = func() {
			if call.IsOK() || call.Failure.Code == record.CodeNotFound {
				result.latencies = append(result.latencies, l.now-startedAt)
			} else {
				result.failureCount++
			}
		}
		drawOne(l.random, l.clients...).Start(call, FailoverDeadline)
		// The check for livelock assumes the light load of a seed. A healthy call takes about 13 steps.
		const stepsPerCall = 20
		l.stepCount -= stepsPerCall
	}
	return result
}

func TestManyClientsRecoverFromPausedNode(t *testing.T) {
	const nodeCount, callsPerSecond = 6, 3000
	l := startClientLoad(t, nodeCount, 120, 2000)
	// The nodes are 60% busy.
	l.ClientTraffic.FrameTime, l.ClientTraffic.KiBTime = time.Millisecond, 300*time.Microsecond
	l.sendCalls(callsPerSecond, 3*time.Second)
	normal := l.sendCalls(callsPerSecond, time.Second)
	before, paused := l.ClientTraffic, l.GetOwner(0)
	paused.Pause()
	l.After(3*time.Second, paused.Resume)
	disturbed := l.sendCalls(callsPerSecond, 6*time.Second)
	after := l.sendCalls(callsPerSecond, 8*time.Second)
	controlBytes := l.ClientTraffic.ControlBytes - before.ControlBytes
	dataBytes := l.ClientTraffic.DataBytes - before.DataBytes
	t.Logf("p99 %v, %v, %v; %d control and %d data bytes",
		normal.getP99(), disturbed.getP99(), after.getP99(), controlBytes, dataBytes)
	if after.getP99() > 2*normal.getP99() || 20*controlBytes > controlBytes+dataBytes {
		t.Error("expected at most twice the normal p99 from 3 s after the pause, and 5% of control bytes")
	}
	if count := disturbed.failureCount + after.failureCount; count > 0 {
		t.Errorf("%d calls failed", count)
	}
}

func TestSlowNodesRefuseTheExcessThroughCredit(t *testing.T) {
	const nodeCount, capacity, duration = 3, 9000, 3 * time.Second
	l := startClientLoad(t, nodeCount, 12, 16)
	l.ClientTraffic.FrameTime = nodeCount * time.Second / capacity
	for _, client := range l.clients {
		client.IsFailFast = true
	}
	normal := l.sendCalls(capacity*8/10, time.Second)
	l.sendCalls(3*capacity, 2*time.Second)
	overload := l.sendCalls(3*capacity, duration)
	l.sendCalls(capacity/2, time.Second)
	after := l.sendCalls(capacity/2, time.Second)
	servedPerSecond := len(overload.latencies) / int(duration.Seconds())
	t.Logf("p99 %v, %v, %v; %d calls/s served", normal.getP99(), overload.getP99(), after.getP99(), servedPerSecond)
	if servedPerSecond < capacity*9/10 || overload.getP99() > 250*time.Millisecond ||
		after.getP99() > 2*normal.getP99() {
		t.Error("expected 90% of the capacity with a p99 under 250 ms, and then at most twice the normal p99")
	}
	if count := normal.failureCount + after.failureCount; count > 0 {
		t.Errorf("%d calls failed below the capacity", count)
	}
}

// The round trip, the stalls and each connection's rate are those measured between separate machines.
func TestStallingNetworkIsNoOverload(t *testing.T) {
	const nodeCount, clientCount, callsPerConnectionSecond = 3, 8, 450
	l := startClientLoad(t, nodeCount, 12, clientCount)
	l.ClientTraffic.FrameTime, l.ClientTraffic.Delay = 40*time.Microsecond, 10*time.Millisecond
	for _, client := range l.clients {
		client.IsFailFast = true
	}
	for at := 500 * time.Millisecond; at < 4*time.Second; at += 50 * time.Millisecond {
		l.After(at, func() {
			connection := drawOne(l.random, l.drawServingProcess().clients...)
			stalled := drawOne(l.random, &connection.requests, &connection.replies)
			stalled.stalledUntil = l.now + l.drawDuration(100*time.Millisecond, 400*time.Millisecond)
		})
	}
	l.After(2*time.Second, func() { l.ClientTraffic.Delay = 100 * time.Millisecond })
	result := l.sendCalls(nodeCount*clientCount*callsPerConnectionSecond, 4*time.Second)
	l.RunFor(time.Second)
	if p99 := result.getP99(); result.failureCount > 0 || p99 > 600*time.Millisecond {
		t.Errorf("%d calls failed, and the p99 is %v, expected at most a stall and a round trip",
			result.failureCount, p99)
	}
}

func TestWaitingClientsLearnOfFailoverAtOnce(t *testing.T) {
	l := startClientLoad(t, 6, 6, 60)
	account, owner := l.FindAccount(0, 0), l.GetOwner(0)
	for index, client := range l.clients {
		client.MinorVersion = index % 2
		l.Wait(client.Start(l.NewPut(account, "k", ""), FailoverDeadline))
	}
	owner.CrashSilently()
	for _, client := range l.clients {
		client.Start(l.NewPut(account, "k", ""), FailoverDeadline)
	}
	l.RunUntil(FailoverDeadline, func() bool {
		return !slices.ContainsFunc(l.processes, func(p *Process) bool {
			return p != owner && p.Core.GetMap().Shards[0].Current().Owner() == owner.Incarnation
		})
	})
	// A client of minor version 0 needs an announcement, a request and a reply.
	l.RunFor(3 * l.Settings.NetworkDelay)
	for index, client := range l.clients {
		if routes := client.routes; routes.Nodes[routes.Owners[0]].ID == owner.Node.ID {
			t.Errorf("client %d still has the routes of map %d", index, routes.MapVersion)
		}
	}
}

// startBusyLoad returns fail-fast clients, and the rate at which they keep the nodes busyPercent busy.
func startBusyLoad(t *testing.T, nodeCount, busyPercent int) (_ *clientLoad, callsPerSecond int) {
	const nodeCallsPerSecond = 2000
	l := startClientLoad(t, nodeCount, 10*nodeCount, 4)
	l.ClientTraffic.FrameTime = time.Second / nodeCallsPerSecond
	for _, client := range l.clients {
		client.IsFailFast = true
	}
	return l, nodeCount * nodeCallsPerSecond * busyPercent / 100
}

// The backlog of the outage saturates the successors. The busiest then has 15 of the 60 shards, and is 78% busy.
func TestFailoverCausesNoRefusalOfFailFastCalls(t *testing.T) {
	l, callsPerSecond := startBusyLoad(t, 6, 52)
	l.After(time.Second, l.GetOwner(0).CrashSilently)
	result := l.sendCalls(callsPerSecond, 6*time.Second)
	after := l.sendCalls(callsPerSecond, time.Second)
	if count := result.failureCount + after.failureCount; count > 0 || after.getP99() > 50*time.Millisecond {
		t.Errorf("%d calls failed, and the p99 afterwards is %v, expected none and 50 ms", count, after.getP99())
	}
	if p99 := result.getP99(); p99 < 500*time.Millisecond {
		t.Errorf("the p99 is %v, so the failover has built no backlog", p99)
	}
}

// At 600,000 writes/s on 12 nodes, the loops are 75% busy, and the machine stalls them for up to 200 ms.
func TestStallsOfBusyNodesCauseNoRefusalOfFailFastCalls(t *testing.T) {
	l, callsPerSecond := startBusyLoad(t, 3, 75)
	for index := range 12 {
		l.After(time.Duration(index+1)*500*time.Millisecond, func() {
			l.processes[index%len(l.processes)].addWork(l.drawDuration(50*time.Millisecond, 200*time.Millisecond))
		})
	}
	result := l.sendCalls(callsPerSecond, 7*time.Second)
	if p99 := result.getP99(); result.failureCount > 0 || p99 < 50*time.Millisecond || p99 > 250*time.Millisecond {
		t.Errorf("%d calls failed, and the p99 is %v, expected none and one stall", result.failureCount, p99)
	}
}

func TestClientsConnectToReturningNodeBeforeTheirNextCall(t *testing.T) {
	l := startClientLoad(t, 6, 60, 10)
	returning := l.GetOwner(0)
	l.sendCalls(1000, time.Second)
	returning.Pause()
	l.sendCalls(1000, 3*time.Second)
	returning.Resume()
	l.RunFor(5 * time.Second)
	for index, client := range l.clients {
		if !slices.ContainsFunc(returning.clients, func(c *clientConnection) bool { return c.client == client }) {
			t.Errorf("client %d has no connection to the node", index)
		}
	}
}
