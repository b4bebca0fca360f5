package clustermap

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestOnlyOwnerOfEarlierReleaseClearsRequiredGenerations(t *testing.T) {
	m := &Map{EpochSkips: []EpochSkip{{1, 5, true}}, Members: []Member{
		{Identity: Identity{Incarnation: 1, ID: "n1", Version: clusterversion.TagBuild("test", clusterversion.V4)}},
		{Identity: Identity{Incarnation: 2, ID: "n2", Version: clusterversion.TagBuild("test", clusterversion.V3)}},
	}}
	m.IndexMembers()
	for _, owner := range []Incarnation{1, 2} {
		m.MaybeClearRequiredGenerations(owner)
		if isRequired := m.FindRequiredGeneration(0) != 0; isRequired != (owner == 1) {
			t.Errorf("RequiresGeneration is %t after an epoch of owner %d", isRequired, owner)
		}
	}
}
