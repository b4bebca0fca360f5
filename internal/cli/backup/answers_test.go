package backup

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

const owner, follower, lateFollower, witness clustermap.Incarnation = 1, 2, 3, 4

// failedCluster is the bucket of a cluster with one shard, whose owner and first follower have crashed.
type failedCluster struct {
	bucket.Store
	t *testing.T
}

// newFailedCluster returns a cluster whose owner has flushed index 1.
func newFailedCluster(t *testing.T) failedCluster {
	c := failedCluster{memstore.New(), t}
	m := &clustermap.Map{ClusterID: "a", Version: 1, ClusterVersion: clusterversion.Newest}
	for process := owner; process <= witness; process++ {
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: process.String()}, State: clustermap.Dead,
		})
	}
	m.IndexMembers()
	m.Shards = []clustermap.Shard{{Configs: []clustermap.Config{{
		Epoch: 1, IsActive: true, Replicas: [3]clustermap.Incarnation{owner, follower, lateFollower},
		Witnesses: [3]clustermap.Incarnation{witness},
	}}}}
	replaceObject(t, c, clustermap.Key, clustermap.Encode(m))
	c.storeSegment(owner, newFirstEpochFragment(0, 1))
	return c
}

// Get acts as a controller that receives messages from every member that is up.
func (c failedCluster) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if key == heartbeat.Key {
		m, err := clustermap.Load(ctx, newClient(c.Store))
		requireSuccess(c.t, err)
		var running []clustermap.Incarnation
		for _, member := range m.Members {
			if member.State == clustermap.Up {
				running = append(running, member.Incarnation)
			}
		}
		storeHeartbeat(c.t, c.Store, running...)
	}
	return c.Store.Get(ctx, key, byteRange)
}

// newFirstEpochFragment returns the entries of epoch 1 in (previousIndex, endIndex].
func newFirstEpochFragment(previousIndex, endIndex uint64) (fragment record.Fragment) {
	if previousIndex > 0 {
		fragment.Previous = record.Position{Epoch: 1, Index: previousIndex}
	}
	for index := previousIndex + 1; index <= endIndex; index++ {
		fragment.Entries = append(fragment.Entries,
			record.NewEntry(record.Position{Epoch: 1, Index: index}, record.EntryRejection, make([]byte, 32)))
	}
	return fragment
}

func (c failedCluster) changeMap(change func(*clustermap.Map)) {
	m, err := clustermap.Decode(getObject(c.t, c, clustermap.Key))
	requireSuccess(c.t, err)
	m.Version++
	change(m)
	replaceObject(c.t, c, clustermap.Key, clustermap.Encode(m))
}

func (c failedCluster) setState(state clustermap.MemberState, processes ...clustermap.Incarnation) {
	c.changeMap(func(m *clustermap.Map) {
		for _, process := range processes {
			m.FindMember(process).State = state
		}
	})
}

// storeSegment gives process an unsealed stream with fragment.
func (c failedCluster) storeSegment(process clustermap.Incarnation, fragment record.Fragment) {
	stream := logstream.Plan{ID: process}
	stream.AddFragment(0, fragment.End())
	key, _ := stream.DescribeFragment(0)
	replaceObject(c.t, c, key, logstream.AppendSegment(nil, &logstream.Segment{
		Stream: process, Fragments: []logstream.ShardFragment{{Fragment: fragment}},
		Extents: []logstream.Extent{{End: fragment.End()}},
	}))
}

func (c failedCluster) sealCleanly(process clustermap.Incarnation) {
	stream := logstream.Plan{ID: process}
	if process == owner {
		stream.AddFragment(0, newFirstEpochFragment(0, 1).End())
	}
	requireSuccess(c.t, stream.Finish(c.t.Context(), newClient(c)))
}

// storeWitnessAnswer stores the final answer of a witness that holds fragment, and a learner's log through logEnd.
func (c failedCluster) storeWitnessAnswer(fragment record.Fragment, logEnd record.Position) {
	epoch := fragment.End().Epoch
	answer := recovery.StoredAnswer{Fragments: []record.Fragment{fragment}, LogAnswer: &protocol.LogAnswer{
		Header: protocol.Header{Epoch: epoch + 1}, End: logEnd,
		WitnessFragments: []protocol.WitnessFragment{{Epoch: epoch, Base: fragment.Previous, End: fragment.End()}},
	}}
	replaceObject(c.t, c, logstream.GetAnswersKey(witness),
		recovery.EncodeAnswers(witness, []recovery.StoredAnswer{answer}))
}

// expectRestoredEnd restores the backup in copied, and checks the end of the log and the loss report.
func expectRestoredEnd(t *testing.T, copied bucket.Store, expectedIndex uint64, expectsLoss bool) {
	t.Helper()
	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	m, err := clustermap.Decode(getObject(t, restored, clustermap.Key))
	requireSuccess(t, err)
	s, err := loadSnapshot(t.Context(), newClient(addGeneration(t, restored, memstore.New())), m.ClusterID, 0, 1)
	requireSuccess(t, err)
	if s.getEnd().Index != expectedIndex || (len(m.LossReports) > 0) != expectsLoss ||
		expectsLoss && m.LossReports[0].LastPosition != s.getEnd() {
		t.Errorf("the restored log ends at %v with the loss reports %+v, expected index %d and a report: %t",
			s.getEnd(), m.LossReports, expectedIndex, expectsLoss)
	}
	if s.mayLackWrites {
		t.Error("the backup of the restored cluster has mayLackWrites")
	}
}

