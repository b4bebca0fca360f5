package core

import (
	"github.com/wuhollow/qshard/internal/core/operator"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

// applySettings passes the settings that are in force under the current map to every component.
func (c *Core) applySettings() {
	previous, flags := c.settings, c.config.SettingFlags
	c.settings = c.current.Settings.Resolve(flags)
	values := c.settings.Values
	if values == previous.Values && c.settings.Revision == previous.Revision {
		return
	}
	c.config.Logger.Info("adopted the settings", "settings", values.Format().String(), "revision", c.settings.Revision)
	if values.Apply(flags) != values {
		c.config.Logger.Warn("the cluster's settings override this node's flags; "+
			"remove the flags, and use 'qshard settings' for changes", "flags", flags.String())
	}
	checkpointAge, trimInterval := c.config.GetLogTiming(values.ErasureDelay)
	c.engine.Reconfigure(values, checkpointAge)
	c.engine.SetRetentionUnconfirmed(!c.settings.IsSet() && flags[settings.HistoryRetentionName] == "")
	c.stream.SetTrimInterval(trimInterval)
	c.controller.Reconfigure(values, trimInterval)
}

// getReportedFlags returns nodereport.Report.SettingFlags.
func (c *Core) getReportedFlags() settings.Assignments {
	if stored := c.current.Settings; stored.IsSet() && stored.CheckFlags(c.config.SettingFlags) == nil {
		return nil
	}
	return c.config.SettingFlags
}

// changeSettings succeeds once a map after the request's revision has its values, and the client repeats it until
// then. Even a request that alters nothing needs such a map, because this node's may be outdated.
func (c *Core) changeSettings(request *status.Request) *record.Error {
	if err := request.Settings.Validate(); err != nil {
		return record.Errorf(record.CodeInvalidArgument, "%v", err)
	}
	if _, hasGap := request.Settings[settings.HistoryGapName]; hasGap && c.current.ClusterVersion < clusterversion.V6 {
		return record.Errorf(record.CodeInvalidArgument,
			"%s needs cluster version 6: run 'qshard finalize-upgrade' first", settings.HistoryGapName)
	}
	hasID := request.ID != record.RequestID{}
	if isNew, failure := operator.CheckRequest(c.current.Map, request.ID); hasID && !isNew {
		return failure
	}
	switch stored := c.current.Settings; {
	case stored.Revision > request.SettingsRevision && !hasID && stored.Apply(request.Settings) == stored.Values:
		return nil
	case stored.Revision > request.SettingsRevision:
		return record.Errorf(record.CodeConditionFailed, "another request has changed the settings meanwhile, to %v",
			stored.Format())
	case !stored.IsSet() || stored.Revision < request.SettingsRevision || !c.controller.IsActing():
		return record.Errorf(record.CodeUnavailable, "only the controller can change revision %d of the settings",
			request.SettingsRevision)
	}
	c.controller.RequestSettingsChange(request.ID, request.Settings, request.SettingsRevision)
	return record.Errorf(record.CodeOutcomeUnknown, "the cluster map does not have the new settings yet")
}

// extendHistoryGap takes no end in the future, since its caller need not be an admin.
func (c *Core) extendHistoryGap(request *status.Request) *record.Error {
	origin, stored, nowUs := &c.current.Origin, c.current.Settings, c.peers.GetClusterTimeMs()*1000
	if origin.ClusterID == "" {
		return record.Errorf(record.CodeInvalidArgument, "only a restored cluster has a gap in its history")
	}
	backupUs := origin.BackupTimeMs * 1000
	if !request.IsGapStartExact {
		// The backup has the writes that were flushed when it began.
		backupUs -= change.MaxUnflushedAge.Microseconds()
	}
	startUs := min(request.GapStartUs, backupUs, nowUs)
	gap := stored.HistoryGap.Extend(settings.HistoryGap{
		StartUs: max(startUs, 0), EndUs: min(request.Through.UnixMicro(), nowUs),
	})
	if gap == stored.HistoryGap {
		return nil
	}
	// The owners of other shards may have a slightly later time.
	gap.EndUs = max(gap.EndUs, nowUs+record.MaxTimeLead.Microseconds())
	return c.changeSettings(&status.Request{
		Settings: settings.Assignments{settings.HistoryGapName: gap.String()}, SettingsRevision: stored.Revision,
	})
}
