package operator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

type processes = []clustermap.Incarnation

// fixture has the Requests of process 1, among the nodes n1 to n5. Process 5 is down.
type fixture struct {
	*Requests
	t           *testing.T
	m           *clustermap.Map
	now, readAt time.Duration
	// isResponsive and isFenced describe all other processes.
	isResponsive, isFenced bool
	outcome                *status.Declaration
	failure                *record.Error
}

var declaration = status.Request{Action: status.ActionDeclareDead, Node: "n5"}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, m: &clustermap.Map{ClusterVersion: clusterversion.Newest}, now: time.Hour}
	for index, id := range []string{"n1", "n2", "n3", "n4", "n5"} {
		identity := clustermap.Identity{Incarnation: clustermap.Incarnation(index + 1), ID: id}
		f.m.Members = append(f.m.Members, clustermap.Member{Identity: identity})
	}
	f.m.IndexMembers()
	f.Requests = New(Config{
		Self: f.m.Members[0].Identity, Now: func() time.Duration { return f.now },
		ListReports:    func() nodereport.Set { return nil },
		IsResponsive:   func(clustermap.Incarnation) bool { return f.isResponsive },
		IsSuspected:    func(clustermap.Incarnation) bool { return !f.isResponsive },
		IsFenced:       func(clustermap.Incarnation) bool { return f.isFenced },
		GetMapReadTime: func() time.Duration { return f.readAt }, RequestReport: func() {},
	})
	f.setState(clustermap.Down, 5)
	return f
}

func (f *fixture) setState(state clustermap.MemberState, members ...clustermap.Incarnation) {
	for _, member := range members {
		f.m.FindMember(member).State = state
	}
	f.SetMap(f.m)
}

func (f *fixture) silenceMajority() {
	f.m.EarlierQuorums = []clustermap.Quorum{{Voters: processes{3, 4, 5}, Majority: 3}}
	f.setState(clustermap.Down, 3, 4)
}

func (f *fixture) ask(asked status.Request) {
	var members []*clustermap.Member
	if members, f.failure = f.SelectMembers(asked); f.failure == nil {
		reply := func(outcome status.Declaration, failure *record.Error) { f.outcome, f.failure = &outcome, failure }
		f.Start(asked, f.config.Now(), members, status.Impact{}, reply)
	}
}

func (f *fixture) expectRelayed(stated, fenced processes) {
	f.t.Helper()
	var report nodereport.Report
	if f.AddTo(&report); !slices.Equal(report.DeclareDead, stated) || !slices.Equal(report.DeclareFenced, fenced) {
		f.t.Errorf("the report has the statements %v and the declarations %v, expected %v and %v",
			report.DeclareDead, report.DeclareFenced, stated, fenced)
	}
}

func (f *fixture) expectOutcome(isDropped bool) {
	f.t.Helper()
	if f.Update(); f.failure != nil || f.outcome == nil || f.outcome.IsDropped != isDropped {
		f.t.Errorf("got %+v, %v; expected an outcome with IsDropped = %t", f.outcome, f.failure, isDropped)
	}
}

func (f *fixture) expectFailure(code record.Code, text string) {
	f.t.Helper()
	if f.Update(); f.failure == nil || f.failure.Code != code || !strings.Contains(f.failure.Message, text) {
		f.t.Errorf("got %v, expected %v with %q", f.failure, code, text)
	}
}

func TestDeclarationIsRelayedOnlyOnceFenced(t *testing.T) {
	f := newFixture(t)
	f.ask(declaration)
	f.expectRelayed(nil, nil)
	f.isFenced = true
	f.expectRelayed(nil, processes{5})
	f.m.ClusterVersion = clusterversion.V4
	f.expectRelayed(processes{5}, nil)
	f.setState(clustermap.Dead, 5)
	f.expectOutcome(false)
}

func TestSilentMajorityNeedsForce(t *testing.T) {
	f := newFixture(t)
	f.ask(declaration)
	f.silenceMajority()
	f.expectFailure(record.CodeInvalidArgument, "n3, n4, n5 are a majority")
	asked := declaration
	asked.DryRun = true
	f.ask(asked)
	f.expectFailure(record.CodeInvalidArgument, "--force")
	asked.DryRun, asked.Force = false, true
	f.ask(asked)
	f.expectRelayed(processes{5}, nil)
}

func TestRelayedDeclarationIsNeverRefusedAndExpires(t *testing.T) {
	f := newFixture(t)
	f.isFenced = true
	f.ask(declaration)
	f.isFenced = false
	f.silenceMajority()
	f.now += RequestLifetime + 1
	f.expectFailure(record.CodeOutcomeUnknown, "not in the cluster map")
	f.expectRelayed(nil, nil)
}

func TestReturnDropsUnrelayedDeclarationAtOnce(t *testing.T) {
	f := newFixture(t)
	f.ask(declaration)
	if !f.IsDeclaring(5) || f.IsDeclaring(4) {
		t.Error("IsDeclaring must hold for process 5 alone")
	}
	f.isResponsive = true
	f.expectOutcome(true)
}

func TestReturnDropsRelayedDeclarationAfterReadThatShowsProcessUp(t *testing.T) {
	f := newFixture(t)
	f.isFenced = true
	f.ask(declaration)
	f.isResponsive = true
	f.expectRelayed(nil, nil)
	f.setState(clustermap.Up, 5)
	if f.outcome != nil || !f.NeedsMapRead() {
		t.Errorf("got %+v before a read of the map, expected no reply", f.outcome)
	}
	f.readAt = f.now + 1
	f.expectOutcome(true)
}

func TestDrainWaitsForMapAndLeavesThreeNodes(t *testing.T) {
	f := newFixture(t)
	f.ask(status.Request{Action: status.ActionDrain, Node: "n2"})
	var report nodereport.Report
	if f.AddTo(&report); !slices.Equal(report.Drain, processes{2}) || f.outcome != nil {
		t.Errorf("the report drains %v and the outcome is %+v, expected process 2 and none", report.Drain, f.outcome)
	}
	f.setState(clustermap.Down, 4)
	f.expectFailure(record.CodeInvalidArgument, "would leave 2 nodes")
}

func TestAcknowledgementOmitsLaterLosses(t *testing.T) {
	f := newFixture(t)
	f.m.LossReports = []clustermap.LossReport{{Epoch: 1, TimeMs: 1000}, {Epoch: 2, TimeMs: 2000}}
	result := f.AcknowledgeLosses(time.UnixMilli(1500), false)
	if losses := f.ListAcknowledgedLosses(); result.ReportCount != 1 || len(losses) != 1 || losses[0].Epoch != 1 {
		t.Errorf("got %+v and %v, expected the loss of epoch 1", result, losses)
	}
	f.m.LossReports[0].IsAcknowledged = true
	if losses := f.ListAcknowledgedLosses(); len(losses) > 0 {
		t.Errorf("the report still has %v", losses)
	}
}
