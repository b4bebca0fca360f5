package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/status"
)

// clearingTime is how long status may name a fault that has ended.
const clearingTime = 12 * time.Second

// requestStatus asks the controller as a client does, which starts its probes of the bucket.
func requestStatus(t *testing.T, c *Cluster) (cluster status.Cluster) {
	t.Helper()
	call := c.Wait(c.SendAdmin(c.byIncarnation[c.GetMap().Controller], status.Request{Action: status.ActionStatus}))
	if err := json.Unmarshal(call.Body, &cluster); err != nil {
		t.Fatalf("the status request gave %v: %v", call.Failure, c.Err())
	}
	return cluster
}

func hasProblem(cluster status.Cluster, text string) bool {
	return slices.ContainsFunc(cluster.Problems, func(problem status.Problem) bool {
		return strings.Contains(problem.Summary, text)
	})
}

func delayRequests(c *Cluster, method Method, latency time.Duration) *Rule {
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == method {
			return HoldReply
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return latency }
	return rule
}

func requireHealthySoon(t *testing.T, c *Cluster) {
	t.Helper()
	for deadline, wasReady := c.Now()+clearingTime, false; c.Now() < deadline; c.RunFor(200 * time.Millisecond) {
		cluster := requestStatus(t, c)
		if wasReady && !cluster.Ready {
			t.Fatalf("the advice has reversed after the fault has ended: %+v", cluster.Problems)
		}
		wasReady = cluster.Ready
	}
	if cluster := requestStatus(t, c); cluster.Health != status.SeverityOK {
		t.Errorf("%v after the fault has ended, the problems are %+v", clearingTime, cluster.Problems)
	}
}

func TestScenarioStatusIsSteadyUnderSlowBucket(t *testing.T) {
	for _, test := range []struct {
		method      Method
		latency     time.Duration
		expectReady bool
	}{
		{MethodPut, 2 * time.Second, true}, {MethodPut, 6 * time.Second, false},
		{MethodGet, 2 * time.Second, true}, {MethodGet, 6 * time.Second, false},
	} {
		for _, interval := range []time.Duration{
			200 * time.Millisecond, time.Second, 3 * time.Second, 15 * time.Second,
		} {
			t.Run(fmt.Sprint(test.method, " ", test.latency, " ", interval), func(t *testing.T) {
				c := startCluster(t, NewSettings(3))
				requestStatus(t, c)
				rule, startedAt := delayRequests(c, test.method, test.latency), c.Now()
				for pollCount := 0; c.Now() < startedAt+90*time.Second; pollCount++ {
					cluster := requestStatus(t, c)
					elapsed := c.Now() - startedAt
					isNamed := hasProblem(cluster, string(test.method)+"s to the bucket take")
					isSettled := elapsed > 5*time.Second+test.latency && pollCount > 1
					if elapsed > 5*time.Second && cluster.Health == status.SeverityOK ||
						isSettled && (cluster.Ready != test.expectReady || !isNamed) {
						t.Fatalf("after %v, ready is %t with the problems %+v",
							elapsed, cluster.Ready, cluster.Problems)
					}
					c.RunFor(interval)
				}
				rule.Remove()
				requireHealthySoon(t, c)
			})
		}
	}
}

func TestScenarioStatusClearsAfterSlowFlush(t *testing.T) {
	const latency = 6 * time.Second
	c := startCluster(t, NewSettings(3))
	rule := delayRequests(c, MethodPut, latency)
	requirePut(t, c, "key", "value")
	c.RunFor(latency + 2*time.Second)
	if cluster := requestStatus(t, c); cluster.Ready {
		t.Fatalf("the cluster is ready, with the problems %+v", cluster.Problems)
	}
	rule.Remove()
	c.RunFor(latency)
	requireHealthySoon(t, c)
}

// A forced switchover requires that the source's shards serve, although its bucket takes no flush.
func TestScenarioShardServesBeforeItsEpochIsFlushed(t *testing.T) {
	c := startCluster(t, NewSettings(6))
	requirePut(t, c, "key", "value")
	c.RunFor(2 * time.Second)
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Priority == bucket.PriorityFlush {
			return Hold
		}
		return Pass
	})
	previous := c.GetOwner(0)
	c.Drain(previous.Node)
	if !c.RunUntil(FailoverDeadline, func() bool { return c.GetOwner(0) != previous }) {
		t.Fatalf("the shard has not moved: %v", c.Err())
	}
	c.RunFor(time.Second)
	if shard := &c.GetMap().Shards[0]; shard.DurableEpoch == shard.Current().Epoch {
		t.Fatalf("epoch %d is durable without a flush", shard.DurableEpoch)
	}
	if shards := c.GetStatus().Shards; shards.Serving != shards.Total {
		t.Errorf("status has the shards %+v, expected that all serve", shards)
	}
}

