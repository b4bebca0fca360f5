package client

import (
	"context"
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

// ExtendHistoryGap makes a restored cluster's settings.HistoryGap cover the time from its backup to its present, and
// the start of inherited unless that is zero.
func (g Gateway) ExtendHistoryGap(ctx context.Context, inherited settings.HistoryGap) error {
	retained, err := g.readHistoryRange(ctx, 0)
	if err != nil {
		return err
	}
	request := status.Request{
		Action: status.ActionExtendHistoryGap, GapStartUs: math.MaxInt64, Through: time.UnixMicro(retained.NowUs),
	}
	if inherited != (settings.HistoryGap{}) {
		request.GapStartUs = inherited.StartUs
	}
	_, err = administer[struct{}](ctx, g.Client, request, true)
	return err
}
