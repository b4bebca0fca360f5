package client

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// HistoryGapStart is a Unix time. With IsExact, the cluster lacks no write up to it. It is for Gateway only.
type HistoryGapStart struct {
	TimeUs  int64
	IsExact bool
}

// ExtendHistoryGap makes a restored cluster's history gap cover the time from start, or from its backup if that is
// earlier, to its present.
func (g Gateway) ExtendHistoryGap(ctx context.Context, start HistoryGapStart) error {
	retained, err := g.readHistoryRange(ctx, 0)
	if err != nil {
		return err
	}
	_, err = administer[struct{}](ctx, g.Client, status.Request{
		Action: status.ActionExtendHistoryGap, Through: time.UnixMicro(retained.NowUs),
		GapStartUs: start.TimeUs, IsGapStartExact: start.IsExact,
	}, true)
	return err
}
