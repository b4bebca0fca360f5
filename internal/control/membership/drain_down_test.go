package membership

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestDrainOfDownMemberLeavesThreeNodes(t *testing.T) {
	for _, test := range []struct {
		memberCount int
		state       clustermap.MemberState
		isRefused   bool
	}{{3, clustermap.Down, true}, {4, clustermap.Down, false}, {3, clustermap.Dead, false}} {
		m := newFixture(t, test.memberCount).Map
		member := m.FindMember(2)
		member.State = test.state
		if failure := CheckDrain(m, member); (failure != nil) != test.isRefused {
			t.Errorf("%+v: CheckDrain returned %v", test, failure)
		}
	}
}
