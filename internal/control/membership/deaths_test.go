package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

const testDeclarationDelay = 10 * reportInterval

// newDeathFixture has 5 members. The controller sends request, and suspects the members that are silent.
func newDeathFixture(t *testing.T, request nodereport.Report, silent ...clustermap.Incarnation) *fixture {
	f := newFixture(t, 5)
	f.DeclarationDelay, f.silent = testDeclarationDelay, silent
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		if sender == 1 {
			*report = request
			report.Suspected = f.silent
		}
	}
	return f
}

func (f *fixture) expectStateAfter(duration time.Duration, expected clustermap.MemberState) {
	f.t.Helper()
	for range duration / reportInterval {
		f.decide()
	}
	if state := f.Map.GetState(5); state != expected {
		f.t.Fatalf("member 5 is %v after %v, expected %v", state, duration, expected)
	}
}

func TestDeclarationCountsFromRemovalOfEarlierQuorum(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{DeclareFenced: processes{5}}, 3, 4, 5)
	f.expectStateAfter(time.Minute, clustermap.Down)
	f.silent = processes{5}
	f.expectStateAfter(testDeclarationDelay, clustermap.Down)
	f.expectStateAfter(4*reportInterval, clustermap.Dead)
}

func TestSkippedVersionRestartsDelay(t *testing.T) {
	for _, request := range []nodereport.Report{{DeclareFenced: processes{5}}, {DeclareDead: processes{5}}} {
		f := newDeathFixture(t, request, 5)
		f.expectStateAfter(testDeclarationDelay, clustermap.Down)
		later := f.Map.Clone()
		later.Version += 2
		f.RecordDownMembers(f.Now, f.Map, later)
		f.Map = later
		f.expectStateAfter(testDeclarationDelay-reportInterval, clustermap.Down)
		f.expectStateAfter(reportInterval, clustermap.Dead)
	}
}

func TestFinalizationRestartsDelayOfDeclarationButNotOfStatement(t *testing.T) {
	for expected, request := range map[clustermap.MemberState]nodereport.Report{
		clustermap.Down: {DeclareFenced: processes{5}}, clustermap.Dead: {DeclareDead: processes{5}},
	} {
		f := newDeathFixture(t, request, 5)
		f.Map.ClusterVersion = clusterversion.V4
		f.expectStateAfter(testDeclarationDelay, clustermap.Down)
		finalized := f.Map.Clone()
		finalized.Version, finalized.ClusterVersion = finalized.Version+1, clusterversion.V5
		f.RecordDownMembers(f.Now, f.Map, finalized)
		f.Map = finalized
		f.expectStateAfter(reportInterval, expected)
	}
}

func TestStatementNeedsNoQuorumButWaits(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{DeclareDead: processes{5}}, 2, 3, 4, 5)
	f.expectStateAfter(testDeclarationDelay, clustermap.Down)
	f.expectStateAfter(reportInterval, clustermap.Dead)
}

func TestEqualAddressMarksSilentMemberDownAndWaits(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{})
	f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) { report.Displaces = processes{5} }
	f.expectStateAfter(time.Minute, clustermap.Up)
	f.silent = processes{5}
	f.expectStateAfter(testDeclarationDelay, clustermap.Down)
	f.expectStateAfter(reportInterval, clustermap.Dead)
}

func TestEqualBootIDProvesNothingAboutResponsiveMember(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{})
	f.IsResponsive = func(member clustermap.Incarnation) bool { return !slices.Contains(f.silent, member) }
	f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) { report.Replaces = processes{5} }
	f.expectStateAfter(time.Minute, clustermap.Up)
	f.silent = processes{5}
	f.expectStateAfter(testDeclarationDelay, clustermap.Down)
	f.expectStateAfter(reportInterval, clustermap.Dead)
}

func TestSilenceDeclaresNoMemberOfSilentMajority(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{}, 3, 4, 5)
	f.DeclareDeadAfter = time.Second
	f.expectStateAfter(time.Minute, clustermap.Down)
	f.silent = processes{4, 5}
	f.expectStateAfter(2*testDeclarationDelay, clustermap.Dead)
}

func TestSilenceDeclaresNobodyAtVersion4(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{}, 5)
	f.DeclareDeadAfter, f.Map.ClusterVersion = time.Second, clusterversion.V4
	f.expectStateAfter(time.Minute, clustermap.Down)
}

func TestDrainedMemberStaysDownWhileItMayVote(t *testing.T) {
	f := newDeathFixture(t, nodereport.Report{}, 3, 4, 5)
	f.Map.FindMember(5).IsDecommissioned = true
	f.GetStream = func(clustermap.Incarnation) StreamState { return StreamState{IsCollected: true} }
	f.expectStateAfter(time.Minute, clustermap.Down)
	f.silent = processes{4, 5}
	f.expectStateAfter(testDeclarationDelay, clustermap.Dead)
}
