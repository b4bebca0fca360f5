package controller

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// newUpgradedFixture returns a cluster of version 2 whose members all support the newest.
func newUpgradedFixture(t *testing.T) *swapFixture {
	f := newSwapFixture(t)
	f.current.ClusterVersion = clusterversion.Oldest
	for index := range f.current.Members {
		f.current.Members[index].Version = clusterversion.TagBuild("", clusterversion.Newest)
	}
	return f
}

func (f *swapFixture) runUpdate(failed ...clustermap.Incarnation) {
	f.tasks.Time += planInterval
	f.deliverReports(nodereport.Report{Suspected: failed}, failed...)
	f.tasks.RunTasks()
}

func (f *swapFixture) reportOlderJoiner(process clustermap.Incarnation) {
	f.config.Peers.HandleConnected(process, &wiretest.Recorder{})
	f.HandleReport(process, &nodereport.Report{Join: &clustermap.Identity{Incarnation: process, ID: "older"}})
}

func TestFinalizationNeedsEveryOlderProcessDead(t *testing.T) {
	const silent = swapTestMemberCount
	makeOlder := func(state clustermap.MemberState) func(*swapFixture) {
		return func(f *swapFixture) {
			member := f.current.FindMember(silent)
			member.Version, member.State = "", state
		}
	}
	for name, test := range map[string]struct {
		change   func(*swapFixture)
		expected clusterversion.Version
	}{
		"all upgraded":         {func(*swapFixture) {}, clusterversion.Newest},
		"older member is dead": {makeOlder(clustermap.Dead), clusterversion.Newest},
		"older member is down": {makeOlder(clustermap.Down), clusterversion.Oldest},
		"older process joins":  {func(f *swapFixture) { f.reportOlderJoiner(99) }, clusterversion.Oldest},
		"request has expired":  {func(f *swapFixture) { f.tasks.Time += requestLifetime }, clusterversion.Oldest},
	} {
		f := newUpgradedFixture(t)
		f.current.FindMember(silent).IsCollected = true
		f.RequestFinalization()
		test.change(f)
		f.runUpdate(silent)
		if f.current.Version != 2 || f.current.ClusterVersion != test.expected {
			t.Errorf("%s: map %d has cluster version %d, expected map 2 with %d",
				name, f.current.Version, f.current.ClusterVersion, test.expected)
		}
	}
}

func TestFinalizationWaitsForEachMembersFlags(t *testing.T) {
	f := newUpgradedFixture(t)
	f.RequestFinalization()
	u := &update{next: f.current.Clone(), reports: nodereport.Set{{Report: &nodereport.Report{}, Sender: 1}}}
	if f.maybeFinalize(u); u.next.ClusterVersion != clusterversion.Oldest {
		t.Error("the upgrade is finalized with the report of one member")
	}
}

func TestOlderProcessCannotJoinAfterFinalization(t *testing.T) {
	f := newUpgradedFixture(t)
	f.RequestFinalization()
	f.runUpdate()
	f.reportOlderJoiner(99)
	f.runUpdate()
	if f.current.FindMember(99) != nil {
		t.Error("a process of version 2 has joined the finalized cluster")
	}
}
