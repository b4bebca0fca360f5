package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

const reportInterval = 500 * time.Millisecond

type processes = []clustermap.Incarnation

// fixture is the Tracker of the controller, process 1. Every decision is stored.
type fixture struct {
	*Tracker
	View
	t *testing.T
	// fillReport describes the faults. Members that are not dead report, unless they are silent.
	fillReport func(sender clustermap.Incarnation, report *nodereport.Report)
	silent     processes
}

func newFixture(t *testing.T, memberCount int) *fixture {
	m := &clustermap.Map{Controller: 1, ClusterVersion: clusterversion.Newest}
	for id := range clustermap.Incarnation(memberCount) {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: id + 1, ID: fmt.Sprintf("n%02d", int(id+1))},
		})
	}
	m.IndexMembers()
	view := View{Now: time.Hour, Map: m, GetStream: func(clustermap.Incarnation) StreamState { return StreamState{} }}
	view.GetBucketSilence = func(clustermap.Incarnation) time.Duration { return time.Hour }
	view.IsResponsive = func(clustermap.Incarnation) bool { return false }
	return &fixture{
		Tracker: NewTracker(1), View: view, t: t, fillReport: func(clustermap.Incarnation, *nodereport.Report) {},
	}
}

func (f *fixture) decide(extra ...nodereport.Received) {
	f.Now, f.Supporters = f.Now+reportInterval, extra
	for _, member := range f.Map.Members {
		if id := member.Incarnation; member.State != clustermap.Dead && !slices.Contains(f.silent, id) {
			index, _ := f.Supporters.Search(id)
			f.Supporters = slices.Insert(f.Supporters, index,
				nodereport.Received{Report: &nodereport.Report{}, Sender: id, ReceivedAt: f.Now})
			f.fillReport(id, f.Supporters[index].Report)
		}
	}
	next := f.Map.Clone()
	next.Version, next.Members = next.Version+1, f.Decide(f.View).Members
	next.IndexMembers()
	next.UpdateEarlierQuorums(f.Map, func(process clustermap.Incarnation) uint64 {
		if f.Supporters.Find(process) == nil {
			return 0
		}
		return f.Map.Version
	})
	f.RecordDownMembers(f.Now, f.Map, next)
	f.RecordArrivals(f.Now, f.Map, next)
	f.Map = next
}

// runUntilEviction returns the members that are down first, and when. It gives up after a minute.
func (f *fixture) runUntilEviction() (down processes, elapsed time.Duration) {
	for ; elapsed < time.Minute && down == nil; elapsed += reportInterval {
		f.decide()
		for _, member := range f.Map.Members {
			if member.State == clustermap.Down {
				down = append(down, member.Incarnation)
			}
		}
	}
	return down, elapsed
}

func (f *fixture) expectEviction(expected ...clustermap.Incarnation) {
	f.t.Helper()
	down, elapsed := f.runUntilEviction()
	if !slices.Equal(down, expected) ||
		down != nil && (elapsed < evictionDelay || elapsed > evictionDelay+2*time.Second) {
		f.t.Fatalf("members %v were down after %v, expected %v after %v", down, elapsed, expected, evictionDelay)
	}
}

