package membership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

// delayLinks delays each link of a faulty member with faultRatio, and any other with noiseRatio.
func (f *fixture) delayLinks(faulty processes, faultRatio, noiseRatio float64) {
	random := rand.New(rand.NewPCG(1, 2))
	f.fillReport = func(receiver clustermap.Incarnation, report *nodereport.Report) {
		for _, member := range f.Map.Members {
			ratio := noiseRatio
			if slices.Contains(faulty, receiver) || slices.Contains(faulty, member.Incarnation) {
				ratio = faultRatio
			}
			// Each member has links to the controller and to three on either side.
			distance := max(member.Incarnation, receiver) - min(member.Incarnation, receiver)
			if distance == 0 || distance > 3 && min(member.Incarnation, receiver) != f.Map.Controller {
				continue
			}
			if report.Reachable = append(report.Reachable, member.Incarnation); random.Float64() < ratio {
				report.DelayedFrom = append(report.DelayedFrom, member.Incarnation)
			}
		}
	}
}

func (f *fixture) listDegraded() (degraded processes) {
	for _, member := range f.Map.Members {
		if member.IsDegraded {
			degraded = append(degraded, member.Incarnation)
		}
	}
	return degraded
}

// runUntilDegradedCount gives up after timeout.
func (f *fixture) runUntilDegradedCount(count int, timeout time.Duration) (elapsed time.Duration) {
	for ; elapsed < timeout && len(f.listDegraded()) != count; elapsed += reportInterval {
		f.decide()
	}
	return elapsed
}

func TestOnlyOutliersAreDegraded(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount            int
		faulty, expected       processes
		faultRatio, noiseRatio float64
	}{
		"one of three":         {3, processes{2}, processes{2}, 0.7, 0},
		"the controller":       {6, processes{1}, processes{1}, 0.5, 0.01},
		"two of twenty":        {20, processes{5, 9}, processes{5, 9}, 0.5, 0.01},
		"a noisy cluster":      {6, nil, nil, 0, 0.5},
		"a slightly noisy one": {8, nil, nil, 0, 0.04},
		"a large noisy one":    {60, nil, nil, 0, 0.1},
		"a very noisy cluster": {3, nil, nil, 0, 1},
		"half of the members":  {8, processes{1, 2, 3, 4}, nil, 0.9, 0},
	} {
		f := newFixture(t, test.memberCount)
		f.delayLinks(test.faulty, test.faultRatio, test.noiseRatio)
		for elapsed := reportInterval; elapsed < 30*time.Minute; elapsed += reportInterval {
			if f.decide(); elapsed > 7*time.Second && !slices.Equal(f.listDegraded(), test.expected) {
				t.Fatalf("%s: %v are degraded after %v, expected %v", name, f.listDegraded(), elapsed, test.expected)
			}
		}
	}
}

func TestOneOfTwoOutliersAmongSixIsDegraded(t *testing.T) {
	f := newFixture(t, 6)
	f.delayLinks(processes{2, 3}, 0.5, 0)
	if f.runUntilDegradedCount(2, time.Minute); len(f.listDegraded()) != 1 {
		t.Errorf("%v are degraded, expected one member", f.listDegraded())
	}
}

// All links are alike, but those of the restarting node are too young to show delays.
func TestRestartsOfThirdNodeDegradeNoMember(t *testing.T) {
	f := newFixture(t, 3)
	f.fillReport = func(receiver clustermap.Incarnation, report *nodereport.Report) {
		third := f.Map.Members[2].Incarnation
		if report.Reachable = (processes{1, 2}); receiver < third {
			report.Reachable, report.DelayedFrom = processes{3 - receiver, third}, processes{3 - receiver}
		} else if f.Now%(2*time.Second) < time.Second {
			report.DelayedFrom = processes{2}
		}
	}
	for range 20 {
		f.Map = f.Map.Clone()
		f.Map.Members[2].Incarnation++
		f.Map.IndexMembers()
		if f.runUntilDegradedCount(1, 2*time.Second); len(f.listDegraded()) > 0 {
			t.Fatalf("%v are degraded, expected none", f.listDegraded())
		}
	}
}

