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

func TestFirstSettingsWaitForReportOfMember(t *testing.T) {
	const nonmember = 99
	f := newSwapFixture(t)
	f.current.ClusterVersion, f.current.Settings = clusterversion.V5, settings.Record{}
	report := &nodereport.Report{SettingFlags: settings.Assignments{"erasure-delay": "5m"}}
	u := &update{next: f.current.Clone(), reports: nodereport.Set{{Report: report, Sender: nonmember}}}
	if f.updateSettings(u); u.next.Settings.IsSet() {
		t.Fatalf("the settings %v are recorded without the report of a member", u.next.Settings.Format())
	}
	u.reports[0].Sender = 1
	if f.updateSettings(u); u.next.Settings.ErasureDelay != 5*time.Minute {
		t.Errorf("the settings are %v, expected the member's erasure-delay=5m", u.next.Settings.Format())
	}
}
