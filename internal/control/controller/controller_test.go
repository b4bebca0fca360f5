package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const swapTestMemberCount = 7

// mapStore is a bucket that holds only the map, its proposals and its copies.
type mapStore struct {
	bucket.Store
	objects   map[string]bucket.Object
	isFailing bool
}

func (s *mapStore) Get(_ context.Context, key string, _ bucket.Range) (bucket.Object, error) {
	if object, exists := s.objects[key]; exists {
		return object, nil
	}
	return bucket.Object{}, bucket.ErrNotFound
}

func (s *mapStore) List(context.Context, string) ([]bucket.ObjectInfo, error) { return nil, nil }

func (s *mapStore) Put(_ context.Context, key string, data []byte, expectedETag string) (string, error) {
	switch {
	case s.isFailing:
		return "", errors.New("injected failure")
	case expectedETag != s.objects[key].ETag:
		return "", bucket.ErrPreconditionFailed
	}
	s.objects[key] = bucket.Object{Data: data, ETag: expectedETag + "+"}
	return s.objects[key].ETag, nil
}

// swapFixture is the controller, process 1, of a cluster whose one shard is on processes 2 to 4.
type swapFixture struct {
	*Controller
	t     *testing.T
	tasks tasktest.Executor
	store mapStore
}

func newSwapFixture(t *testing.T) *swapFixture {
	m := &clustermap.Map{Version: 1, Controller: 1, Shards: []clustermap.Shard{newShard(processes{2, 3, 4})}}
	m.Shards[0].DurableEpoch = 0
	for id := clustermap.Incarnation(1); id <= swapTestMemberCount; id++ {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: id, ID: fmt.Sprint("n", id), Rack: id.String()},
		})
	}
	m.IndexMembers()
	f := &swapFixture{t: t, tasks: tasktest.Executor{Time: time.Hour}}
	f.store.objects = map[string]bucket.Object{}
	stored, logger, getTime := clustermap.Stored{Map: m}, slog.New(slog.DiscardHandler), func() int64 { return 0 }
	f.Controller = New(Config{
		GetResumeTime: func() time.Duration { return 0 },
		Self:          1, Bucket: bucket.Client{Store: &f.store, Runtime: &f.tasks}, Logger: logger,
		GetBucketTimeMs: getTime, GetExpiry: func() logstream.Expiry { return logstream.Expiry{} },
		Peers: peer.NewTable(peer.Config{
			GetWallTimeMs: getTime, GetRevalidationAge: func() time.Duration { return 0 }, Logger: logger,
		}, &f.tasks, stored),
		OnMap: func(next clustermap.Stored) {
			if next.Version > f.current.Version {
				f.SetMap(next)
			}
		},
	}, &f.tasks, stored)
	return f
}

// deliverReports has all members report, except those in failed, and then lets the controller decide.
func (f *swapFixture) deliverReports(report nodereport.Report, failed ...clustermap.Incarnation) {
	for id := clustermap.Incarnation(1); id <= swapTestMemberCount; id++ {
		if slices.Contains(failed, id) {
			f.config.Peers.HandleDisconnected(id)
			continue
		}
		f.config.Peers.HandleConnected(id, &wiretest.Recorder{})
		f.HandleReport(id, &report)
	}
	f.Tick()
	f.Advance(true)
}

func (f *swapFixture) expectTaskCount(expected int) {
	f.t.Helper()
	if count := f.tasks.CountTasks(); count != expected {
		f.t.Fatalf("%d tasks wait, expected %d", count, expected)
	}
}

func (f *swapFixture) expectFailover(expectedVersion uint64) {
	f.t.Helper()
	owner := f.current.Shards[0].Current().Owner()
	if f.current.Version != expectedVersion || owner == 2 || f.pending != nil {
		f.t.Fatalf("the map has version %d and owner %v, expected version %d, another owner and no pending update",
			f.current.Version, owner, expectedVersion)
	}
}

var ownerSuspected = nodereport.Report{Suspected: []clustermap.Incarnation{2}}

// startCompetingUpdates leaves the proposal and the swap of a progress update waiting, and then those of a failover.
func (f *swapFixture) startCompetingUpdates() {
	f.deliverReports(nodereport.Report{Shards: []nodereport.Shard{{Epoch: 1, DurableEpoch: 1}}})
	f.tasks.RunTask(0)
	f.expectTaskCount(tasksPerSwap)
	f.deliverReports(ownerSuspected, 2)
	f.tasks.RunTask(tasksPerSwap)
	f.expectTaskCount(tasksPerSwap * (1 + urgentCommitCount))
}

const tasksPerSwap = 2

// runSwap runs the waiting swap with the given index, and its proposal.
func (f *swapFixture) runSwap(index int) {
	for range tasksPerSwap {
		f.tasks.RunTask(tasksPerSwap * index)
	}
}

func TestMapIsNotAdoptedBeforeItsProposalIsStored(t *testing.T) {
	f := newSwapFixture(t)
	f.startCompetingUpdates()
	f.tasks.RunTask(tasksPerSwap + 1)
	if f.current.Version != 1 {
		t.Fatalf("the controller has adopted version %d, expected 1", f.current.Version)
	}
	f.tasks.RunTask(tasksPerSwap)
	f.expectFailover(2)
}

