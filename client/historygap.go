package client

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// ExtendHistoryGap makes the cluster's settings.HistoryGap cover the time from start to its present.
func (g Gateway) ExtendHistoryGap(ctx context.Context, start time.Time) error {
	retained, err := g.readHistoryRange(ctx, 0)
	if err != nil {
		return err
	}
	current, err := g.GetSettings(ctx)
	if err != nil {
		return err
	}
	// The owners of other shards may have a slightly later time.
	added := settings.HistoryGap{EndUs: retained.NowUs + record.MaxTimeLead.Microseconds()}
	added.StartUs = max(min(start.UnixMicro(), retained.NowUs), 0)
	gap := settings.Values{}.Apply(current).HistoryGap.Extend(added)
	_, err = g.ChangeSettings(ctx, Settings{settings.HistoryGapName: gap.String()})
	return err
}
