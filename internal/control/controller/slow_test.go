package controller

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// newMapWithOwnerDown returns one shard whose owner, member 1, is down.
func newMapWithOwnerDown() *clustermap.Map {
	m := &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}
	for member := range clustermap.Incarnation(4) {
		m.Members = append(m.Members, clustermap.Member{Identity: clustermap.Identity{Incarnation: member + 1}})
	}
	m.Members[0].State = clustermap.Down
	m.IndexMembers()
	return m
}

func TestFollowerWithGapDoesNotSucceedOwner(t *testing.T) {
	u := &update{next: newMapWithOwnerDown()}
	for gapBytes, expected := range map[[2]int64]int{{0, 0}: 0, {9, 0}: 1, {0, 9}: 2, {1, 9}: 2} {
		if slot := u.findNewFollower(&u.next.Shards[0], &nodereport.Shard{GapBytes: gapBytes}); slot != expected {
			t.Errorf("with gaps of %v bytes, slot %d is passed over, expected %d", gapBytes, slot, expected)
		}
	}
}

func TestSlowOwnerStaysWhileBothFollowersLackItsLog(t *testing.T) {
	const largeBytes = maxTakeoverBytes + 1
	m := membership{Controller: &Controller{current: clustermap.Stored{Map: newMapWithOwnerDown()}}}
	for gapBytes, expected := range map[[2]int64]bool{{1, 1}: true, {largeBytes, 0}: true, {largeBytes, largeBytes}: false} {
		m.supporters = []receivedReport{{Sender: 1, Report: &Report{Shards: []nodereport.Shard{{GapBytes: gapBytes}}}}}
		if actual := m.isWorthEvicting(1); actual != expected {
			t.Errorf("with gaps of %v bytes, isWorthEvicting = %v, expected %v", gapBytes, actual, expected)
		}
	}
	if m.isWorthEvicting(4) {
		t.Error("a member without shards is worth evicting")
	}
}

// slowFixture reports slow links from one member to members 6 and 7.
type slowFixture struct {
	*swapFixture
	writeCount int64
	// suspected is reported by all members.
	suspected []clustermap.Incarnation
}

func newSlowFixture(t *testing.T) *slowFixture {
	return &slowFixture{swapFixture: newSwapFixture(t), writeCount: 1 << 30}
}

// runUntilEvicted reports until slow is down, or for timeout, and returns the elapsed time.
func (f *slowFixture) runUntilEvicted(slow clustermap.Incarnation, writesPerSecond int64, timeout time.Duration) (elapsed time.Duration) {
	for ; elapsed < timeout && f.current.GetState(slow) == clustermap.Up; elapsed += minReportInterval {
		f.tasks.Time += minReportInterval
		f.writeCount += writesPerSecond * minReportInterval.Milliseconds() / 1000
		for id := clustermap.Incarnation(1); id <= swapTestMemberCount; id++ {
			report := &Report{Suspected: f.suspected}
			if id == slow {
				report.SlowTo, report.Figures.WriteCount = []clustermap.Incarnation{6, 7}, uint64(f.writeCount)
			}
			f.config.Peers.HandleConnected(id, &wiretest.Recorder{})
			f.HandleReport(id, report)
		}
		f.Tick()
		f.Advance(true)
		f.tasks.RunTasks()
	}
	return elapsed
}

func (f *slowFixture) expectEviction(slow clustermap.Incarnation, writesPerSecond int64, expected time.Duration) {
	f.t.Helper()
	if elapsed := f.runUntilEvicted(slow, writesPerSecond, time.Minute); (elapsed - expected).Abs() > minReportInterval {
		f.t.Fatalf("at %d writes/s, member %v stayed up for %v, expected %v", writesPerSecond, slow, elapsed, expected)
	}
}

func TestSlowOwnerWithFewWritesIsEvicted(t *testing.T) {
	// Reordered reports give a negative rate.
	for _, writesPerSecond := range []int64{-2, 0, busyWritesPerSecond / 2} {
		newSlowFixture(t).expectEviction(2, writesPerSecond, partialFailureDelay)
	}
}

func TestBusyOwnerIsSparedUntilItStalls(t *testing.T) {
	f := newSlowFixture(t)
	if elapsed := f.runUntilEvicted(2, 10*busyWritesPerSecond, time.Minute); elapsed < time.Minute {
		t.Fatalf("the busy owner was evicted after %v", elapsed)
	}
	f.expectEviction(2, 0, overloadTimeout)
}

func TestOtherEvictionsDelaySlowOwnersEvictionOnlyOnce(t *testing.T) {
	f := newSlowFixture(t)
	var elapsed time.Duration
	for f.current.GetState(2) == clustermap.Up && elapsed < time.Minute {
		f.suspected = []clustermap.Incarnation{5}
		elapsed += f.runUntilEvicted(2, 0, minReportInterval)
		f.suspected = nil
		elapsed += f.runUntilEvicted(2, 0, maxReadmissionDelay+time.Second)
	}
	if (elapsed - overloadTimeout).Abs() > minReportInterval {
		t.Errorf("the slow owner stayed up for %v, expected %v", elapsed, overloadTimeout)
	}
}

func TestRecoveredMemberMakesWayForNextSlowOwner(t *testing.T) {
	f := newSlowFixture(t)
	f.expectEviction(2, 0, partialFailureDelay)
	next := f.current.Shards[0].Current().Owner()
	f.runUntilEvicted(next, 0, overloadTimeout/2)
	if f.current.GetState(2) != clustermap.Down {
		t.Error("member 2 returned before another eviction")
	}
	f.expectEviction(next, 0, overloadTimeout/2)
	if f.runUntilEvicted(1, 0, time.Second); f.current.GetState(2) != clustermap.Up {
		t.Error("two of seven members are down for slow links")
	}
}