func TestScenarioStatusClearsAfterFailedTrim(t *testing.T) {
	settings := newCheckpointSettings()
	settings.TrimInterval = logstream.DefaultTrimInterval
	c := startCluster(t, settings)
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodDelete {
			return Drop
		}
		return Pass
	})
	requirePut(t, c, "key", "value")
	if !c.pollUntil(5*time.Minute, func() bool { return hasProblem(c.GetStatus(), "DELETE for collection") }) {
		t.Fatalf("status does not name the failing deletions: %v", c.Err())
	}
	rule.Remove()
	requireHealthySoon(t, c)
}

// requireSteadyStatus polls for duration, and requires that every status satisfies isExpected.
func requireSteadyStatus(t *testing.T, c *Cluster, duration time.Duration, isExpected func(status.Cluster) bool) {
	t.Helper()
	for startedAt := c.Now(); c.Now() < startedAt+duration; c.RunFor(250 * time.Millisecond) {
		if cluster := requestStatus(t, c); !isExpected(cluster) {
			t.Fatalf("after %v, ready is %t with the problems %+v", c.Now()-startedAt, cluster.Ready, cluster.Problems)
		}
	}
}

func isNotReady(cluster status.Cluster) bool { return !cluster.Ready }

func findNonController(c *Cluster) *Process {
	if c.Nodes[0].Process == c.GetController() {
		return c.Nodes[1].Process
	}
	return c.Nodes[0].Process
}

func TestScenarioIdleNodeWithoutBucketIsNotReady(t *testing.T) {
	for _, method := range []Method{MethodPut, MethodGet} {
		c := startCluster(t, NewSettings(3))
		c.RunFor(3 * time.Minute)
		requireSteadyStatus(t, c, 20*time.Second, func(cluster status.Cluster) bool { return cluster.Ready })
		faulty := findNonController(c)
		rule := c.InterceptRequests(func(request *BucketRequest) Action {
			if request.Process == faulty && request.Method == method {
				return Drop
			}
			return Pass
		})
		c.RunFor(5 * time.Second)
		requireSteadyStatus(t, c, 20*time.Second, isNotReady)
		rule.Remove()
		c.RunFor(2 * time.Minute) // The evicted node's quarantine ends.
		requireHealthySoon(t, c)
	}
}

func TestScenarioStatusIsSteadyUnderPartialBucketErrors(t *testing.T) {
	c, random := startCluster(t, NewSettings(3)), rand.New(rand.NewPCG(1, 0))
	rule := c.InterceptRequests(func(*BucketRequest) Action { return []Action{Pass, Drop}[random.IntN(2)] })
	requireSteadyStatus(t, c, 15*time.Second, func(status.Cluster) bool { return true })
	requireSteadyStatus(t, c, 2*time.Minute, isNotReady)
	// A node whose PUTs all fail by chance is evicted, and status rightly names its quarantine.
	isEvicted := func(member clustermap.Member) bool { return member.State != clustermap.Up || member.IsQuarantined }
	for deadline := c.Now() + time.Minute; slices.ContainsFunc(c.GetMap().Members, isEvicted) && c.Now() < deadline; {
		requireSteadyStatus(t, c, time.Second, isNotReady)
	}
	rule.Remove()
	requireHealthySoon(t, c)
}

func TestScenarioStatusIsSteadyUnderVaryingLatency(t *testing.T) {
	c, random := startCluster(t, NewSettings(3)), rand.New(rand.NewPCG(1, 0))
	delayRequests(c, MethodPut, 0).drawHoldTime = func() time.Duration {
		return time.Second + time.Duration(random.Int64N(int64(2*time.Second)))
	}
	requireSteadyStatus(t, c, 15*time.Second, func(status.Cluster) bool { return true })
	requireSteadyStatus(t, c, 3*time.Minute, func(cluster status.Cluster) bool {
		return hasProblem(cluster, "PUTs to the bucket take")
	})
}

func TestScenarioStatusIsSteadyWhenSlowBucketStartsToFail(t *testing.T) {
	c := startCluster(t, NewSettings(3))
	rule := delayRequests(c, MethodPut, 6*time.Second)
	requireSteadyStatus(t, c, 20*time.Second, func(status.Cluster) bool { return true })
	rule.Remove()
	c.InterceptRequests(func(*BucketRequest) Action { return Drop })
	requireSteadyStatus(t, c, 20*time.Second, isNotReady)
}

func TestScenarioOnlyCrashedNodeIsSilentInBucketOutage(t *testing.T) {
	c := startCluster(t, NewSettings(6))
	crashed := findNonController(c)
	c.InterceptRequests(func(*BucketRequest) Action { return Drop })
	crashed.Crash()
	requireSteadyStatus(t, c, time.Minute, func(cluster status.Cluster) bool {
		for _, node := range cluster.Nodes {
			if node.IsSilent && node.ID != crashed.Node.ID {
				return false
			}
		}
		return true
	})
}

