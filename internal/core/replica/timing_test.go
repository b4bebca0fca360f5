package replica

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
)

func (f *fixture) expectSingleDuration(name any, durations *histogram.Histogram, expected time.Duration) {
	f.Helper()
	if durations.Count() != 1 || math.Abs(durations.SumSeconds()-expected.Seconds()) > 1e-9 {
		f.Errorf("%v has %d durations of %v s in all, expected one of %v",
			name, durations.Count(), durations.SumSeconds(), expected)
	}
}

func TestSampledReadSeparatesReplicationFromItsLookup(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.sendGets("alice", stageSamplePeriod)
	f.executor.Time += 3 * time.Millisecond
	f.confirm(2)
	f.executor.Time += 2 * time.Millisecond
	f.finishBatches()
	for stage, expected := range [status.RequestStageCount]time.Duration{
		status.StageReplication: 3 * time.Millisecond, status.StageLookup: 2 * time.Millisecond,
	} {
		f.expectSingleDuration(status.RequestStage(stage), &f.host.Stats.Stages.Reads[stage], expected)
	}
}

func TestTakeoverEndsOnceItsLogIsCommittedAndIndexed(t *testing.T) {
	f := inheritLogs(t, 3*maxIndexBatchCost)
	var log strings.Builder
	f.host.Logger = slog.New(slog.NewTextHandler(&log, nil))
	f.acknowledge(3)
	o, startedAt := f.host.shards[0].owner, f.executor.Time
	for !o.isIndexed() {
		if f.host.Stats.RecoveryTime.Count() > 0 {
			t.Fatalf("the takeover has ended with %d unindexed entries", o.countUnindexed())
		}
		f.advance(10 * time.Millisecond)
	}
	phases := &f.host.Stats.RecoveryPhases
	f.expectSingleDuration(status.PhaseStart, &phases[status.PhaseStart], f.executor.Time-startedAt)
	f.advance(time.Millisecond)
	f.advance(time.Millisecond)
	if count := strings.Count(log.String(), `msg="took over shards" shard_count=1`); count != 1 {
		t.Errorf("the log has %d records of the takeover, expected 1: %s", count, &log)
	}
}
