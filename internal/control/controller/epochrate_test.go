package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// newColdStartedFixture returns a cluster just after a cold start, and the copy of its map from before.
func newColdStartedFixture(t *testing.T, clockOffset *time.Duration) (_ *swapFixture, copied *clustermap.Map) {
	f := newSwapFixture(t)
	getTimeMs := func() int64 { return clustermap.EpochOrigin.Add(f.tasks.Time + *clockOffset).UnixMilli() }
	f.config.GetBucketTimeMs = getTimeMs
	f.current.ClusterVersion, f.current.EpochTimeMs = clusterversion.Newest, getTimeMs()
	copied = f.current.Clone()
	f.tasks.Time += time.Second
	started := f.current.Clone()
	started.Shards[0].Configs = slices.Clone(started.Shards[0].Configs)
	started.Shards[0].Current().Epoch = f.getColdStartEpoch(started, 0)
	f.SetMap(clustermap.Stored{Map: started})
	return f, copied
}

func (f *swapFixture) getColdStartEpoch(m *clustermap.Map, delay time.Duration) record.Epoch {
	u := &update{clusterTimeMs: f.config.GetBucketTimeMs() + delay.Milliseconds(), next: m}
	return u.getMinEpoch(&m.Shards[0])
}

// failReplica reports a replica as failed, and runs the resulting update. All members are up again afterwards.
func (f *swapFixture) failReplica() (isMoved bool) {
	config := *f.current.Shards[0].Current()
	failed := slices.Max(config.Replicas[:])
	f.deliverReports(nodereport.Report{Suspected: []clustermap.Incarnation{failed}}, failed)
	f.tasks.RunTasks()
	for index := range f.current.Members {
		f.current.Members[index].State = clustermap.Up
	}
	return f.current.Shards[0].Current().Epoch > config.Epoch
}

func TestColdStartOnEarlierCopyExceedsRapidEpochs(t *testing.T) {
	const duration, failureInterval = 10 * time.Second, 100 * time.Millisecond
	f, copied := newColdStartedFixture(t, new(time.Duration))
	moveCount := 0
	for range duration / failureInterval {
		f.tasks.Time += failureInterval
		if f.failReplica() {
			moveCount++
		}
		discarded, epoch := f.current.GetMaxEpoch(), f.getColdStartEpoch(copied.Clone(), clustermap.EpochInterval)
		if epoch <= discarded {
			t.Fatalf("after %d moves, a start on the copy has epoch %d, expected more than %d",
				moveCount, epoch, discarded)
		}
	}
	if expected := int(duration / clustermap.EpochInterval); moveCount != expected {
		t.Errorf("the shard moved %d times in %v, expected %d", moveCount, duration, expected)
	}
}

func TestEpochsBehindTheClockAreNotDelayed(t *testing.T) {
	f, _ := newColdStartedFixture(t, new(time.Duration))
	f.tasks.Time += time.Minute
	for moveCount := range 10 {
		if !f.failReplica() {
			t.Fatalf("the shard stays after %d moves", moveCount)
		}
	}
}

func TestClocksSetBackDelayEpochByAtMostOneInterval(t *testing.T) {
	clockOffset := time.Duration(0)
	f, _ := newColdStartedFixture(t, &clockOffset)
	clockOffset = -30 * time.Minute
	for moveCount := range 10 {
		f.tasks.Time += clustermap.EpochInterval
		if !f.failReplica() {
			t.Fatalf("the shard stays after %d moves", moveCount)
		}
	}
}

// The shards of one cold start can get their epochs in several updates.
func TestRapidColdStartsAddNoLead(t *testing.T) {
	f, _ := newColdStartedFixture(t, new(time.Duration))
	m, expected := f.current.Map, getEpochLead(f.current.Map)
	m.Shards[0].Current().Epoch = f.getColdStartEpoch(m, 0)
	if lead := getEpochLead(m); lead != expected {
		t.Errorf("the epochs lead the clock by %d, expected %d", lead, expected)
	}
}