func TestEvictionCoversBadLinksWithFewMembers(t *testing.T) {
	type reports = map[clustermap.Incarnation]nodereport.Report
	stalled := nodereport.Report{IsBucketStalled: true}
	for name, test := range map[string]struct {
		reports  reports
		expected processes
	}{
		"owner cut off from its followers": {
			reports{2: {Suspected: processes{3, 4}}, 3: {Suspected: processes{2}}, 4: {Suspected: processes{2}}},
			processes{2},
		},
		"one broken direction": {reports{3: {Suspected: processes{2}}}, processes{2}},
		"two broken links": {
			reports{3: {Suspected: processes{2}}, 4: {Suspected: processes{5}}}, processes{2, 5},
		},
		"controller suspected by one":  {reports{3: {Suspected: processes{1}}}, processes{3}},
		"controller cut off from two":  {reports{1: {Suspected: processes{2, 3}}}, processes{1}},
		"one slow link":                {reports{2: {SlowTo: processes{3}}, 3: {SlowFrom: processes{2}}}, nil},
		"two slow links":               {reports{2: {SlowTo: processes{3, 4}}}, processes{2}},
		"slow links beyond the budget": {reports{2: {SlowTo: processes{3, 4}}, 5: {SlowTo: processes{6, 7}}}, nil},
		"no bucket for most":           {reports{2: stalled, 3: stalled, 4: stalled, 5: stalled}, nil},
		"blocked links beyond the budget": {
			reports{2: {SlowTo: processes{3, 4}}, 5: {SlowTo: processes{6, 7}}, 3: {BlockedFrom: processes{2}}},
			processes{2},
		},
		"blocked links in an overload": {
			reports{
				1: {SlowTo: processes{2, 3}}, 2: {SlowTo: processes{3}}, 3: {BlockedFrom: processes{1, 2}},
				4: {SlowTo: processes{5, 6}}, 5: {SlowTo: processes{6}},
			}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
				*report = test.reports[sender]
				report.Reachable = slices.DeleteFunc(processes{1, 2, 3, 4, 5, 6, 7},
					func(peer clustermap.Incarnation) bool { return slices.Contains(report.Suspected, peer) })
			}
			f.expectEviction(test.expected...)
		})
	}
}

func TestStalledMembersAreEvictedSoonerUnlessBucketWasDown(t *testing.T) {
	for wasBucketDown, expected := range map[bool]time.Duration{false: stallEvictionDelay, true: evictionDelay} {
		f := newFixture(t, 7)
		f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) {
			report.IsBucketStalled = wasBucketDown
		}
		f.expectEviction()
		f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
			report.IsBucketStalled = sender >= 6
		}
		down, elapsed := f.runUntilEviction()
		if !slices.Equal(down, processes{6, 7}) || elapsed < expected || elapsed > expected+reportInterval {
			t.Errorf("members %v were down after %v, expected 6 and 7 after %v", down, elapsed, expected)
		}
	}
}

func TestMostMembersAreEvictedOnlyWhileBucketWorksForTwo(t *testing.T) {
	for _, test := range []struct {
		workingCount  int
		isUnconfirmed bool
		expected      processes
	}{{2, false, processes{3, 4, 5, 6, 7}}, {2, true, nil}, {1, false, nil}} {
		f := newFixture(t, 7)
		f.IsBucketUnconfirmed = test.isUnconfirmed
		f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
			report.IsBucketStalled = int(sender) > test.workingCount
			report.IsBucketUnreachable = report.IsBucketStalled
		}
		if down, _ := f.runUntilEviction(); !slices.Equal(down, test.expected) {
			t.Errorf("with %+v members %v were down", test, down)
		}
	}
}

func (f *fixture) slowDown(slow clustermap.Incarnation, writesPerSecond float64) {
	writeCount := float64(f.getHistory(slow).links.writeCount + 100)
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		if sender == slow {
			writeCount += writesPerSecond * reportInterval.Seconds()
			report.SlowTo, report.Stats.WriteCount = processes{6, 7}, uint64(writeCount)
		}
	}
}

func TestSaturatedMemberIsSparedUntilItStalls(t *testing.T) {
	// Reordered reports give a negative rate.
	for _, writesPerSecond := range []float64{-2, 0, saturatedWritesPerSecond / 2} {
		f := newFixture(t, 7)
		f.slowDown(2, 10*saturatedWritesPerSecond)
		f.expectEviction()
		f.slowDown(2, writesPerSecond)
		f.expectEviction(2)
	}
}

