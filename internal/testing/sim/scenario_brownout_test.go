package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestScenarioBrownoutKeepsFlushDeadline(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *scenarioSeedCount {
		auxiliary := auxiliaryRun{configure: configureBrownout, run: (*run).runLastingBrownout}
		if err := auxiliary.execute(seed, nil).Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

const slowPutLatency = 5500 * time.Millisecond

// startSlowBucket delays slowRatio of all PUTs.
func startSlowBucket(t *testing.T, settings Settings, slowRatio float64) *run {
	r := &run{Cluster: startCluster(t, settings)}
	r.waitUntilSettled()
	r.RunFor(2 * logstream.FlushDeadline)
	r.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodPut && r.drawChance(slowRatio) {
			return Hold
		}
		return Pass
	}).drawHoldTime = func() time.Duration { return slowPutLatency }
	return r
}

// requireFlushDeadline writes to each shard for duration. A write may fail, but none may be flushed late.
func (r *run) requireFlushDeadline(duration time.Duration) {
	r.repeatOnShards(duration, func(shard record.ShardID) {
		if r.GetOwner(shard) != nil {
			r.probeInBrownout(shard, true)
		}
	})
	r.RunFor(logstream.MaxHeldAge + logstream.FlushDeadline)
}

func TestScenarioIdleClusterNoticesBrownout(t *testing.T) {
	t.Parallel()
	settings := NewSettings(9)
	settings.ShardCount = 3
	r := startSlowBucket(t, settings, 1)
	r.RunFor(3 * slowPutLatency)
	r.requireFlushDeadline(logstream.MaxHeldAge)
	r.RequireWritable()
}

func TestScenarioSlowPutsAmongFastOnesKeepFlushDeadline(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ShardCount = 3
	r := startSlowBucket(t, settings, 0.35)
	r.repeatOnShards(4*slowPutLatency, func(shard record.ShardID) { r.Send(r.GetOwner(shard), r.newProbe(shard)) })
	r.requireFlushDeadline(3 * time.Minute)
}
