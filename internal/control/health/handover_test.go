package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func newStandbyView(report nodereport.Standby) *View {
	v := newView()
	report.ShardCount = len(v.Map.Shards)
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
		"unknown lag": {nodereport.Standby{UnsyncedCount: 1}, outage, [3]string{"the lag of", "the lag of", ""}},
		"recent copy": {nodereport.Standby{RestartDelay: time.Minute}, healthy, [3]string{"", "", "is serving"}},
		"group":       {nodereport.Standby{HasEarlierGroup: true}, healthy, [3]string{"", "", "is serving"}},
		"group and recent copy": {
			nodereport.Standby{HasEarlierGroup: true, RestartDelay: time.Minute}, healthy,
			[3]string{"consumer groups", "", "is serving"},
		},
		"moving shard": {
			source:   &status.StopCheck{ClusterID: "source", UnavailableShards: "shard 7", IsRecovering: true},
			refusals: [3]string{"shard 7", "shard 7", "is serving"},
		},
		"behind a dead owner": {
			nodereport.Standby{Lag: time.Minute}, &status.StopCheck{ClusterID: "source", UnavailableShards: "shard 7"},
			[3]string{"shard 7", "shard 7", ""},
		},
		"dead owner": {
			source:   &status.StopCheck{ClusterID: "source", UnavailableShards: "shard 7"},
			refusals: [3]string{"shard 7", "shard 7", ""},
		},
	} {
		for index, expected := range c.refusals {
			handover := record.HandoverSwitchover + record.Handover(index)
			attempt := HandoverAttempt{Handover: handover, Source: c.source}
			if c.source == nil {
				attempt.SourceFailure = record.Errorf(record.CodeUnavailable, "no route")
			}
			actual := newStandbyView(c.standby).CheckHandover(attempt)
			if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
				t.Errorf("%s: handover %d is refused with %q, expected %q", name, handover, actual, expected)
			}
		}
	}
}

func TestSwitchoverWaitsForTheReportsOfANewController(t *testing.T) {
	source := newView()
	source.silence(clustermap.Up, 1)
	attempt := HandoverAttempt{Handover: record.HandoverSwitchover, Source: new(source.CheckStop())}
	if !newStandbyView(nodereport.Standby{}).IsAwaitingEvidence(attempt) {
		t.Errorf("the source's answer %+v is final, although it only lacks an owner's report", attempt.Source)
	}
}

func TestPromotionIsRefusedIfAStartingNodeWouldMissTheStop(t *testing.T) {
	const starting = "its node at n1 is starting"
	for source, isRefused := range map[status.StopCheck]bool{
		{StartingNode: starting}:                        true,
		{StartingNode: starting, StoppedFor: "standby"}: false,
		{IsBucketUnconfirmed: true}:                     false,
	} {
		source.ClusterID = "source"
		refusal := newStandbyView(nodereport.Standby{}).CheckHandover(
			HandoverAttempt{Handover: record.HandoverPromotion, IsForced: true, Source: &source})
		if strings.Contains(refusal, starting) != isRefused || (refusal != "") != isRefused {
			t.Errorf("%+v: the refusal is %q", source, refusal)
		}
	}
}

func TestOnlySilenceShowsThatASourceHasEnded(t *testing.T) {
	// refusals are those of a promotion without and with force.
	for code, refusals := range map[record.Code][2]string{
		record.CodeUnavailable: {}, record.CodeCursorExpired: {},
		record.CodeConditionFailed:  {"cannot take the stop", "cannot take the stop"},
		record.CodeDataCorrupt:      {"cannot ask", ""},
		record.CodeInvalidArgument:  {"cannot ask", "cannot ask"},
		record.CodeUnauthenticated:  {"the source runs", "the source runs"},
		record.CodePermissionDenied: {"the source runs", "the source runs"},
	} {
		for index, expected := range refusals {
			actual := newStandbyView(nodereport.Standby{}).CheckHandover(HandoverAttempt{
				Handover: record.HandoverPromotion, IsForced: index == 1, SourceFailure: record.Errorf(code, "failure"),
			})
			if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
				t.Errorf("%v: promotion %d is refused with %q, expected %q", code, index, actual, expected)
			}
		}
	}
}

// Shard 0 belongs to process 1, and shard 1 to process 2.
func TestHandoverNeedsAReportOnEveryShard(t *testing.T) {
	reports := []*nodereport.Standby{nil, {}, {ShardCount: 1}, {ShardCount: 2}}
	for _, first := range reports {
		for _, second := range reports {
			v := newStandbyView(nodereport.Standby{})
			v.Map.Shards = append(v.Map.Shards, clustermap.Shard{DurableEpoch: 1, Configs: []clustermap.Config{
				{Epoch: 1, Replicas: processes{2, 3, 1}, Witnesses: processes{4, 5, 6}, IsActive: true},
			}})
			// Process 3 still counts a shard that it has lost.
			v.Reports[0].Standby, v.Reports[1].Standby, v.Reports[2].Standby = first, second, reports[2]
			isKnown := first != nil && first.ShardCount > 0 && second != nil && second.ShardCount > 0
			if standby := v.GetCluster().Standby; (standby.State == status.StandbyFollowing) != isKnown {
				t.Errorf("with the reports %+v and %+v the standby is %+v", first, second, standby)
			}
			source := &status.StopCheck{ClusterID: "source", StoppedFor: "standby"}
			for handover := record.HandoverSwitchover; handover <= record.HandoverPromotion; handover++ {
				attempt := HandoverAttempt{Handover: handover, Source: source}
				refusal := v.CheckHandover(attempt)
				if (refusal == "") != isKnown || v.IsAwaitingEvidence(attempt) == isKnown {
					t.Errorf("with the reports %+v and %+v handover %d gets %q", first, second, handover, refusal)
				}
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

func TestHandoverIsCriticalOnlyOnceItIsBlocked(t *testing.T) {
	for isBlocked, expected := range map[bool]status.Severity{
		false: status.SeverityWarning, true: status.SeverityCritical,
	} {
		source, standby := newView(), newStandbyView(nodereport.Standby{HandoverAge: time.Second})
		source.Reports[0].StopFor, standby.Map.Source.Handover = "standby", record.HandoverSwitchover
		if isBlocked {
			source.IsBucketReachable, standby.Reports[0].Standby.HandoverAge = false, time.Minute
		}
		for _, v := range []*View{source, standby} {
			if problems := v.GetCluster().Problems; !slices.ContainsFunc(problems, func(problem status.Problem) bool {
				return problem.Kind == status.KindHandoverUnfinished && problem.Severity == expected
			}) {
				t.Errorf("the problems are %+v, expected an unfinished handover that is %s", problems, expected)
			}
		}
	}
}