func TestSaturatedMemberIsNotSparedOnceItsReportsCease(t *testing.T) {
	f := newFixture(t, 7)
	f.slowDown(2, 10*saturatedWritesPerSecond)
	f.expectEviction()
	f.silent = processes{2}
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		if report.Reachable = (processes{2}); sender >= 6 {
			report.SlowFrom = processes{2}
		}
	}
	down, elapsed := f.runUntilEviction()
	if !slices.Equal(down, processes{2}) || elapsed > 2*evictionDelay+time.Second {
		t.Errorf("members %v were down after %v, expected member 2 after %v", down, elapsed, 2*evictionDelay)
	}
}

func TestSaturatedMemberIsSparedOnlyForLoadOfItsSlowShards(t *testing.T) {
	for slowRate, expected := range map[float64]processes{saturatedWritesPerSecond: nil, 100: {2}} {
		f := newFixture(t, 7)
		f.slowDown(2, 10*saturatedWritesPerSecond)
		fillLinks := f.fillReport
		f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
			fillLinks(sender, report)
			report.SlowShardWriteRate = &slowRate
		}
		f.expectEviction(expected...)
	}
}

func TestMemberIsSparedWhileFailoverSaturatesIt(t *testing.T) {
	for _, remainsSaturated := range []bool{false, true} {
		f, isSaturated, isRecovering := newFixture(t, 7), true, true
		f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
			if sender == 2 {
				report.SlowTo, report.IsSaturatedInFailover = processes{6, 7}, isSaturated
				report.Shards = []nodereport.Shard{{IsRecovering: isRecovering}}
			}
		}
		f.expectEviction()
		// The exemption ends with either the saturation or the recovery.
		isSaturated, isRecovering = remainsSaturated, !remainsSaturated
		f.expectEviction(2)
	}
}

func TestMemberIsSparedWhileItCompletesTakeovers(t *testing.T) {
	f := newFixture(t, 7)
	recovering := slices.Repeat([]nodereport.Shard{{IsRecovering: true}}, 10_000)
	completedCount := int(2 * saturatedWritesPerSecond / takeoverWriteCount * reportInterval.Seconds())
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		if sender == 2 {
			recovering = recovering[completedCount:]
			report.SlowTo, report.Shards = processes{6, 7}, recovering
		}
	}
	f.expectEviction()
	completedCount = 0
	f.expectEviction(2)
}

func TestEvictedMemberIsQuarantinedAndLeavesBudgetToNext(t *testing.T) {
	f := newFixture(t, 7)
	f.slowDown(2, 0)
	f.expectEviction(2)
	evictedAt := f.Now
	f.slowDown(3, 0)
	f.decide()
	f.expectEviction(3)
	for f.Map.FindMember(2).IsQuarantined && f.Now < 2*time.Hour {
		f.decide()
	}
	if elapsed := f.Now - evictedAt; elapsed < evictionQuarantine || elapsed > evictionQuarantine+2*time.Second {
		t.Errorf("the quarantine ended after %v, expected %v", elapsed, evictionQuarantine)
	}
}

func TestMemberStaysDownWhileItsLinkIsBroken(t *testing.T) {
	f := newFixture(t, 3)
	suspected := processes{2}
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		report.Reachable = (processes{2})
		if sender == 3 {
			report.Suspected = suspected
		}
	}
	for range 100 {
		f.decide()
	}
	if f.Map.GetState(2) != clustermap.Down || f.Map.GetState(3) != clustermap.Up {
		t.Fatalf("the members are %+v, expected only 2 down", f.Map.Members)
	}
	suspected = nil
	f.decide()
	f.expectEviction()
}

// restartNode replaces the node's process, and reports whether the new one is quarantined.
func (f *fixture) restartNode(id string) bool {
	identity := clustermap.Identity{Incarnation: clustermap.Incarnation(len(f.Map.Members) + 1), ID: id}
	identity.Version = clusterversion.TagBuild("", clusterversion.Newest)
	f.decide(nodereport.Received{
		Sender: identity.Incarnation,
		Report: &nodereport.Report{Join: &identity, Replaces: processes{f.Map.FindNode(id).Incarnation}},
	})
	return f.Map.FindMember(identity.Incarnation).IsQuarantined
}

