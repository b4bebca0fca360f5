package client

import (
	"context"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

// Settings has values as text, by name, such as "history-retention": "72h".
type Settings = settings.Assignments

// GetSettings returns all settings of the cluster. Until the upgrade to cluster version 5 is finalized, each node
// follows its own flags, and the error is ErrInvalidArgument.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	current, _, err := c.readSettings(ctx)
	return current, err
}

// ChangeSettings applies all of changes or none, waits until the cluster map has them, and returns all settings.
// A concurrent change can fail it, with ErrConditionFailed or ErrOutcomeUnknown. Repeating it is harmless.
func (c *Client) ChangeSettings(ctx context.Context, changes Settings) (Settings, error) {
	return Gateway{c}.ChangeSettingsOnce(ctx, changes, RequestID{})
}

// ChangeSettingsOnce is ChangeSettings, and applies once for all calls with the same changes and a nonzero id.
// The attempts of one call need none, since they name the revision that it has read.
func (g Gateway) ChangeSettingsOnce(ctx context.Context, changes Settings, id RequestID) (Settings, error) {
	c := g.Client
	if len(changes) == 0 {
		return nil, record.Errorf(record.CodeInvalidArgument, "the change names no setting")
	}
	if err := changes.Validate(); err != nil {
		return nil, record.Errorf(record.CodeInvalidArgument, "%v", err)
	}
	_, revision, err := c.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	request := status.Request{Action: status.ActionChangeSettings, Settings: changes, SettingsRevision: revision}
	request.ID = record.RequestID(id).Derive(string(request.Action), changes.String())
	return administer[Settings](ctx, c, request, true)
}

func (c *Client) readSettings(ctx context.Context) (_ Settings, revision uint64, _ error) {
	for {
		cluster, err := c.GetStatus(ctx)
		switch {
		case err != nil || cluster.Settings != nil:
			return cluster.Settings, cluster.SettingsRevision, err
		case cluster.ClusterVersion < int(clusterversion.V5):
			return nil, 0, record.Errorf(record.CodeInvalidArgument, "the cluster is at version %d, "+
				"where each node follows its own flags: run 'qshard finalize-upgrade' first", cluster.ClusterVersion)
		case !sleep(ctx, adminRetryDelay):
			return nil, 0, attachCause(
				record.Errorf(record.CodeUnavailable, "the new cluster has not stored its settings yet"), ctx.Err())
		}
	}
}
