package client

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/format/status"
)

// Finalization is the result of FinalizeUpgrade.
type Finalization = status.Finalization

// FinalizeUpgrade turns on the formats of the release that the nodes run, and waits until the cluster
// map shows it. No older release can start afterwards. While a process of an older one is not dead, it
// returns ErrInvalidArgument with that process's name. Repeating it is harmless.
func (c *Client) FinalizeUpgrade(ctx context.Context) (Finalization, error) {
	result, err := administer[Finalization](ctx, c, status.Request{Action: status.ActionFinalizeUpgrade}, true)
	if errors.Is(err, ErrInvalidArgument) {
		// An older controller says only that it does not know the action.
		cluster, statusErr := c.GetStatus(ctx)
		_, older := cluster.SplitByRelease()
		if statusErr == nil && slices.Contains(older, cluster.ReportedBy) {
			return result, status.NewFinalizationRefusal(older)
		}
	}
	return result, err
}
