package changefeed

import (
	"slices"
	"testing"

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
