package controller

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/settings"
)

func TestRestoreWithoutSettingsTakesNoDefaultRetention(t *testing.T) {
	for _, test := range []struct {
		isRestored bool
		flags      settings.Assignments
		expected   time.Duration
	}{
		{false, nil, settings.GetDefaults().HistoryRetention},
		{true, nil, settings.UnknownRetention},
		{true, settings.Assignments{"history-retention": "1h"}, time.Hour},
	} {
		f := newSwapFixture(t)
		f.current.ClusterVersion, f.current.IsRestored = clusterversion.V5, test.isRestored
		f.current.Settings = settings.Record{}
		report := &nodereport.Report{SettingFlags: test.flags}
		u := &update{next: f.current.Clone(), reports: nodereport.Set{{Report: report, Sender: 1}}}
		if f.updateSettings(u); u.next.Settings.HistoryRetention != test.expected {
			t.Errorf("%+v gives the retention %v", test, u.next.Settings.HistoryRetention)
		}
	}
}
