package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// In a cluster of three a quarantined member is a follower, so its link is one of the owner's two slow ones.
func TestScenarioSlowOwnerWithQuarantinedFollowerIsReplacedInTime(t *testing.T) {
	c := startClusterWithHeldNode(t)
	waitUntil(t, c, "a quarantined follower", func() bool {
		return slices.ContainsFunc(c.GetMap().Members, func(member clustermap.Member) bool {
			return member.IsQuarantined && c.GetConfig(0).HasReplica(member.Incarnation)
		})
	})
	owner := c.GetOwner(0)
	c.Throttle([]*Node{owner.Node}, c.Nodes, throttledBytesPerSecond)
	if !c.RunUntil(FailoverDeadline/2, func() bool { return c.GetOwner(0) != owner }) {
		t.Errorf("%v is still the owner after %v", owner, FailoverDeadline/2)
	}
}
