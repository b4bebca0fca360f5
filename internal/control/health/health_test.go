package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
)

type processes = [3]clustermap.Incarnation

func newIdentity(process clustermap.Incarnation, id, address string) clustermap.Identity {
	return clustermap.Identity{Incarnation: process, ID: id, Rack: id, Feed: id, Address: address, Endpoint: address}
}

// newView returns the view of the controller n6 in a healthy cluster, whose one shard n1 owns.
func newView() *View {
	m := &clustermap.Map{Controller: 6, IsInSync: true, Shards: []clustermap.Shard{{
		DurableEpoch: 1, Configs: []clustermap.Config{
			{Epoch: 1, Replicas: processes{1, 2, 3}, Witnesses: processes{4, 5, 6}, IsActive: true},
		},
	}}}
	v := &View{Map: m, Collector: 6, IsBucketReachable: true}
	for process := clustermap.Incarnation(1); process <= 6; process++ {
		v.Self = newIdentity(process, fmt.Sprint("n", int(process)), fmt.Sprint("host:", int(process)))
		m.Members = append(m.Members, clustermap.Member{Identity: v.Self})
		v.Reports = append(v.Reports, nodereport.Received{Report: new(nodereport.Report), Sender: process})
	}
	m.IndexMembers()
	return v
}

func (v *View) silence(state clustermap.MemberState, silent ...clustermap.Incarnation) {
	for _, process := range silent {
		v.Map.FindMember(process).State = state
	}
	v.Reports = slices.DeleteFunc(v.Reports, func(report nodereport.Received) bool {
		return slices.Contains(silent, report.Sender)
	})
}

func (v *View) addFailure(failure status.Failure) {
	SetFailures(&v.Reports[0].Health, []status.Failure{failure})
}

// beginEpoch adds a configuration whose owner serves, but which is not durable yet.
func (v *View) beginEpoch(replicas, witnesses processes) {
	v.Map.Shards[0].Configs = append(v.Map.Shards[0].Configs,
		clustermap.Config{Epoch: 2, Replicas: replicas, Witnesses: witnesses, IsActive: true})
	v.Reports.Find(replicas[0]).Shards = []nodereport.Shard{{Epoch: 2}}
}

