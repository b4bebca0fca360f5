package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
