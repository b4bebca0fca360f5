package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func appendEpochs(shard *clustermap.Shard, replicaSets ...processes) {
	for _, replicas := range replicaSets {
		shard.Configs = append(slices.Clone(shard.Configs),
			clustermap.Config{Epoch: shard.Current().Epoch + 1, Replicas: replicas, IsActive: true})
	}
}

// beginEpochsInOneMap makes the host skip all but the last of the new epochs.
func (f *fixture) beginEpochsInOneMap(replicaSets ...processes) {
	f.changeMap(func(m *clustermap.Map) { appendEpochs(&m.Shards[0], replicaSets...) })
}

func TestRecoveryKeepsAnswersAcrossItsOwnEpochs(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10)})
	f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 10), Fragment: newSizedFragment(4, 10, 0),
	})
	f.senders[2].TakeFrames()
	f.beginEpoch(processes{1, 3, 5}, processes{})
	if f.takeLast(2, wire.FrameFetch) == nil {
		t.Fatal("the fetch in flight was not repeated in the new epoch")
	}
	f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 4), Fragment: newSizedFragment(0, 4, 0),
	})
	f.expectLogEnd(at(3, 11))
}

func TestLossReportOfUnstartedEpochCountsOnlyForSameEndAndOwner(t *testing.T) {
	own, foreign := processes{1, 4, 6}, processes{2, 3}
	for _, test := range []struct {
		name                     string
		replicaSets              []processes
		reportedEnd, expectedEnd record.Position
	}{
		{"same end and owner", []processes{own}, at(1, 2), at(3, 3)},
		{"other end", []processes{own}, at(1, 3), at(1, 1)},
		{"intervening owner", []processes{foreign, own}, at(1, 2), at(1, 1)},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, processes{2, 1, 3}, processes{})
			f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
			f.recoverFromDamagedStream()
			f.changeMap(func(m *clustermap.Map) {
				m.LossReports = []clustermap.LossReport{{Epoch: 2, LastPosition: test.reportedEnd}}
				appendEpochs(&m.Shards[0], test.replicaSets...)
			})
			f.runFor(time.Second)
			f.expectLogEnd(test.expectedEnd)
			if report := f.host.ListShardReports()[0]; test.expectedEnd.Epoch == 1 && report.LossAfter == nil {
				t.Errorf("got %+v, expected a request for a new loss report", report)
			}
		})
	}
}
