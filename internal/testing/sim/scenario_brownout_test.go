package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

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