func TestProblemsAndReadiness(t *testing.T) {
	for name, scenario := range map[string]struct {
		change  func(*View)
		isReady bool
		// kinds are all problems in order, and text is part of the first one.
		kinds, text string
	}{
		"healthy":      {func(*View) {}, true, "", ""},
		"planned move": {func(v *View) { v.beginEpoch(processes{2, 3, 4}, processes{1, 5, 6}) }, true, "", ""},
		"three nodes": {func(v *View) {
			v.Map.Members = v.Map.Members[:3]
			v.Reports = v.Reports[:3]
			v.Map.Shards[0].Configs[0].Witnesses = processes{}
			v.Map.Controller, v.Collector, v.Self = 1, 1, v.Map.Members[0].Identity
			v.Map.IndexMembers()
		}, true, "", ""},
		"silent owner": {
			func(v *View) { v.silence(clustermap.Up, 1) }, false, "node_silent shards_under_replicated",
			"state of 1 shard, are unknown",
		},
		"no collector": {
			func(v *View) { v.Self, v.Reports = v.Map.Members[4].Identity, v.Reports[4:5] }, false, "no_controller",
			"view of n5 alone",
		},
		"no takeover": {func(v *View) { v.Map.Controller = 5 }, false, "no_controller", "no shard can fail over"},
		"paused replicas": {
			func(v *View) { v.silence(clustermap.Down, 1, 2, 3) },
			false, "shards_waiting node_down shards_under_replicated",
			"n3 at host:3 (1 shard). If a process is paused or cut off, resume",
		},
		"replicas restarted on each other's addresses": {func(v *View) {
			v.silence(clustermap.Down, 1, 2, 3)
			for index := range 3 {
				joiner := newIdentity(clustermap.Incarnation(7+index),
					v.Map.Members[index].ID, v.Map.Members[(index+1)%3].Address)
				v.Reports = append(v.Reports, nodereport.Received{
					Report: &nodereport.Report{Join: &joiner}, Sender: joiner.Incarnation,
				})
			}
		}, false, "declaration_needed shards_waiting node_down shards_under_replicated",
			"only a declaration of death can help"},
		"silent majority that no shard needs": {func(v *View) {
			v.Map.ClusterVersion, v.Map.IsInSync = clusterversion.V5, false
			v.Map.Shards[0].Configs[0].Witnesses = processes{}
			v.Map.EarlierQuorums = []clustermap.Quorum{{Voters: []clustermap.Incarnation{4, 5}, Majority: 2}}
			v.silence(clustermap.Down, 4, 5)
		}, true, "node_down node_down", "`qshard declare-dead --force NODE`"},
		"unflushed failover": {func(v *View) {
			v.Map.IsInSync = false
			v.silence(clustermap.Dead, 1)
			v.beginEpoch(processes{2, 3, 4}, processes{})
		}, false, "node_stopped shards_exposed", "n1"},
		"no nodes for witnesses": {func(v *View) {
			v.silence(clustermap.Dead, 3, 4, 5)
			v.Map.Shards[0].Configs[0].Replicas[2], v.Map.Shards[0].Configs[0].Witnesses = 6, processes{}
		}, true, "node_stopped shards_exposed", "n3, n4, n5"},
		"drained nodes and too few others": {func(v *View) {
			v.Map.IsInSync = false
			v.Map.Shards[0].Configs[0].Replicas, v.Map.Shards[0].Configs[0].Witnesses = processes{1, 6}, processes{}
			for index := 1; index < 5; index++ {
				v.Map.Members[index].IsDraining, v.Map.Members[index].IsDecommissioned = true, true
			}
		}, false, "shards_under_replicated", "`qshard undrain NODE`"},
		"evicted node without the bucket": {func(v *View) {
			v.Map.IsInSync, v.Map.Shards[0].Configs[0].Witnesses = false, processes{}
			v.Map.Members[3].State, v.Reports[3].IsFlushOverdue = clustermap.Down, true
			SetFailures(&v.Reports[3].Health,
				[]status.Failure{{Job: status.JobFlush, Method: "PUT", Message: "denied"}})
		}, true, "node_down", "denied"},
		"broken link": {
			func(v *View) { v.Reports[2].Suspected = []clustermap.Incarnation{2} }, false, "links_broken", "n2 and n3",
		},
		"stopping node":      {func(v *View) { v.Reports[1].IsStopping = true }, false, "shards_moving", "off n2"},
		"unconfirmed bucket": {func(v *View) { v.IsBucketReachable = false }, false, "bucket_slow", "unknown"},
		"2 s PUTs": {
			func(v *View) { v.Reports[0].PutLatency = 2 * time.Second }, true, "bucket_slow", "2.0 s on n1",
		},
		"6 s PUTs": {
			func(v *View) { v.Reports[0].PutLatency, v.Reports[0].IsFlushTooSlow = 6*time.Second, true }, false,
			"bucket_slow writes_refused", "6.0 s",
		},
		"missing table": {
			func(v *View) { v.addFailure(status.Failure{Job: status.JobCompaction, Object: "shards/0/tables/1-2"}) },
			false, "data_corrupt", "shards/0/tables/1-2",
		},
		"failing checkpoint": {
			func(v *View) { v.addFailure(status.Failure{Job: status.JobCheckpoint, Message: "cause"}) }, false,
			"job_failing", "cause",
		},
		"overdue erasure": {
			func(v *View) { v.addFailure(status.Failure{Job: status.JobErasure, Message: "shard 7"}) }, true,
			"erasure_overdue", "shard 7",
		},
		"few cold reads": {func(v *View) { v.addColdReads(10, 1<<30) }, true, "", ""},
		"small disk":     {func(v *View) { v.addColdReads(11, 1<<30) }, true, "reads_cold", "local with 3.0 GiB"},
		"filling disk":   {func(v *View) { v.addColdReads(900, 4<<30) }, true, "reads_cold", "still filling"},
		"denied delete": {
			func(v *View) { v.addFailure(status.Failure{Job: status.JobCollection, Method: "DELETE"}) }, true,
			"bucket_errors", "DELETE",
		},
		"rare failed calls": {
			func(v *View) { v.Reports[0].Recent.WriteCount, v.Reports[1].Recent.FailedWriteCount = 99, 1 }, true, "",
			"",
		},
		"failed calls": {
			func(v *View) { v.Reports[0].Recent.WriteCount, v.Reports[1].Recent.FailedWriteCount = 98, 2 }, true,
			"requests_failing", "2 of 100 writes",
		},
		"acknowledged loss": {
			func(v *View) { v.Map.LossReports = []clustermap.LossReport{{IsAcknowledged: true}} }, true, "", "",
		},
		"loss and a live problem": {func(v *View) {
			v.Map.LossReports, v.Reports[0].Recent.BufferFullCount = []clustermap.LossReport{{}}, 1
		}, true, "writes_refused loss_reported", "buffer_full on n1"},
	} {
		v := newView()
		scenario.change(v)
		cluster, first := v.GetCluster(), status.Problem{Severity: status.SeverityOK}
		var kinds []string
		for _, problem := range cluster.Problems {
			kinds, first = append(kinds, string(problem.Kind)), cluster.Problems[0]
		}
		if cluster.Ready != scenario.isReady || strings.Join(kinds, " ") != scenario.kinds ||
			cluster.Health != first.Severity ||
			!strings.Contains(first.Summary+" "+first.Action, scenario.text) {
			t.Errorf("%s: ready is %v with the problems %+v; expected %v with %q and %q",
				name, cluster.Ready, cluster.Problems, scenario.isReady, scenario.kinds, scenario.text)
		}
	}
}