func TestCrashLoopIsQuarantinedOnAtMostOneThirdOfNodes(t *testing.T) {
	f := newFixture(t, 6)
	for index, expected := range []bool{false, false, false, true, true, false, true} {
		if id := fmt.Sprintf("n%02d", 2+index%3); f.restartNode(id) != expected {
			t.Fatalf("restart %d, of %s: IsQuarantined is %v", index, id, !expected)
		}
	}
	f.expectEviction()
	if f.Map.FindNode("n03").IsQuarantined || f.restartNode("n02") {
		t.Error("a node is quarantined a minute after its last restart")
	}
}

func TestSilentMemberIsDeclaredDeadOnlyIfConfigured(t *testing.T) {
	for declareDeadAfter, expected := range map[time.Duration]clustermap.MemberState{
		0: clustermap.Down, time.Minute: clustermap.Down, time.Second: clustermap.Dead,
	} {
		f := newFixture(t, 3)
		f.DeclareDeadAfter, f.silent = declareDeadAfter, processes{3}
		f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) { report.Suspected = f.silent }
		for range 10 {
			f.decide()
		}
		if state := f.Map.GetState(3); state != expected {
			t.Errorf("with declareDeadAfter = %v the member is %v, expected %v", declareDeadAfter, state, expected)
		}
	}
}

func TestTimeInIsolationDoesNotCountTowardDeath(t *testing.T) {
	f := newFixture(t, 3)
	f.DeclareDeadAfter, f.silent = 4*reportInterval, processes{2, 3}
	f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) { report.Suspected = f.silent }
	for range 10 {
		f.decide()
	}
	f.silent = processes{3}
	for _, expected := range []clustermap.MemberState{clustermap.Down, clustermap.Dead} {
		for range 4 {
			f.decide()
		}
		if state := f.Map.GetState(3); state != expected {
			t.Fatalf("member 3 is %v, expected %v", state, expected)
		}
	}
}

func TestTimeOfReportingDoesNotCountTowardDeath(t *testing.T) {
	f := newFixture(t, 3)
	f.DeclareDeadAfter = 4 * reportInterval
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		report.IsBucketStalled = sender == 3
	}
	f.runUntilEviction()
	for range 10 {
		f.decide()
	}
	f.silent = processes{3}
	f.decide()
	if f.Map.GetState(3) != clustermap.Down {
		t.Errorf("member 3 is %v after one missing report, expected %v", f.Map.GetState(3), clustermap.Down)
	}
}

func TestUnstoredEvictionDoesNotCountTowardDeath(t *testing.T) {
	f := newFixture(t, 3)
	f.DeclareDeadAfter, f.silent = reportInterval, processes{3}
	f.fillReport = func(_ clustermap.Incarnation, report *nodereport.Report) { report.Suspected = f.silent }
	stored := f.Map
	for range 10 {
		f.Map = stored
		f.decide()
	}
	if state := f.Map.GetState(3); state != clustermap.Down {
		t.Errorf("member 3 is %v, expected %v", state, clustermap.Down)
	}
}

func TestDrainedNodeLeavesMapWithItsEarlierProcesses(t *testing.T) {
	f := newFixture(t, 4)
	f.restartNode("n04")
	f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
		report.Drain, report.IsStopped = processes{5}, sender == 5
	}
	for _, collected := range []processes{{5}, {4, 5}} {
		f.GetStream = func(member clustermap.Incarnation) StreamState {
			return StreamState{IsSealed: true, IsCollected: slices.Contains(collected, member)}
		}
		f.expectEviction()
	}
	if member := f.Map.FindNode("n04"); member != nil {
		t.Errorf("the map keeps %+v", member)
	}
}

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
