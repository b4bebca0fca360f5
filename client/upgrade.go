package client

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/format/status"
)

// Finalization is the result of FinalizeUpgrade.
type Finalization = status.Finalization

// FinalizeUpgrade turns on the formats of the release that the nodes run, and waits until the cluster
// map shows it. No older release can start afterwards. While a process of an older one is not dead, it
// returns ErrInvalidArgument with that process's name. Repeating it is harmless.
func (c *Client) FinalizeUpgrade(ctx context.Context) (Finalization, error) {
	// An older controller does not know the action, or finalizes only its own version.
	cluster, err := c.GetStatus(ctx)
	if err != nil {
		return Finalization{}, err
	}
	if _, older := cluster.SplitByRelease(); slices.Contains(older, cluster.ReportedBy) {
		return Finalization{}, status.NewFinalizationRefusal(older)
	}
	return administer[Finalization](ctx, c, status.Request{Action: status.ActionFinalizeUpgrade}, true)
}
