package changefeed

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// startCold gives all shards epoch, in a new timeline unless that is 0.
func (f *fixture) startCold(epoch record.Epoch, timeline record.TimelineID) {
	f.current.RecordEpochSkip(epoch)
	if timeline != 0 {
		f.current.Timelines = f.current.Timelines.Extend(record.Timeline{FirstEpoch: epoch, ID: timeline})
	}
	for index := range f.current.Shards {
		f.current.Shards[index].Configs = []clustermap.Config{{Epoch: epoch}}
	}
}

// readFirstShard polls at position, in a log of five writes.
func (f *fixture) readFirstShard(position change.Position) change.Section {
	f.shards[0].durableIndex, f.cursor.Positions[0] = 5, position
	f.HandleRequest(&f.client, 1, change.AppendRequest(nil, f.cursor.NewRequest([]record.ShardID{0})))
	return f.expectReply(2 * confirmationTimeout).Sections[0]
}

func isExpired(section change.Section) bool {
	return section.Failure != nil && section.Failure.Code == record.CodeCursorExpired
}

func TestPositionOfAnotherTimelineExpires(t *testing.T) {
	for position, isForeign := range map[change.Position]bool{
		{NextIndex: 2, LossEpoch: 8, Timeline: 90}:   false,
		{NextIndex: 2, LossEpoch: 19, Timeline: 200}: false,
		{NextIndex: 2, LossEpoch: 19}:                false,
		// A sibling has the same branch epoch.
		{NextIndex: 2, LossEpoch: 19, Timeline: 201}: true,
		// The ancestor went on to a loss report in an epoch that belongs to its descendant here.
		{NextIndex: 2, LossEpoch: 20, Timeline: 90}: true,
	} {
		f := newFixture(t, 1)
		f.startCold(9, 90)
		f.startCold(20, 200)
		section := f.readFirstShard(position)
		if isExpired(section) != isForeign || !isForeign && section.End.Timeline != 200 {
			t.Errorf("the position %+v gives %+v", position, section)
		}
	}
}

func TestUnconfirmedOwnerExpiresNoPositionOfUnknownTimeline(t *testing.T) {
	f := newFixture(t, 1)
	f.shards[0].isCutOff = true
	section := f.readFirstShard(change.Position{NextIndex: 2, LossEpoch: 8, Timeline: 90})
	if section.Failure == nil || section.Failure.Code != record.CodeUnavailable {
		t.Errorf("the failure is %v, expected unavailable", section.Failure)
	}
}

func TestClientWithoutTimelinesGetsOnlyTheBranchEpoch(t *testing.T) {
	f := newFixture(t, 1)
	f.startCold(9, 90)
	f.lacksTimelines = true
	expected := change.Position{NextIndex: 6, LossEpoch: 8}
	if end := f.readFirstShard(change.Position{NextIndex: 2}).End; end != expected {
		t.Errorf("the position is %+v, expected %+v", end, expected)
	}
}

func TestOnlyPositionsFromVersion2NeedItsBranchEpoch(t *testing.T) {
	for position, isOld := range map[change.Position]bool{
		{}: false, {NextIndex: 2}: false, {NextIndex: 2, LossEpoch: 4}: false, {NextIndex: 3, LossEpoch: 8}: false,
		{NextIndex: 3}: true, {NextIndex: 3, LossEpoch: 4}: true, {NextIndex: 2, LossEpoch: 5}: true,
	} {
		f := newFixture(t, 1)
		f.startCold(9, 0)
		f.current.EpochSkips[0].After, f.current.EpochSkips[0].RequiresBranchEpoch = 7, true
		f.current.LossReports = []clustermap.LossReport{{Epoch: 4, LastPosition: record.Position{Epoch: 1, Index: 1}}}
		if section := f.readFirstShard(position); isExpired(section) != isOld {
			t.Errorf("the position %+v gives %+v", position, section)
		}
	}
}

func TestCursorForNowWithOnlyATimeExpires(t *testing.T) {
	f := newFixture(t, 0)
	f.cursor.RecordTime(time.Hour.Microseconds())
	if section := f.readFirstShard(change.Position{}); !isExpired(section) {
		t.Errorf("the section is %+v, expected cursor_expired", section)
	}
}
