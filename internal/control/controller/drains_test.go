package controller

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestOnlyStoppedNodeOutsideTargetRetires(t *testing.T) {
	for name, test := range map[string]struct {
		state                              clustermap.MemberState
		isDraining, isInTarget, isExpected bool
	}{
		"stopped and replaced": {clustermap.Dead, true, false, true},
		"restarting":           {clustermap.Dead, true, true, false},
		"declared dead":        {clustermap.Dead, false, false, false},
		"silent in its stop":   {clustermap.Down, true, false, false},
	} {
		m := &clustermap.Map{
			ClusterVersion: clusterversion.V5, Target: clustermap.Target{Nodes: []clustermap.Node{{ID: "a"}}},
			Members: []clustermap.Member{{
				Identity: clustermap.Identity{ID: "b"}, State: test.state, IsDraining: test.isDraining,
			}},
		}
		if test.isInTarget {
			m.Target.Nodes[0].ID = "b"
		}
		u := &update{next: m}
		u.updateDrains()
		if m.Members[0].IsDecommissioned != test.isExpected || u.hasChanges != test.isExpected ||
			len(m.DrainedIDs) > 0 {
			t.Errorf("%s: the member is %+v and the drained IDs are %q, expected a retirement of %t and none",
				name, m.Members[0], m.DrainedIDs, test.isExpected)
		}
	}
}

func TestDrainFromBeforeTheFinalizationOutlastsARestart(t *testing.T) {
	m := &clustermap.Map{ClusterVersion: clusterversion.V5, Members: []clustermap.Member{
		{Identity: clustermap.Identity{ID: "a"}, State: clustermap.Up, IsDraining: true, IsDecommissioned: true},
		{Identity: clustermap.Identity{ID: "b"}, State: clustermap.Dead, IsDraining: true, IsDecommissioned: true},
	}}
	u := &update{next: m}
	u.updateDrains()
	if !slices.Equal(m.DrainedIDs, []string{"a"}) || !u.hasChanges {
		t.Errorf("the drained IDs are %q, expected only that of the running node", m.DrainedIDs)
	}
}