func TestMemberOnProbationYieldsTheBudgetEverMoreSlowly(t *testing.T) {
	f := newFixture(t, 6)
	f.delayLinks(processes{2}, 1, 0)
	f.runUntilDegradedCount(1, time.Minute)
	// Each of two members has delays only while it is not degraded.
	for turn, probationFactor := range []int{1, 1, 2, 2} {
		faulty, startedAt := processes{3 - clustermap.Incarnation(turn%2)}, f.Now
		f.delayLinks(faulty, 1, 0)
		for ; !slices.Equal(f.listDegraded(), faulty) && f.Now-startedAt < time.Hour; f.decide() {
			if len(f.listDegraded()) != 1 {
				t.Fatalf("%v are degraded in turn %d, expected one member", f.listDegraded(), turn)
			}
		}
		expected := time.Duration(probationFactor) * minProbation / earlyProbationDivisor
		if elapsed := f.Now - startedAt; elapsed < expected || elapsed > expected+3*time.Second {
			t.Errorf("turn %d took %v, expected about %v", turn, elapsed, expected)
		}
	}
}

func TestRelapseDoublesProbation(t *testing.T) {
	f := newFixture(t, 6)
	for _, expected := range []time.Duration{minProbation, 2 * minProbation, 4 * minProbation} {
		f.delayLinks(processes{2}, 1, 0)
		f.runUntilDegradedCount(1, time.Minute)
		f.delayLinks(nil, 0, 0)
		if elapsed := f.runUntilDegradedCount(0, time.Hour); elapsed < expected || elapsed > expected+3*time.Second {
			t.Errorf("the member recovered after %v, expected about %v", elapsed, expected)
		}
	}
}

func TestSaturatedMemberIsDegradedOnlyIfLoadIsNoCause(t *testing.T) {
	for name, test := range map[string]struct {
		requestFactor uint64
		usedCoreCount float64
		expectedCount int
	}{"starved": {1, 0.8, 1}, "hot": {2, 1.5, 0}, "at its capacity": {1, 6, 0}} {
		f := newFixture(t, 6)
		f.Map.Members[1].Capacity.ProcessorCount = 8
		f.delayLinks(processes{2}, 1, 0)
		addDelays := f.fillReport
		f.fillReport = func(sender clustermap.Incarnation, report *nodereport.Report) {
			addDelays(sender, report)
			if report.Stats.ReadCount = uint64(f.Now.Milliseconds()); sender == 2 {
				report.IsSaturated, report.Stats.ProcessCPUSeconds = true, test.usedCoreCount*f.Now.Seconds()
				report.Stats.ReadCount *= test.requestFactor
			}
		}
		if f.runUntilDegradedCount(1, time.Minute); len(f.listDegraded()) != test.expectedCount {
			t.Errorf("%s: %v are degraded, expected %d members", name, f.listDegraded(), test.expectedCount)
		}
	}
}

func TestDegradedMemberReturnsIntoQuarantine(t *testing.T) {
	f := newFixture(t, 6)
	f.delayLinks(processes{2}, 1, 0)
	f.runUntilDegradedCount(1, time.Minute)
	f.Map.Members[1].State = clustermap.Down
	f.runUntilDegradedCount(0, time.Minute)
	if member := f.Map.Members[1]; member.State != clustermap.Up || !member.IsQuarantined {
		t.Errorf("the member is %+v, expected it up and quarantined", member)
	}
}

// With three members, one link is all that the others have.
func TestUniformDelaysDegradeNoMemberOfSmallCluster(t *testing.T) {
	for memberCount := 3; memberCount <= 5; memberCount++ {
		f := newFixture(t, memberCount)
		f.delayLinks(nil, 0, 0.2)
		// The first samples have no baseline.
		f.runUntilDegradedCount(-1, baselineSampleCount*time.Second)
		if elapsed := f.runUntilDegradedCount(1, 3*time.Hour); len(f.listDegraded()) > 0 {
			t.Errorf("one of %d members is degraded after %v", memberCount, elapsed)
		}
	}
}
