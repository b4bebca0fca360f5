package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestColdStartSkipsEpochsOfElapsedTime(t *testing.T) {
	const yearMs = 365 * 24 * 3600 * 1000
	nowMs := clustermap.EpochOrigin.Add(time.Hour).UnixMilli()
	for name, test := range map[string]struct {
		change         func(*update)
		expectedEpoch  record.Epoch
		expectedTimeMs int64
	}{
		"cold start":       {func(*update) {}, 7200, nowMs},
		"running follower": {func(u *update) { u.running = []clustermap.Incarnation{3} }, 2, nowMs - 60_000},
		"new cluster":      {func(u *update) { u.next.EpochTimeMs, u.next.CreatedMs = 0, nowMs-5000 }, 7200, nowMs},
		"restored cluster": {func(u *update) { u.next.Shards[1].Configs[0].Epoch = 1 << 21 }, 1<<21 + 120, nowMs},
		"slow clock":       {func(u *update) { u.clusterTimeMs -= yearMs }, 9, nowMs - yearMs},
		"implausible jump": {func(u *update) { u.clusterTimeMs += 40 * yearMs }, 9, nowMs + 40*yearMs},
		"first timeline":   {func(u *update) { u.next.ClusterVersion = clusterversion.V5 }, 7200, nowMs},
		"first timeline with a slow clock": {
			func(u *update) { u.next.ClusterVersion, u.clusterTimeMs = clusterversion.V5, 0 },
			9 + minFirstTimelineStep, 0,
		},
		"no epoch time": {func(u *update) { u.next.EpochTimeMs = 0 }, 7207, nowMs},
	} {
		u := &update{clusterTimeMs: nowMs, next: &clustermap.Map{
			ClusterVersion: clusterversion.Oldest, EpochTimeMs: nowMs - 60_000,
			Shards: []clustermap.Shard{newShard(processes{1, 2, 3}), {Configs: []clustermap.Config{{Epoch: 7}}}},
		}}
		test.change(u)
		shard := &u.next.Shards[0]
		u.beginEpoch(shard, clustermap.Config{Replicas: processes{4, 5, 6}})
		if epoch := shard.Current().Epoch; epoch != test.expectedEpoch || u.next.EpochTimeMs != test.expectedTimeMs {
			t.Errorf("%s: the epoch is %d at time %d, expected %d at %d",
				name, epoch, u.next.EpochTimeMs, test.expectedEpoch, test.expectedTimeMs)
		}
	}
}

func TestRunningShardAvoidsEpochsThatAnotherHasSkipped(t *testing.T) {
	nowMs := clustermap.EpochOrigin.Add(time.Minute).UnixMilli()
	u := &update{clusterTimeMs: nowMs, running: []clustermap.Incarnation{4}, next: &clustermap.Map{
		ClusterVersion: clusterversion.Newest,
		Shards:         []clustermap.Shard{newShard(processes{1, 2, 3}), newShard(processes{4, 5, 6})},
	}}
	for index := range u.next.Shards {
		shard := &u.next.Shards[index]
		u.beginEpoch(shard, clustermap.Config{Replicas: processes{4, 5, 7}})
		if epoch := shard.Current().Epoch; u.next.IsDiscarded(epoch) || !u.next.IsDiscarded(2) {
			t.Errorf("shard %d has epoch %d, and the skips are %v", index, epoch, u.next.EpochSkips)
		}
	}
}

func TestColdStartOnEarlierCopyExceedsDiscardedEpochs(t *testing.T) {
	copiedAt := clustermap.EpochOrigin.Add(time.Hour)
	startCluster := func(m *clustermap.Map, elapsed time.Duration) record.Epoch {
		u := &update{clusterTimeMs: copiedAt.Add(elapsed).UnixMilli(), next: m}
		u.beginEpoch(&m.Shards[0], clustermap.Config{Replicas: processes{4, 5, 6}})
		return m.GetMaxEpoch()
	}
	// The second is that of a restored cluster.
	for _, copiedEpoch := range []record.Epoch{1, 1 << 21} {
		copied := &clustermap.Map{
			ClusterVersion: clusterversion.Newest, EpochTimeMs: copiedAt.UnixMilli(),
			Shards: []clustermap.Shard{{Configs: []clustermap.Config{{Epoch: copiedEpoch}}}},
		}
		discarded := copied.Clone()
		startCluster(discarded, time.Second)
		discarded.Shards[0].Current().Epoch += 50
		discardedEpoch := startCluster(discarded, time.Minute)
		epoch := startCluster(copied, time.Minute+time.Second)
		if epoch <= discardedEpoch || !copied.IsDiscarded(discarded.FindBranchEpoch(discardedEpoch)) {
			t.Errorf("the copy of epoch %d starts with epoch %d and the skips %v, expected it to skip epoch %d",
				copiedEpoch, epoch, copied.EpochSkips, discardedEpoch)
		}
	}
}

