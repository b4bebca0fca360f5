package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// killOwnerAmongFullNodes gives the limits the proportions of a real node's. The load exceeds what the slow bucket
// takes, so the memtables stay full and the followers evict their logs.
func killOwnerAmongFullNodes(t *testing.T, seed uint64, isSlow func(*BucketRequest) bool) error {
	const memtableBytes = 200_000
	settings := NewSettings(6)
	settings.Seed, settings.ShardCount, settings.Storage.MemtableLimitBytes = seed, 12, memtableBytes
	limits := &settings.Limits
	limits.FollowerLogBytes, limits.BufferBytes = memtableBytes*3/2, memtableBytes/2
	limits.SegmentBytes, limits.StreamReadBytes = limits.BufferBytes/4, limits.FollowerLogBytes/4
	c := startCluster(t, settings)
	c.slowRequests(slowFailoverLatency-settings.BucketLatency, isSlow)
	value := strings.Repeat("v", 1000)
	load := startOpenLoad(c, 4*time.Millisecond, func() (record.ShardID, *Call) {
		shard := drawOne(c.random, c.listShards()...)
		return shard, c.NewPut(c.FindAccount(shard, c.random.IntN(maxShardAccountCount)), "key", value)
	})
	c.RunFor(c.drawDuration(10*time.Second, 20*time.Second))
	if len(load.refused) == 0 {
		t.Fatal("the load has not filled the nodes")
	}
	c.GetOwner(0).CrashSilently()
	outage := c.requireWritable(c.listShards(), stepTimeout)
	t.Log("the outage took:", outage)
	if c.Err() == nil && outage > FailoverDeadline {
		return fmt.Errorf("a shard was not writable for %v, expected at most %v", outage, FailoverDeadline)
	}
	return c.Err()
}

func TestScenarioFullNodeTakesOverInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	isSlow := func(request *BucketRequest) bool { return request.Method != MethodGet }
	for seed := range 2 * *scenarioSeedCount {
		if err := killOwnerAmongFullNodes(t, seed, isSlow); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestFullNodeTakesOverInTimeWithSlowGets(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *scenarioSeedCount {
		knownbug.ExpectIntermittentFailure(t, "full-node-slow-gets", "a shard was not writable",
			killOwnerAmongFullNodes(t, seed, func(*BucketRequest) bool { return true }))
	}
}