func TestReportKeepsTheMostImportantFailuresAndEveryReadOnlyShard(t *testing.T) {
	failures := make([]status.Failure, 1000)
	for shard := range failures {
		failures[shard] = status.Failure{Shard: shard, RefusesWrites: true, Message: strings.Repeat("é", 1000)}
	}
	failures[998].Object, failures[999].Shard = "key", status.NoShard
	var report nodereport.Health
	SetFailures(&report, failures)
	kept := report.Failures
	if len(kept) != maxReportedFailureCount || kept[0].Shard != status.NoShard ||
		kept[1].Object != "key" || len(kept[2].Message) > 500 {
		t.Errorf("the report has %d failures, the first %+v", len(kept), kept[:3])
	}
	if report.FailureCount != 1000 || len(report.ReadOnlyShards) != 999 {
		t.Errorf("the report counts %d failures and %d read-only shards",
			report.FailureCount, len(report.ReadOnlyShards))
	}
}

func TestCallWindowForgetsOldCalls(t *testing.T) {
	var window CallWindow
	window.GetRecent(nodereport.Calls{FailedWriteCount: 10}, time.Minute)
	for elapsed := 500 * time.Millisecond; elapsed < 2*callWindow; elapsed += time.Second {
		recent := window.GetRecent(nodereport.Calls{FailedWriteCount: 13}, time.Minute+elapsed)
		if expected := map[bool]uint64{true: 3}[elapsed < callWindow]; recent.FailedWriteCount != expected {
			t.Errorf("after %v the window has %d failures, expected %d", elapsed, recent.FailedWriteCount, expected)
		}
	}
}

func (v *View) addColdReads(coldCount uint64, limitBytes int64) {
	v.Reports[0].Recent.ColdReadCount, v.Reports[0].Recent.ReadAttemptCount = coldCount, 1000
	v.Reports[0].Stats.ReadFigures = status.ReadStats{CacheLimitBytes: limitBytes, CacheNeededBytes: 3 << 30}
}
