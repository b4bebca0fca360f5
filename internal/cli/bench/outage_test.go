package bench

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

func TestProbeSkipsQueueOnceItsShardAcceptsWrites(t *testing.T) {
	outages := make(chan WriteOutcome, 1)
	config := Config{Timeout: time.Minute, OnWrite: func(outcome WriteOutcome) { outages <- outcome }}
	cluster := &fakeCluster{records: map[[2]string]map[string]client.Record{}}
	tracker := newOutageTracker(t.Context(), &config, cluster, 2)
	defer tracker.finish()
	// Other shards' probes take all turns.
	tracker.ticks = nil
	tracker.recordFailure("account", WriteOutcome{Shard: 1, Scheduled: time.Now()})
	tracker.recordSuccess(&WriteOutcome{Shard: 1})
	select {
	case outage := <-outages:
		if outage.Err != nil || len(cluster.records[[2]string{"account", probeCollection}]) != 1 {
			t.Errorf("the outage ended as %+v, expected a write to the failed account", outage)
		}
	case <-time.After(config.Timeout):
		t.Error("the probe still waits for its turn")
	}
}

func TestOnlyLaterWriteOfSameShardEndsOutage(t *testing.T) {
	config := Config{Timeout: time.Minute}
	tracker := newOutageTracker(t.Context(), &config, refusingTarget{}, 2)
	failedAt := time.Now().Add(-time.Second)
	tracker.recordFailure("account", WriteOutcome{Shard: 1, Scheduled: failedAt, Completed: failedAt})
	tracker.recordSuccess(&WriteOutcome{Shard: 0, Scheduled: time.Now()})
	tracker.recordSuccess(&WriteOutcome{Shard: 1, Scheduled: failedAt})
	minOutage := time.Since(failedAt)
	tracker.recordSuccess(&WriteOutcome{Shard: 1, Scheduled: time.Now()})
	maxOutage := time.Since(failedAt)
	if outage := tracker.finish(); outage < minOutage || outage > maxOutage {
		t.Errorf("the outage is %v, expected %v to %v", outage, minOutage, maxOutage)
	}
}

// refusingTarget is a client that sheds every probe.
type refusingTarget struct{ target }

func (refusingTarget) Write(context.Context, client.Write) (client.Revision, error) {
	return "", errInFlightLimit
}
