package membership

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

func TestOneOfMembersThatSuspectEachOtherStaysUp(t *testing.T) {
	f := newFixture(t, 4)
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		others := slices.DeleteFunc(processes{2, 3, 4}, func(id clustermap.Incarnation) bool { return id == sender })
		if report.Reachable = others; sender != 1 {
			report.Reachable, report.Suspected = processes{1}, others
		}
	}
	for index := range 60 {
		f.decide()
		up := slices.DeleteFunc(processes{1, 2, 3, 4}, func(member clustermap.Incarnation) bool {
			return f.Map.GetState(member) != clustermap.Up
		})
		if index >= 3 && !slices.Equal(up, processes{1, 2}) {
			t.Fatalf("after decision %d the members %v are up, expected 1 and 2", index, up)
		}
	}
}

func TestDecisionThatEvictsLastMemberReadmitsItsSupporters(t *testing.T) {
	f := newFixture(t, 3)
	f.Map.Members[0].State, f.Map.Members[1].State, f.silent = clustermap.Down, clustermap.Down, processes{3}
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		report.Reachable, report.Suspected = processes{3 - sender}, processes{3}
	}
	f.decide()
	for index, expected := range []clustermap.MemberState{clustermap.Up, clustermap.Up, clustermap.Down} {
		if actual := f.Map.Members[index].State; actual != expected {
			t.Errorf("member %d is %v, expected %v", index+1, actual, expected)
		}
	}
}
