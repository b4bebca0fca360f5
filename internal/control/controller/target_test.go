package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// targetFixture stores every update of a cluster of seven nodes.
type targetFixture struct {
	targetTracker
	now     time.Duration
	current *clustermap.Map
	loads   []float64
}

func newTargetFixture(t *testing.T) *targetFixture {
	f := &targetFixture{
		targetTracker{departureTimes: map[string]time.Duration{}}, time.Hour, newSwapFixture(t).current.Map,
		slices.Repeat([]float64{100}, 140),
	}
	f.current.Shards = make([]clustermap.Shard, len(f.loads))
	f.runUpdate()
	return f
}

func (f *targetFixture) runUpdate() *update {
	f.now += time.Second
	f.recordDepartures(f.now, f.current)
	u := &update{next: f.current.Clone(), loads: f.loads}
	f.prepareUpdate(f.now, u)
	u.plan()
	if u.shouldPropose {
		f.proposal = u.proposal
	}
	f.current = u.next
	return u
}

// runUntilNewTarget returns the elapsed time, which is timeout if the target stays.
func (f *targetFixture) runUntilNewTarget(timeout time.Duration) (elapsed time.Duration) {
	for elapsed < timeout && !f.runUpdate().hasNewTarget {
		elapsed += time.Second
	}
	return elapsed
}

func TestNodeLeavesTargetWhenDrainedOrLongAbsent(t *testing.T) {
	f := newTargetFixture(t)
	f.current.Members[1].State = clustermap.Down
	if elapsed := f.runUntilNewTarget(time.Hour); elapsed != absenceTimeout || len(f.current.Target.Nodes) != 6 {
		t.Errorf("the target has %v after %v, expected 6 nodes after %v",
			f.current.Target.Nodes, elapsed, absenceTimeout)
	}
	f.current.Members[2].IsDraining, f.current.Members[2].IsDecommissioned = true, true
	if elapsed := f.runUntilNewTarget(time.Hour); elapsed != 0 || len(f.current.Target.Nodes) != 5 {
		t.Errorf("the target has %v after %v, expected 5 nodes at once", f.current.Target.Nodes, elapsed)
	}
	f.current.Members[1].State, f.lastArrivalAt = clustermap.Up, f.now+time.Second
	if elapsed := f.runUntilNewTarget(time.Hour); elapsed != joinDelay || len(f.current.Target.Nodes) != 6 {
		t.Errorf("the target has %v after %v, expected 6 nodes after %v", f.current.Target.Nodes, elapsed, joinDelay)
	}
}

func TestTargetFollowsOnlyLastingLoad(t *testing.T) {
	f := newTargetFixture(t)
	for burst := range 12 {
		f.loads[0] = []float64{2000, 100}[burst%2]
		if elapsed := f.runUntilNewTarget(loadGainPeriod / 2); elapsed < loadGainPeriod/2 {
			t.Fatalf("the target changed %v into burst %d", elapsed, burst)
		}
	}
	f.loads[0] = 2000
	if elapsed := f.runUntilNewTarget(time.Hour); elapsed < loadGainPeriod || elapsed > 2*loadGainPeriod {
		t.Errorf("the target followed a lasting load after %v, expected one to two times %v", elapsed, loadGainPeriod)
	}
	f.loads[0] = 2200
	if elapsed := f.runUntilNewTarget(5 * loadGainPeriod); elapsed < 5*loadGainPeriod {
		t.Errorf("the target changed again after %v, for a tenth more load", elapsed)
	}
}

func (f *targetFixture) getLeastOwnedCount() int {
	counts := make([]int, len(f.current.Target.Nodes))
	for _, assignment := range f.current.Target.Shards {
		counts[assignment.Owner]++
	}
	return slices.Min(counts)
}

func TestRelievedOwnerRegainsShardsOnceHotShardHasCooled(t *testing.T) {
	for name, laterLoads := range map[string][]float64{
		"even": slices.Repeat([]float64{100}, 140), "idle": make([]float64, 140),
		// Every shard counts as hot, and a balanced target lowers the peak by less than minLoadGain.
		"busy": slices.Repeat([]float64{3000}, 140),
	} {
		t.Run(name, func(t *testing.T) {
			f := newTargetFixture(t)
			f.loads[0] = 2000
			f.runUntilNewTarget(time.Hour)
			if count := f.getLeastOwnedCount(); count > 10 {
				t.Fatalf("the hot shard's owner has %d shards, expected at most half of its share of 20", count)
			}
			f.loads[0] = 1400
			if elapsed := f.runUntilNewTarget(5 * loadGainPeriod); elapsed < 5*loadGainPeriod {
				t.Fatalf("the target changed after %v, for a shard that is nearly as hot", elapsed)
			}
			f.loads = laterLoads
			elapsed := f.runUntilNewTarget(time.Hour)
			if count := f.getLeastOwnedCount(); elapsed < loadGainPeriod || elapsed > 2*loadGainPeriod || count < 18 {
				t.Errorf("a node has %d shards after %v, expected about 20 after one to two times %v",
					count, elapsed, loadGainPeriod)
			}
			if elapsed := f.runUntilNewTarget(5 * loadGainPeriod); elapsed < 5*loadGainPeriod {
				t.Errorf("the balanced target changed again after %v", elapsed)
			}
		})
	}
}

func TestColdStartWaitsLongerForMoreAbsentNodes(t *testing.T) {
	for absentCount, expected := range map[int]time.Duration{0: time.Second, 1: 2 * time.Second, 5: 8 * time.Second} {
		f := newTargetFixture(t)
		for index := range absentCount {
			f.current.Members[index].State = clustermap.Dead
		}
		f.lastJoinAt = f.now
		for f.runUpdate().isAwaitingNodes {
		}
		if elapsed := f.now - f.lastJoinAt; elapsed != expected {
			t.Errorf("%d absent nodes were awaited for %v, expected %v", absentCount, elapsed, expected)
		}
	}
}
