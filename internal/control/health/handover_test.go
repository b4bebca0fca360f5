package health

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func newStandbyView(report nodereport.Standby) *View {
	v := newView()
	v.Map.ClusterID, v.Map.Source.ClusterID, v.Reports[0].Standby = "standby", "source", &report
	return v
}

func TestHandoverIsCheckedBeforeAnythingStops(t *testing.T) {
	healthy, outage := &status.StopCheck{ClusterID: "source"}, &status.StopCheck{ClusterID: "source"}
	outage.IsBucketUnconfirmed = true
	// refusals are those of a switchover, a forced one and a promotion.
	for name, c := range map[string]struct {
		standby  nodereport.Standby
		source   *status.StopCheck
		refusals [3]string
	}{
		"healthy":   {source: healthy, refusals: [3]string{"", "", "is serving"}},
		"no source": {refusals: [3]string{"no route", "no route", ""}},
		"no bucket": {nodereport.Standby{Lag: time.Hour}, outage, [3]string{"see --force", "", ""}},
		"backlog":   {nodereport.Standby{BacklogAge: time.Hour}, outage, [3]string{"behind", "behind", ""}},
		"behind":    {nodereport.Standby{Lag: time.Minute}, healthy, [3]string{"behind", "behind", "is serving"}},
		"copying":   {nodereport.Standby{IncompleteCount: 1}, nil, [3]string{"copy", "copy", "copy"}},
		"stopped":   {nodereport.Standby{StoppedCount: 1}, outage, [3]string{"cannot follow", "cannot follow", ""}},
		"wrong":     {source: &status.StopCheck{ClusterID: "x"}, refusals: [3]string{"lead to", "lead to", ""}},
		"own stop":  {source: &status.StopCheck{ClusterID: "source", StoppedFor: "standby"}},
		"other stop": {
			source:   &status.StopCheck{ClusterID: "source", StoppedFor: "x"},
			refusals: [3]string{"another", "another", "another"},
		},
		"dead owner": {
			source:   &status.StopCheck{ClusterID: "source", UnavailableShards: "shard 7"},
			refusals: [3]string{"shard 7", "shard 7", ""},
		},
	} {
		for index, expected := range c.refusals {
			handover := record.HandoverSwitchover + record.Handover(index)
			actual := newStandbyView(c.standby).CheckHandover(handover, c.source, errors.New("no route"))
			if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
				t.Errorf("%s: handover %d is refused with %q, expected %q", name, handover, actual, expected)
			}
		}
	}
}

func TestStatusNamesTheShardsThatBlockAPromotion(t *testing.T) {
	v := newStandbyView(nodereport.Standby{})
	v.Map.Source.Handover = record.HandoverSwitchover
	config := v.Map.Shards[0].Current()
	for epoch, expected := range map[record.Epoch]string{
		config.Epoch: "shard 0 (it is catching up)", config.Epoch - 1: "shard 0 (its owner has not reported)",
	} {
		v.Reports.Find(config.Owner()).Standby = &nodereport.Standby{
			Handovers: []nodereport.Handover{{Epoch: epoch, Blocker: "it is catching up"}},
		}
		if problems := v.GetCluster().Problems; !slices.ContainsFunc(problems, func(problem status.Problem) bool {
			return problem.Kind == status.KindHandoverUnfinished && strings.Contains(problem.Summary, expected)
		}) {
			t.Errorf("the problems are %+v, expected one with %q", problems, expected)
		}
	}
}