func startCluster(t *testing.T, stored *clustermap.Map, elapsed time.Duration) *clustermap.Map {
	t.Helper()
	m, err := clustermap.Decode(clustermap.Encode(stored))
	if err != nil {
		t.Fatal(err)
	}
	u := &update{clusterTimeMs: clustermap.EpochOrigin.Add(time.Hour + elapsed).UnixMilli(), next: m}
	u.beginEpoch(&m.Shards[0], clustermap.Config{})
	return m
}

func newRestoredVersion2Map() *clustermap.Map {
	return &clustermap.Map{
		ClusterID: "restored", Version: 1, ClusterVersion: clusterversion.Oldest,
		Shards: []clustermap.Shard{{Configs: []clustermap.Config{{Epoch: 1 << 21, IsActive: true}}}},
	}
}

// checkTwoStarts starts on copied after elapsed, and again a minute later.
func checkTwoStarts(t *testing.T, copied *clustermap.Map, elapsed time.Duration) error {
	t.Helper()
	discarded, current := startCluster(t, copied, elapsed), startCluster(t, copied, elapsed+time.Minute)
	if epoch := discarded.GetMaxEpoch(); current.GetMaxEpoch() <= epoch || !current.IsDiscarded(epoch) {
		return fmt.Errorf("the start has epoch %d and the skips %v, expected both beyond %d",
			current.GetMaxEpoch(), current.EpochSkips, epoch)
	}
	return nil
}

func TestColdStartOnCopyOfVersion2CountsFromItsLead(t *testing.T) {
	if err := checkTwoStarts(t, startCluster(t, newRestoredVersion2Map(), 0), time.Minute); err != nil {
		t.Error(err)
	}
}

func TestColdStartOnCopyFromBeforeUpgradeCountsFromItsLead(t *testing.T) {
	if err := checkTwoStarts(t, newRestoredVersion2Map(), time.Minute); err != nil {
		t.Error(err)
	}
}

func TestColdStartsOnCopyFromBeforeUpgradeAgreeOnItsLead(t *testing.T) {
	stepEnd := 1<<20*clustermap.EpochInterval - 2*time.Hour
	if err := checkTwoStarts(t, newRestoredVersion2Map(), stepEnd-30*time.Second); err != nil {
		t.Error(err)
	}
}

func TestEachColdStartOfVersion5BeginsOneTimeline(t *testing.T) {
	startCopy := func(version clusterversion.Version, controller clustermap.Incarnation) *clustermap.Map {
		u := &update{next: &clustermap.Map{
			ClusterVersion: version,
			Members:        []clustermap.Member{{Identity: clustermap.Identity{Incarnation: controller}}},
			Shards:         []clustermap.Shard{newShard(processes{1, 2, 3}), newShard(processes{1, 2, 3})},
		}}
		for index := range u.next.Shards {
			u.beginEpoch(&u.next.Shards[index], clustermap.Config{Replicas: processes{controller}})
		}
		return u.next
	}
	first, second := startCopy(clusterversion.V5, 4), startCopy(clusterversion.V5, 5)
	epoch := first.GetMaxEpoch()
	if len(first.Timelines) != 1 || second.GetMaxEpoch() != epoch || first.Timelines.FindID(epoch-1) != 0 ||
		!second.Timelines.IsForeign(epoch, first.Timelines.FindID(epoch)) {
		t.Errorf("the timelines are %v and %v, expected one each from epoch %d",
			first.Timelines, second.Timelines, epoch)
	}
	if timelines := startCopy(clusterversion.V4, 4).Timelines; timelines != nil {
		t.Errorf("a map of version 4 has the timelines %v", timelines)
	}
}
