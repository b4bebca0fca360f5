package changefeed

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// writelessLog has 100 entries, none of which is a write.
type writelessLog struct{ Source }

func (writelessLog) GetCommitPosition() record.Position { return record.Position{Epoch: 9, Index: 100} }

func (writelessLog) ReadChanges(changelog.Query) (changelog.Page, *record.Error) {
	return changelog.Page{EndIndex: 100}, nil
}

func TestStreamOmitsLossesBeforeThePromotion(t *testing.T) {
	m := &clustermap.Map{Shards: []clustermap.Shard{{Configs: []clustermap.Config{{Epoch: 9}}}}}
	for _, epoch := range []record.Epoch{3, 5, 7} {
		m.LossReports = append(m.LossReports,
			clustermap.LossReport{Epoch: epoch, LastPosition: record.Position{Epoch: epoch - 1, Index: uint64(epoch)}})
	}
	for promotionEpoch, expected := range map[record.Epoch][]record.Epoch{0: {3, 5, 7}, 5: {5, 7}, 8: nil} {
		m.Source.PromotionEpoch = promotionEpoch
		var actual []record.Epoch
		section := change.Section{End: change.Position{NextIndex: 1}, State: change.HasMore}
		for section.State == change.HasMore {
			section, _ = ReadEntries(m, writelessLog{}, section.End, changelog.Query{})
			for _, item := range section.Items {
				actual = append(actual, item.LossEpoch)
			}
		}
		if !slices.Equal(actual, expected) || section.State != change.CaughtUp {
			t.Errorf("promotion epoch %d: the losses are %v and the end is %+v, expected %v",
				promotionEpoch, actual, section, expected)
		}
	}
}

func TestStreamFromBeforeAnInheritedLossHasItOnce(t *testing.T) {
	const lossTimeMs, firstEpoch = 3, 100
	promoted := clustermap.Source{ClusterID: "source", PromotionEpoch: firstEpoch, LossTimeMs: lossTimeMs}
	for name, test := range map[string]struct {
		inherit        func(*fixture)
		expectedCounts [shardCount]int
	}{
		"promoted": {func(f *fixture) {
			f.current.Source, f.shards[0].source.LossTimeMs = promoted, lossTimeMs
		}, [shardCount]int{1, 0}},
		"promoted, without a manifest": {func(f *fixture) {
			f.current.Source, f.shards[0].source.LossTimeMs, f.shards[1].isSourceUnknown = promoted, lossTimeMs, true
		}, [shardCount]int{1, 1}},
		"restored": {func(f *fixture) {
			f.current.Origin = clustermap.Origin{FirstEpoch: firstEpoch, LossTimesMs: []int64{0, lossTimeMs}}
		}, [shardCount]int{0, 1}},
		"rebuilt": {func(f *fixture) {
			f.current.Origin = clustermap.Origin{FirstEpoch: firstEpoch, LossTimesMs: []int64{0, 0}}
			f.current.Settings.HistoryGap.EndUs = lossTimeMs*1000 + record.MaxTimeLead.Microseconds()
		}, [shardCount]int{1, 1}},
	} {
		// A sinceUs of 0 is the present.
		for _, sinceUs := range []int64{0, 1, lossTimeMs * 1000, lossTimeMs*1000 + 1} {
			f := newFixture(t, sinceUs)
			test.inherit(f)
			for shard := range f.shards {
				f.shards[shard].durableIndex = 5
				f.current.Shards[shard].Configs = []clustermap.Config{{Epoch: firstEpoch}}
			}
			var lossCounts, expectedCounts [shardCount]int
			if 0 < sinceUs && sinceUs <= lossTimeMs*1000 {
				expectedCounts = test.expectedCounts
			}
			for callID := range uint64(20) {
				f.sendRequest(callID, 1, 0)
				reply := f.expectReply(time.Second)
				for _, section := range reply.Sections {
					if len(section.Items) > 0 && section.Items[0].LossEpoch != 0 {
						lossCounts[section.End.Shard]++
					}
					f.cursor.Consume(&section, len(section.Items))
				}
				f.cursor.RecordTime(f.now.Microseconds())
			}
			if lossCounts != expectedCounts || f.cursor.Positions[0].NextIndex != 6 {
				t.Errorf("%s, since %d: the shards gave %v losses and end at %+v, expected %v",
					name, sinceUs, lossCounts, f.cursor.Positions, expectedCounts)
			}
		}
	}
}
