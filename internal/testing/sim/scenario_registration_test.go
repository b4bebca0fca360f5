package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

func TestScenarioOnlyRegistrationsOfEndedProcessesAreDeleted(t *testing.T) {
	c := startCluster(t, NewSettings(4))
	isController := func(n *Node) bool { return n.Process.Incarnation == c.GetMap().Controller }
	n := slices.DeleteFunc(slices.Clone(c.Nodes), isController)[0]
	n.Restart()
	c.RequireReady()
	// The next process ends before it joins, and the one after it waits through two sweeps.
	member, partition := n.Process, c.Isolate(n)
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process.Node == n && isMapPut(request) {
			return Drop
		}
		return Pass
	})
	n.Restart()
	c.RunFor(time.Second)
	n.Restart()
	c.RunFor(2*logstream.SweepInterval + time.Minute)

	expected := []string{clustermap.RegistrationKeyPrefix + member.Incarnation.String()}
	for _, running := range c.Nodes {
		expected = append(expected, clustermap.RegistrationKeyPrefix+running.Process.Incarnation.String())
	}
	slices.Sort(expected)
	if actual := c.ListKeys(clustermap.RegistrationKeyPrefix); !slices.Equal(actual, expected) {
		t.Errorf("the registrations are %v, expected %v", actual, expected)
	}
	rule.Remove()
	partition.Heal()
	if !c.RequireReady() || n.Process.IsEnded() {
		t.Errorf("the waiting process has not joined: %v", c.Err())
	}
}
