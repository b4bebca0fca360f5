package changefeed

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestLowerBoundSkipsOnlyLossesBeforeIt(t *testing.T) {
	f := newFixture(t, 0)
	f.startCold(3, 7)
	f.current.LossReports = []clustermap.LossReport{{Epoch: 2}, {Epoch: 3}, {Epoch: 4}}
	f.config.FindSource = func(record.ShardID) (Source, *record.Error) { return nil, errUnconfirmed }
	f.config.FindDurablePoint = func(shard record.ShardID) (record.Position, bool) {
		// The second point is of a later epoch than the map has.
		return record.Position{Epoch: 3 + record.Epoch(shard), Index: 7}, true
	}
	f.HandleRequest(&f.client, 1, change.AppendRequest(nil, f.cursor.NewLowerBoundRequest()))
	sections := f.expectReply(time.Millisecond).Sections
	expected := change.Position{NextIndex: 8, LossEpoch: 3, OpeningEpoch: 3, Timeline: 7}
	if sections[0].End != expected || sections[1].State != change.Failed {
		t.Errorf("the sections are %+v, expected %+v and a failure", sections, expected)
	}
}

func TestMissingLowerBoundPermitsNoStartAtTime(t *testing.T) {
	f := newFixture(t, 0)
	f.config.FindSource = func(record.ShardID) (Source, *record.Error) {
		return nil, record.Errorf(record.CodeNotOwner, "scripted")
	}
	f.config.FindDurablePoint = func(record.ShardID) (record.Position, bool) { return record.Position{}, false }
	f.HandleRequest(&f.client, 1, change.AppendRequest(nil, f.cursor.NewLowerBoundRequest()))
	failure := f.expectReply(time.Millisecond).Sections[0].Failure
	if failure == nil || failure.Code != record.CodeUnavailable {
		t.Errorf("the failure is %v, expected unavailable", failure)
	}
}
