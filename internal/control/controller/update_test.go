package controller

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
)

type processes = [3]clustermap.Incarnation

func newShard(replicas processes) clustermap.Shard {
	return clustermap.Shard{
		Configs: []clustermap.Config{{Epoch: 1, Replicas: replicas, IsActive: true}}, DurableEpoch: 1,
	}
}

func newEmptyUpdate() *update { return &update{next: new(clustermap.Map)} }

func listEpochs(shard *clustermap.Shard) (epochs []record.Epoch) {
	for _, config := range shard.Configs {
		epochs = append(epochs, config.Epoch)
	}
	return epochs
}

func TestEpochStartsActiveOnlyWithOwnerOrTwoReplicasKept(t *testing.T) {
	for replicas, expected := range map[processes]bool{
		{2, 3, 4}: true, {1, 4, 5}: true, {2, 4, 5}: false, {4, 1, 0}: false, {4, 5, 6}: false,
	} {
		shard := newShard(processes{1, 2, 3})
		newEmptyUpdate().beginEpoch(&shard, clustermap.Config{Replicas: replicas})
		if shard.Current().IsActive != expected {
			t.Errorf("replicas %v: IsActive = %v, expected %v", replicas, shard.Current().IsActive, expected)
		}
	}
}

func TestInactiveEpochIsDroppedButItsNumberIsNotReused(t *testing.T) {
	shard := newShard(processes{1, 2, 3})
	for range 2 {
		newEmptyUpdate().beginEpoch(&shard, clustermap.Config{Replicas: processes{4, 5, 6}})
	}
	if epochs := listEpochs(&shard); !reflect.DeepEqual(epochs, []record.Epoch{1, 3}) {
		t.Errorf("the epochs are %v, expected 1 and 3", epochs)
	}
}

func TestShardReportChangesOnlyTheNextMap(t *testing.T) {
	base := &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}
	newEmptyUpdate().beginEpoch(&base.Shards[0], clustermap.Config{Replicas: processes{4, 5, 6}})
	u := &update{next: base.Clone()}
	shard := &u.next.Shards[0]
	u.applyShardReport(&nodereport.Shard{Epoch: 2, CanStart: true})
	u.applyShardReport(&nodereport.Shard{Epoch: 2, DurableEpoch: 2})
	if !shard.Current().IsActive || shard.DurableEpoch != 2 || len(shard.Configs) != 2 {
		t.Errorf("got %+v, expected epoch 2 active and durable, and epoch 1 kept until a checkpoint", shard)
	}
	u.applyShardReport(&nodereport.Shard{Epoch: 2, CheckpointEpoch: 2})
	if len(shard.Configs) != 1 {
		t.Errorf("the epochs are %v after a checkpoint in epoch 2", listEpochs(shard))
	}
	if base.Shards[0].Current().IsActive || len(base.Shards[0].Configs) != 2 {
		t.Errorf("the shared map was changed to %+v", base.Shards[0])
	}
}

// runningProcesses keep a new epoch from counting as a cold start.
var runningProcesses = []clustermap.Incarnation{1, 2, 3, 4}

func TestHistoryGrowsOnlyWithOwnersAndKeepsThemUntilCheckpointed(t *testing.T) {
	u := &update{next: &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}}
	u.running = runningProcesses
	shard := &u.next.Shards[0]
	for epoch := clustermap.Incarnation(2); epoch < 30; epoch++ {
		shard.DurableEpoch = shard.Current().Epoch
		u.beginEpoch(shard, clustermap.Config{Replicas: processes{1 + epoch/10, 100 + epoch}, IsActive: true})
	}
	for _, test := range []struct {
		checkpointEpoch record.Epoch
		expected        []record.Epoch
	}{
		{1, []record.Epoch{1, 2, 3, 4, 10, 20, 28, 29}}, {15, []record.Epoch{10, 20, 28, 29}},
		{20, []record.Epoch{20, 28, 29}},
	} {
		u.applyShardReport(&nodereport.Shard{Epoch: 29, CheckpointEpoch: test.checkpointEpoch})
		if !reflect.DeepEqual(listEpochs(shard), test.expected) {
			t.Errorf("the epochs are %v after a checkpoint in epoch %d, expected %v",
				listEpochs(shard), test.checkpointEpoch, test.expected)
		}
	}
}

