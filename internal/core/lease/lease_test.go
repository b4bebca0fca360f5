package lease

import (
	"math"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	self         = clustermap.Incarnation(1)
	tickInterval = 50 * time.Millisecond
)

// fixture is the Lease of a member that is up, and its Peers, whose evidence is always fresh or absent.
type fixture struct {
	*Lease
	t                     *testing.T
	now                   Instant
	hasMajority, hasRelay bool
	suspectsMember        bool
}

func (f *fixture) getEvidence(isPresent bool) time.Duration {
	if isPresent {
		return f.now.Monotonic
	}
	return math.MinInt64
}

func (f *fixture) FindRelayedRevalidation(time.Duration) time.Duration {
	return f.getEvidence(f.hasRelay)
}

func (f *fixture) FindMajorityRevalidation(clustermap.Incarnation, time.Duration) time.Duration {
	return f.getEvidence(f.hasMajority)
}

func (f *fixture) SuspectsUpMember() bool { return f.suspectsMember }

func newMap(version uint64, state clustermap.MemberState) *clustermap.Map {
	m := &clustermap.Map{Version: version}
	m.Members = []clustermap.Member{{Identity: clustermap.Identity{Incarnation: self}, State: state}}
	m.IndexMembers()
	return m
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: Instant{Monotonic: time.Hour, WallMs: 1_800_000_000_000}}
	f.Lease = New(Config{Self: self, ReadClocks: func() Instant { return f.now }, Peers: f})
	f.SetMap(newMap(1, clustermap.Up))
	f.expectValidity(false, "before any revalidation")
	f.RecordRead(f.now)
	return f
}

func (f *fixture) pause(duration time.Duration) { f.now = f.now.subtract(-duration) }

func (f *fixture) run(duration time.Duration) {
	for range duration / tickInterval {
		f.pause(tickInterval)
		f.Tick()
	}
}

func (f *fixture) expectValidity(expected bool, testCase string) {
	f.t.Helper()
	if err := f.Check(); (err == nil) != expected {
		f.t.Errorf("%s, Check returns %v; expected a valid lease: %t", testCase, err, expected)
	}
}

func TestLeaseCountsFromStartOfRead(t *testing.T) {
	f := newFixture(t)
	f.run(time.Minute)
	start := f.now
	f.run(Duration - tickInterval)
	f.RecordRead(start)
	f.expectValidity(true, "just before the end")
	f.run(tickInterval)
	f.expectValidity(false, "at the end")
}

func TestPeersRenewLeaseWithoutBucket(t *testing.T) {
	for _, isDirect := range []bool{true, false} {
		f := newFixture(t)
		f.hasMajority, f.hasRelay = isDirect, !isDirect
		f.run(time.Minute)
		f.expectValidity(true, "with revalidations")
		if f.NeedsRead() {
			t.Errorf("a read is needed at a revalidation age of %v", f.GetRevalidationAge())
		}
		f.hasMajority, f.hasRelay = false, false
		f.run(Duration)
		f.expectValidity(false, "after the last revalidation")
	}
}

func TestLastingSuspicionNeedsRead(t *testing.T) {
	f := newFixture(t)
	f.hasMajority, f.suspectsMember = true, true
	f.run(lateRevalidationAge + tickInterval)
	if !f.NeedsRead() {
		t.Error("no read is needed while a suspected member stays up")
	}
}

func TestSuspensionOfMachineEndsLease(t *testing.T) {
	f := newFixture(t)
	f.now.WallMs += Duration.Milliseconds()
	f.expectValidity(false, "after the wall clock alone has advanced")
}

func TestOnlyMapThatShowsProcessUpRenewsLease(t *testing.T) {
	f := newFixture(t)
	f.hasRelay = true
	f.RecordUnadoptedRead(f.now, newMap(2, clustermap.Down))
	f.run(time.Second)
	f.expectValidity(false, "after a read of a map that shows it as down")
	f.SetMap(newMap(2, clustermap.Down))
	f.RecordRead(f.now)
	f.expectValidity(false, "after the adoption of that map")
	f.SetMap(newMap(3, clustermap.Up))
	f.expectValidity(true, "after its readmission")
}

func TestUnadoptedMapRenewsLeaseButIsNotPassedOn(t *testing.T) {
	f := newFixture(t)
	f.run(Duration)
	f.RecordUnadoptedRead(f.now, newMap(2, clustermap.Up))
	f.expectValidity(true, "after the read")
	if age := f.GetRevalidationAge(); age != Duration {
		t.Errorf("the revalidation's age is %v, expected %v", age, Duration)
	}
}

func TestDivergentMapEndsLeaseUntilNextRead(t *testing.T) {
	f := newFixture(t)
	f.hasMajority = true
	f.run(time.Second)
	f.RecordFailedRead(f.now, newMap(2, clustermap.Dead))
	f.run(time.Second)
	f.expectValidity(false, "with a majority")
	f.RecordRead(f.now)
	f.expectValidity(true, "after a read of a descendant")
}

func TestPausedMajorityTriesBucketFirst(t *testing.T) {
	f := newFixture(t)
	f.hasMajority = true
	f.pause(Duration)
	if wasPaused := f.Tick(); !wasPaused {
		t.Error("Tick reports no pause")
	}
	for range outageReadCount {
		f.run(time.Second)
		f.expectValidity(false, "before enough reads have failed")
		f.RecordFailedRead(f.now, nil)
	}
	f.run(tickInterval)
	f.expectValidity(true, "in an outage of the bucket")
}