func TestMapIsCopiedBeforeAdoptionIfAnotherUpdateHasItsProposal(t *testing.T) {
	f := newSwapFixture(t)
	f.startCompetingUpdates()
	f.tasks.RunTask(0)
	for f.current.Version == 1 {
		f.tasks.RunTask(f.tasks.CountTasks() - 1)
	}
	f.expectFailover(2)
	if key := clustermap.GetNumberedKey(f.current.Map); !slices.Equal(f.store.objects[key].Data, f.current.Encoded) {
		t.Errorf("%s does not hold the adopted map", key)
	}
}

func TestFailoverOvertakesUpdateInFlight(t *testing.T) {
	f := newSwapFixture(t)
	f.startCompetingUpdates()
	f.runSwap(urgentCommitCount)
	f.expectFailover(2)
	f.tasks.RunTasks()
	f.expectFailover(2)
}

func TestOvertakenFailoverRestartsWithoutDelay(t *testing.T) {
	f := newSwapFixture(t)
	f.startCompetingUpdates()
	f.runSwap(0)
	f.Advance(true)
	f.expectTaskCount(tasksPerSwap*urgentCommitCount + 1)
	f.tasks.RunTasks()
	f.expectFailover(3)
}

func TestUrgentUpdateFailsOnlyWithItsLastSwap(t *testing.T) {
	f := newSwapFixture(t)
	f.store.isFailing = true
	f.deliverReports(ownerSuspected, 2)
	for range 1 + tasksPerSwap*urgentCommitCount {
		if f.pending == nil || f.failedVersion != 0 {
			t.Fatalf("the update ended with %d tasks left", f.tasks.CountTasks())
		}
		f.tasks.RunTask(0)
	}
	if f.pending != nil || f.failedVersion != 2 {
		t.Errorf("failedVersion is %d, expected 2 and no pending update", f.failedVersion)
	}
}

func TestLateFailureOfStoredUpdateIsNoStall(t *testing.T) {
	f := newSwapFixture(t)
	f.deliverReports(ownerSuspected, 2)
	f.tasks.RunTask(0)
	f.runSwap(0)
	f.store.isFailing = true
	f.tasks.RunTasks()
	f.tasks.Time += StallTimeout
	if f.IsStalled() {
		t.Error("the controller is stalled")
	}
}

func TestMembersThatFailTogetherShareOneUpdate(t *testing.T) {
	f := newSwapFixture(t)
	f.deliverReports(nodereport.Report{
		Suspected: []clustermap.Incarnation{2}, Reachable: []clustermap.Incarnation{5},
	}, 2, 5)
	f.expectTaskCount(0)
	f.deliverReports(nodereport.Report{Suspected: []clustermap.Incarnation{2, 5}}, 2, 5)
	f.tasks.RunTasks()
	f.expectFailover(2)
	if f.current.GetState(5) != clustermap.Down {
		t.Error("process 5 is not down")
	}
}

func TestOnlyStoredChangesOfStateAreLogged(t *testing.T) {
	f := newSwapFixture(t)
	var log strings.Builder
	f.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	for _, f.store.isFailing = range []bool{true, false} {
		f.deliverReports(ownerSuspected, 2)
		f.tasks.RunTasks()
		if count := strings.Count(log.String(), "state=down"); count > 1 || (count == 0) != f.store.isFailing {
			t.Errorf("with isFailing = %v, the log is:\n%s", f.store.isFailing, &log)
		}
		if failures := f.ListFailures(); (len(failures) > 0) != f.store.isFailing {
			t.Errorf("with isFailing = %v, the failures are %v", f.store.isFailing, failures)
		}
	}
}

func TestLoadIsRequestRateAtEveryReportInterval(t *testing.T) {
	for memberCount, expectedInterval := range map[int]time.Duration{
		60: minReportInterval, 200: time.Second, 600: maxReportInterval,
	} {
		f := newSwapFixture(t)
		f.current.Members = make([]clustermap.Member, memberCount)
		for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += minReportInterval {
			f.tasks.Time += minReportInterval
			if elapsed%expectedInterval == 0 {
				f.HandleReport(2, &nodereport.Report{
					RequestCounts: [][2]uint32{{0, uint32(expectedInterval.Milliseconds())}},
				})
			}
			f.Tick()
		}
		if interval := f.GetReportInterval(); interval != expectedInterval || f.loads[0] < 850 || f.loads[0] > 1150 {
			t.Errorf("%d members: the interval is %v and the load %.0f, expected %v and about 1000",
				memberCount, interval, f.loads[0], expectedInterval)
		}
	}
}

func TestReportedLoadsReplaceLowerAverages(t *testing.T) {
	f := newSwapFixture(t)
	for _, load := range []uint32{500, 500, 20} {
		f.HandleReport(2, &nodereport.Report{Loads: [][2]uint32{{0, load}, {9, load}}})
	}
	loads := f.newUpdate(membership.View{}, membership.Decision{Members: f.current.Members}, true).loads
	if loads[0] != 500 {
		t.Errorf("the update is planned with a load of %v, expected 500", loads[0])
	}
}
