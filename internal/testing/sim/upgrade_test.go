package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestNodeThatMissedFinalizationRejoins(t *testing.T) {
	settings := NewSettings(4)
	settings.ClusterVersion = clusterversion.V2
	c := startCluster(t, settings)
	requirePut(t, c, "before", "value")
	isolated := c.GetOwner(0)
	isolated.Pause()
	c.FinalizeUpgrade()
	c.RunFor(10 * time.Second)
	if c.GetMap().ClusterVersion != clusterversion.Newest || isolated.Core.GetClusterVersion() != clusterversion.V2 {
		t.Fatalf("the map has cluster version %d, and the paused node %d",
			c.GetMap().ClusterVersion, isolated.Core.GetClusterVersion())
	}
	isolated.Resume()
	c.RunFor(10 * time.Second)
	requirePut(t, c, "after", "value")
	if !c.RequireReady() || isolated.IsEnded() || isolated.Core.GetClusterVersion() != clusterversion.Newest {
		t.Fatalf("the resumed node has cluster version %d: %v", isolated.Core.GetClusterVersion(), c.Err())
	}
}
