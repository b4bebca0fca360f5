package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/status"
)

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
