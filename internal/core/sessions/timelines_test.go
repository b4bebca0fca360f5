package sessions_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestOnlyClientsOfMinorVersion2GetTimelinesAndOnlyOnce(t *testing.T) {
	table := newTable()
	var released, early, late wiretest.Recorder
	table.Open(&released, 1)
	table.Open(&early, wire.TimelinesMinorVersion)
	for _, client := range []*wiretest.Recorder{&released, &early} {
		expectFrames(t, client, wire.FrameMapVersion, wire.FrameCredit)
	}
	for version := range uint64(2) {
		routes := newRoutes(2+version, 0, 0)
		routes.Timelines = record.Timelines{{FirstEpoch: 5, ID: 7}}
		table.SetRoutes(routes, false)
	}
	table.Open(&late, wire.TimelinesMinorVersion)
	expectFrames(t, &released)
	expectFrames(t, &early, wire.FrameTimelines)
	expectFrames(t, &late, wire.FrameTimelines, wire.FrameMapVersion, wire.FrameCredit)
	if table.HasTimelines(&released) || !table.HasTimelines(&early) {
		t.Error("HasTimelines differs from the minor versions")
	}
}