func TestRestoreHasWhatARecoveryFindsOrALossReport(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(failedCluster)
		expectedIndex uint64
		expectsLoss   bool
	}{
		"stopped witness and follower": {func(c failedCluster) {
			c.sealCleanly(lateFollower)
			c.storeWitnessAnswer(newFirstEpochFragment(1, 2), record.Position{})
		}, 2, false},
		"stopped witness and running follower": {func(c failedCluster) {
			c.setState(clustermap.Up, lateFollower)
			c.storeWitnessAnswer(newFirstEpochFragment(1, 2), record.Position{})
		}, 2, false},
		"base in the memory of a running follower": {func(c failedCluster) {
			c.setState(clustermap.Up, lateFollower)
			c.storeWitnessAnswer(newFirstEpochFragment(2, 3), record.Position{})
		}, 1, false},
		"all replicas crashed": {func(c failedCluster) {
			c.storeWitnessAnswer(newFirstEpochFragment(1, 2), record.Position{})
		}, 2, true},
		"base lost with all replicas": {func(c failedCluster) {
			c.storeWitnessAnswer(newFirstEpochFragment(2, 3), record.Position{})
		}, 1, true},
		"witness that was a learner": {func(c failedCluster) {
			c.sealCleanly(lateFollower)
			c.storeSegment(witness, newFirstEpochFragment(1, 2))
			c.storeWitnessAnswer(newFirstEpochFragment(2, 3), newFirstEpochFragment(1, 2).End())
		}, 3, false},
		"crashed witness": {func(c failedCluster) { c.sealCleanly(lateFollower) }, 1, true},
		"running witness alone": {func(c failedCluster) {
			c.sealCleanly(lateFollower)
			c.setState(clustermap.Up, witness)
		}, 1, true},
		"running witness and follower": {func(c failedCluster) {
			c.setState(clustermap.Up, lateFollower, witness)
		}, 1, false},
		"damaged answers": {func(c failedCluster) {
			c.setState(clustermap.Up, lateFollower, witness)
			replaceObject(c.t, c, logstream.GetAnswersKey(witness), []byte("damaged"))
		}, 1, true},
		"silent replicas": {func(c failedCluster) {
			c.setState(clustermap.Down, owner, follower, lateFollower)
		}, 1, true},
		"running followers": {func(c failedCluster) { c.setState(clustermap.Up, follower, lateFollower) }, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFailedCluster(t)
			test.prepare(c)
			expectRestoredEnd(t, addGeneration(t, c, memstore.New()), test.expectedIndex, test.expectsLoss)
		})
	}
}

func TestPossibleLossIsAssessedForEachGeneration(t *testing.T) {
	c, copied := newFailedCluster(t), memstore.New()
	for _, state := range []clustermap.MemberState{clustermap.Up, clustermap.Down, clustermap.Up} {
		c.setState(state, owner)
		expectRestoredEnd(t, addGeneration(t, c, copied), 1, state == clustermap.Down)
	}
}

// The follower's stream ends in an epoch between those of the fragment's base and end.
func TestBackupTakesFragmentWhoseBaseIsInsideAStream(t *testing.T) {
	c := newFailedCluster(t)
	c.changeMap(func(m *clustermap.Map) {
		later := m.Shards[0].Configs[0]
		later.Epoch = 3
		m.Shards[0].Configs = append(m.Shards[0].Configs, later)
	})
	c.storeSegment(lateFollower, newFragment(1, 1, 1, 2))
	c.storeWitnessAnswer(newFragment(1, 2, 2, 3), record.Position{})
	expectRestoredEnd(t, addGeneration(t, c, memstore.New()), 4, true)
}

func TestBackupFailsIfStreamsEndBeforeAStoredAnswer(t *testing.T) {
	c := newFailedCluster(t)
	c.sealCleanly(lateFollower)
	c.storeWitnessAnswer(newFirstEpochFragment(2, 3), record.Position{})
	_, err := NewTransfer(c, memstore.New()).Backup(t.Context(), 1)
	expectErrorText(t, err, "no log stream links")
}

// addSecondEpoch makes the witness the owner of a durable epoch 2. Only flusher stores its log, through index 3.
func (c failedCluster) addSecondEpoch(flusher clustermap.Incarnation) {
	fragment := newFirstEpochFragment(1, 2)
	fragment.Entries = append(fragment.Entries,
		record.NewEntry(record.Position{Epoch: 2, Index: 3}, record.EntryStart, nil))
	c.storeSegment(flusher, fragment)
	c.setState(clustermap.Up, witness)
	c.changeMap(func(m *clustermap.Map) {
		m.Shards[0].DurableEpoch = 2
		m.Shards[0].Configs = append(m.Shards[0].Configs,
			clustermap.Config{Epoch: 2, IsActive: true, Replicas: [3]clustermap.Incarnation{witness, lateFollower}})
	})
}

func TestBackupFollowsARecoveryThatDeletesTheAnswers(t *testing.T) {
	c, hasRecovered := newFailedCluster(t), false
	c.storeWitnessAnswer(newFirstEpochFragment(1, 2), record.Position{})
	source := hookedStore{c, func(_, key string) {
		if key == logstream.GetAnswersKey(witness) && !hasRecovered {
			hasRecovered = true
			c.addSecondEpoch(witness)
			requireSuccess(t, c.Delete(t.Context(), []string{key}))
		}
	}}
	expectRestoredEnd(t, addGeneration(t, source, memstore.New()), 3, false)
}

func TestBackupFailsWithoutTheStreamOfAnOwnerThatHasFlushed(t *testing.T) {
	c := newFailedCluster(t)
	c.addSecondEpoch(lateFollower)
	_, err := NewTransfer(c, memstore.New()).Backup(t.Context(), 1)
	expectErrorText(t, err, "all segments of its stream are missing")
}
