package logstream

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestOmittedStreamKeepsOnlyShardsWithoutLossReport(t *testing.T) {
	f := newFixture(t)
	f.flushAllShards(2)
	f.released, f.checkpointAge, f.executor.Time = f.flushed, time.Minute, time.Hour
	shard := clustermap.Shard{Configs: []clustermap.Config{{Epoch: 12, IsActive: true}}}
	m := &clustermap.Map{
		Shards: []clustermap.Shard{shard, shard, shard}, EpochSkips: []clustermap.EpochSkip{{Next: 10}},
		// The report of shard 1 is about a loss after the cold start.
		LossReports: []clustermap.LossReport{
			{Shard: 0, Epoch: 10}, {Shard: 1, Epoch: 12, LastPosition: record.Position{Epoch: 10, Index: 1}},
		},
	}
	isCollected, err := f.reader.CollectOmitted(t.Context(), m, f.getExpiry())
	if isCollected || err == nil || !strings.Contains(err.Error(), "no loss report") {
		t.Errorf("CollectOmitted = %t, %v; expected an error about a missing loss report", isCollected, err)
	}
	f.expectSlots()
	contents := f.mustRead(false)
	f.expectIndexes(contents, 0)
	f.expectIndexes(contents, 1, 1, 2)
	f.expectIndexes(contents, 2, 1, 2)
}

func TestParallelListingFindsStreamsOfEveryFirstDigit(t *testing.T) {
	f := newFixture(t)
	for digit := range clustermap.Incarnation(16) {
		if err := f.reader.Client.Create(t.Context(), getSlotKey(digit<<60|1, 0), make([]byte, 100)); err != nil {
			t.Fatal(err)
		}
	}
	m := &clustermap.Map{Target: clustermap.Target{Nodes: make([]clustermap.Node, 60)}}
	nonMembers, _, err := SweepDeparted(t.Context(), f.reader.Client, m, EstimateObjectCount(m))
	if len(nonMembers) != 16 || err != nil {
		t.Errorf("SweepDeparted = %v, %v; expected 16 streams", nonMembers, err)
	}
}
