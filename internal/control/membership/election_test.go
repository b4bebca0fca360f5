package membership

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

func TestNewProcessTakesMapOnlyIfItCanJoin(t *testing.T) {
	const self = 9
	for _, join := range []*clustermap.Identity{nil, {Incarnation: self, ID: "n09"}} {
		view := newFixture(t, 1).View
		view.Map.Members[0].State = clustermap.Down
		view.Supporters = nodereport.Set{{Sender: self, Report: &nodereport.Report{Join: join}}}
		if mayAct := NewTracker(self).MayAct(view); mayAct != (join != nil) {
			t.Errorf("MayAct is %t with Join %v, expected %t", mayAct, join, !mayAct)
		}
	}
}