func TestOnlyCurrentOwnerReportsOnShard(t *testing.T) {
	m := &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}
	reports := nodereport.Set{
		{Sender: 1, Report: &nodereport.Report{Shards: []nodereport.Shard{{Epoch: 2}, {Shard: 1, Epoch: 1}}}},
		{Sender: 2, Report: &nodereport.Report{Shards: []nodereport.Shard{{Epoch: 1}}}},
	}
	if report := reports.IndexShards(m)[0]; report != nil {
		t.Errorf("the report %+v was used", report)
	}
}

// planLosses returns the version after m in which each of the first shardCount shards reports a loss.
func planLosses(m *clustermap.Map, shardCount int) *clustermap.Map {
	u := &update{next: m.Clone(), reports: nodereport.Set{{Report: new(nodereport.Report), Sender: 1}}}
	u.running = runningProcesses
	for shard := range record.ShardID(shardCount) {
		u.beginEpoch(&u.next.Shards[shard], clustermap.Config{Replicas: processes{1, 2, 3}})
		epoch := u.next.Shards[shard].Current().Epoch
		u.reports[0].Shards = append(u.reports[0].Shards, nodereport.Shard{
			Shard: shard, Epoch: epoch, CanStart: true, LossAfter: new(record.Position),
		})
		u.clusterTimeMs = int64(epoch)
	}
	u.plan()
	return u.next
}

func TestRepeatedLossesOfOneShardAreAllKept(t *testing.T) {
	const lossCount = 100
	m := &clustermap.Map{Shards: []clustermap.Shard{newShard(processes{1, 2, 3})}}
	for range lossCount {
		m = planLosses(m, 1)
	}
	if len(m.LossReports) != lossCount {
		t.Errorf("the map has %d loss reports, expected %d", len(m.LossReports), lossCount)
	}
}

func TestDroppedLossReportIsOldestAndMarksTheNext(t *testing.T) {
	const shardCount = 4096
	m := planLosses(&clustermap.Map{
		Shards: slices.Repeat([]clustermap.Shard{newShard(processes{1, 2, 3})}, shardCount+1),
	}, shardCount+1)
	for range baseLossReportLimit / shardCount {
		m = planLosses(m, shardCount)
	}
	if len(m.LossReports) != baseLossReportLimit || m.HasLossReport(1, 2) || !m.HasLossReport(shardCount, 2) {
		t.Fatalf("the map has %d loss reports, expected %d, and epoch 2 only for the shard without a later one",
			len(m.LossReports), baseLossReportLimit)
	}
	for _, report := range m.LossReports {
		expected := report.Epoch > 2 && !m.HasLossReport(report.Shard, report.Epoch-1)
		if report.FollowsDropped != expected {
			t.Fatalf("got %+v, expected FollowsDropped %t", report, expected)
		}
	}
}

// bufferRecordingStore records the address of each PUT's data.
type bufferRecordingStore struct {
	bucket.Store
	buffers map[*byte]bool
}

func (s bufferRecordingStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	s.buffers[&data[0]] = true
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestRequestsOfFailoverShareOneEncoding(t *testing.T) {
	f := newSwapFixture(t)
	store := bufferRecordingStore{&f.store, map[*byte]bool{}}
	f.config.Bucket.Store = store
	f.deliverReports(ownerSuspected, 2)
	f.tasks.RunTask(0)
	for range urgentCommitCount {
		f.runSwap(0)
	}
	f.expectFailover(2)
	if len(store.buffers) != 1 {
		t.Errorf("the swaps and proposals wrote %d buffers, expected 1", len(store.buffers))
	}
}