func TestScenarioAdviceIsSteadyWhilePutsCrossBothThresholds(t *testing.T) {
	c, random := startCluster(t, NewSettings(6)), rand.New(rand.NewPCG(1, 0))
	rule := delayRequests(c, MethodPut, 0)
	rule.drawHoldTime = func() time.Duration {
		return 500*time.Millisecond + time.Duration(random.Int64N(int64(4500*time.Millisecond)))
	}
	requireSteadyStatus(t, c, 30*time.Second, func(status.Cluster) bool { return true })
	requireSteadyStatus(t, c, 10*time.Minute, func(cluster status.Cluster) bool {
		return !cluster.Ready && cluster.Health == status.SeverityCritical &&
			cluster.Problems[0].Kind == status.KindBucketSlow
	})
	rule.Remove()
	requireSteadyStatus(t, c, 15*time.Second, func(status.Cluster) bool { return true })
	requireSteadyStatus(t, c, 30*time.Second, func(cluster status.Cluster) bool { return cluster.Ready })
}

// GetStatus does not wait for the probes that it starts, so this test waits as a status request does.
func TestSparselyPolledClusterIsReady(t *testing.T) {
	settings := NewSettings(24)
	// Every probe is answered within the timeout, but not always a tick before it.
	settings.BucketLatency = health.StatusProbeTimeout - 20*time.Millisecond
	c := startCluster(t, settings)
	c.RunFor(stepTimeout)
	collector := c.byIncarnation[c.processes[0].Core.GetMap().Controller]
	const requestCount = 100
	readyCount := 0
	for index := range requestCount {
		// The delay puts requests at every offset from the nodes' ticks.
		collector.post(time.Duration(index)*time.Millisecond, func() {
			collector.Core.AwaitBucketProbes(health.StatusProbeTimeout, func() {
				if collector.Core.GetSnapshot().View.GetCluster().Ready {
					readyCount++
				}
			})
		})
		c.RunFor(6500 * time.Millisecond)
	}
	if readyCount != requestCount {
		t.Fatalf("%d of %d status requests found the cluster ready", readyCount, requestCount)
	}
}

// The nodes are paused while their probes are in flight.
func TestScenarioPauseOfNodesIsNoProblemOfBucket(t *testing.T) {
	c := startCluster(t, NewSettings(3))
	c.RunFor(time.Minute)
	const latency = 500 * time.Millisecond
	rules := []*Rule{delayRequests(c, MethodPut, latency), delayRequests(c, MethodGet, latency)}
	c.SendAdmin(c.GetController(), status.Request{Action: status.ActionStatus})
	c.RunFor(300 * time.Millisecond)
	pauseProcesses(c.processes)
	for _, rule := range rules {
		rule.Remove()
	}
	c.RunFor(17 * time.Second)
	for _, p := range c.processes {
		p.Resume()
	}
	requireSteadyStatus(t, c, 20*time.Second, func(cluster status.Cluster) bool {
		return !hasProblem(cluster, "to the bucket take")
	})
}

// At its onset each of these faults affects a few requests, with good ones between them.
func TestScenarioAdviceNeverReturnsDuringIntermittentFault(t *testing.T) {
	for name, inject := range map[string]func(*Cluster, *rand.Rand){
		"PUTs of 0.5 to 5 s": func(c *Cluster, random *rand.Rand) {
			delayRequests(c, MethodPut, 0).drawHoldTime = func() time.Duration {
				return 500*time.Millisecond + time.Duration(random.Int64N(int64(4500*time.Millisecond)))
			}
		},
		"30% of the PUTs fail": func(c *Cluster, random *rand.Rand) {
			c.InterceptRequests(func(request *BucketRequest) Action {
				if request.Method == MethodPut && random.Float64() < 0.3 {
					return Drop
				}
				return Pass
			})
		},
	} {
		for seed := range *scenarioSeedCount {
			t.Run(fmt.Sprint(name, " seed=", seed), func(t *testing.T) {
				c := startCluster(t, NewSettings(6))
				requireSteadyStatus(t, c, 5*time.Second, func(status.Cluster) bool { return true })
				inject(c, rand.New(rand.NewPCG(seed, 0)))
				wasBlocked := false
				requireSteadyStatus(t, c, time.Minute, func(cluster status.Cluster) bool {
					wasBlocked = wasBlocked || !cluster.Ready
					return cluster.Ready != wasBlocked
				})
				if !wasBlocked {
					t.Error("the cluster has stayed ready for a minute")
				}
			})
		}
	}
}
