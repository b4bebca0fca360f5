package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

func (s *scenario) restartWithFlags(node *Node, flags settings.Assignments) {
	s.t.Helper()
	node.SettingFlags = flags
	node.Process.Stop()
	s.waitUntil("a clean stop", node.Process.IsEnded)
	node.Restart()
	s.require(s.RequireReady(), "a ready cluster")
}

func (s *scenario) changeSettings(changes settings.Assignments) {
	s.t.Helper()
	revision := s.GetMap().Settings.Revision
	s.requestSettingsChange(changes)
	s.waitUntil("the change", func() bool { return s.GetMap().Settings.Revision > revision })
}

func TestRetentionFlagOfOneNodeDeletesNoHistory(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, 24*time.Hour)
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil && s.consumeChanges(cursor).Failure == nil, "a cursor for the present")
	s.put("key", "value")
	s.RunFor(5 * time.Minute)
	node := s.GetOwner(0).Node
	for _, flags := range []settings.Assignments{{"history-retention": "1m"}, {"history-retention": "24h"}} {
		s.restartWithFlags(node, flags)
		s.RunFor(3 * time.Minute)
		s.require(s.GetOwner(0).Node == node, "the restarted node to own the shard")
	}
	if section := s.consumeChanges(cursor); section.Failure != nil {
		t.Errorf("the cursor failed with %v, although the cluster's retention is 24h", section.Failure)
	}
}

func TestOmittedRetentionFlagDeletesNoHistory(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			initial := NewSettings(3)
			initial.ClusterVersion, initial.Storage.HistoryRetention = version, 1000*time.Hour
			s := startScenario(t, initial)
			s.RunFor(time.Second)
			query := s.newPresentExport()
			s.RunFor(time.Second)
			s.put("initial", "later")
			s.RunFor(2 * time.Minute)
			for _, node := range s.Nodes {
				node.Process.Stop()
			}
			for _, node := range s.Nodes {
				s.waitUntil("a clean stop", node.Process.IsEnded)
			}
			s.RunFor(2 * settings.GetDefaults().HistoryRetention)
			for _, node := range s.Nodes {
				node.SettingFlags = settings.Assignments{}
				node.Restart()
			}
			s.RunFor(2 * time.Minute)
			for _, node := range s.Nodes {
				s.restartWithFlags(node, nil)
			}
			s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
		})
	}
}

func TestOwnerFollowsTheRetentionInTheMap(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, time.Minute)
	s.changeSettings(settings.Assignments{"history-retention": "1h"})
	s.RunFor(time.Second)
	query := s.newPresentExport()
	s.RunFor(time.Second)
	s.put("initial", "later")
	s.RunFor(5 * time.Minute)
	s.requireValue(s.Execute(s.NewQuery(query)), "flushed")

	for _, node := range s.Nodes {
		s.restartWithFlags(node, settings.Assignments{})
	}
	s.changeSettings(settings.Assignments{"history-retention": "1m"})
	s.RunFor(time.Minute)
	s.changeSettings(settings.Assignments{"history-retention": "1h"})
	s.RunFor(time.Second)
	failure := s.Execute(s.NewQuery(query)).Failure
	s.require(failure != nil && failure.Code == record.CodeCursorExpired, "deleted history, but got %v", failure)
}

func TestFinalizationTakesTheSafestFlags(t *testing.T) {
	t.Parallel()
	initial := NewSettings(4)
	initial.ClusterVersion, initial.InSyncRatio = clusterversion.V4, 0
	initial.Storage.HistoryRetention, initial.Storage.ErasureDelay = time.Hour, time.Hour
	s := startScenario(t, initial)
	s.restartWithFlags(s.Nodes[1], settings.Assignments{"erasure-delay": "5m", "commit-policy": "quorum"})
	s.restartWithFlags(s.Nodes[2], settings.Assignments{"history-retention": "0", "declare-dead-after": "1m"})
	s.restartWithFlags(s.Nodes[3], settings.Assignments{"history-retention": "2h"})
	late := s.Nodes[3].Process
	late.Pause()
	s.waitUntil("a node that is down", func() bool { return s.GetMap().GetState(late.Incarnation) == clustermap.Down })
	s.require(!s.GetMap().Settings.IsSet(), "no settings at version 4")

	s.FinalizeUpgrade()
	s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion >= clusterversion.V5 })
	expected := settings.Values{
		HistoryRetention: 72 * time.Hour, ErasureDelay: 5 * time.Minute, CommitPolicy: settings.InSync,
	}
	s.require(s.GetMap().Settings.Values == expected && s.GetMap().IsInSync,
		"%+v, but got %+v", expected, s.GetMap().Settings.Values)
	late.Resume()
	s.RunFor(FailoverDeadline)
	for _, node := range s.Nodes {
		err := s.GetMap().Settings.CheckFlags(node.getSettingFlags())
		s.require(err == nil, "%s to restart with its flags, but got %v", node.ID, err)
	}
}

func TestDelayedSettingsRequestUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, time.Hour)
	delayed := status.Request{
		Action: status.ActionChangeSettings, Settings: settings.Assignments{"history-retention": "0"},
		SettingsRevision: s.GetMap().Settings.Revision,
	}
	controller := s.byIncarnation[s.GetMap().Controller]
	s.changeSettings(settings.Assignments{"history-retention": "2h"})
	s.RunFor(time.Second)
	s.require(s.GetMap().Settings.Revision == delayed.SettingsRevision+1, "one revision for one request")
	failure := s.Wait(s.SendAdmin(controller, delayed)).Failure
	s.require(failure != nil && failure.Code == record.CodeConditionFailed, "a refusal, but got %v", failure)
	s.RunFor(5 * time.Second)
	s.require(s.GetMap().Settings.HistoryRetention == 2*time.Hour, "the later value")
}

func TestFinalizationWithoutTheOnlyRetentionFlagDeletesNoHistory(t *testing.T) {
	t.Parallel()
	initial := NewSettings(4)
	initial.ClusterVersion, initial.Storage.HistoryRetention = clusterversion.V4, 1000*time.Hour
	s := startScenario(t, initial)
	s.RunFor(time.Second)
	query := s.newPresentExport()
	s.RunFor(time.Second)
	s.put("initial", "later")
	s.RunFor(2 * time.Minute)
	s.stopCleanly()
	s.RunFor(2 * settings.GetDefaults().HistoryRetention)
	for _, node := range s.Nodes[1:] {
		node.SettingFlags = settings.Assignments{}
		node.Restart()
	}
	s.RunFor(time.Minute)
	s.FinalizeUpgrade()
	s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion >= clusterversion.V5 })
	s.RunFor(2 * time.Minute)
	s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
}

// A process that stops before it has joined can be the controller, and no member then reports its flags.
func TestScenarioFirstSettingsNeedMemberFlags(t *testing.T) {
	initial := NewSettings(3)
	initial.ClusterVersion = clusterversion.V4
	initial.Storage.ErasureDelay, initial.Storage.HistoryRetention = 5*time.Minute, time.Hour
	runScenario(t, initial, func(s *scenario) {
		for _, node := range s.Nodes {
			node.Process.CrashSilently()
		}
		s.Nodes[0].Restart()
		stopping := s.Nodes[0].Process
		seal := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return strings.HasPrefix(request.Key, getStreamPrefix(stopping))
		})
		s.FinalizeUpgrade()
		s.RunFor(time.Second)
		stopping.Stop()
		s.waitUntil("an update of the map by the stopping process",
			func() bool { return s.GetMap().Controller == stopping.Incarnation })
		s.RunFor(2 * time.Second)
		s.require(s.GetMap().ClusterVersion == clusterversion.V4, "no finalization without a member")
		seal.Remove()
		for _, node := range s.Nodes {
			node.Restart()
		}
		s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion >= clusterversion.V5 })
		stored := s.GetMap().Settings
		s.require(stored.ErasureDelay == initial.Storage.ErasureDelay,
			"the nodes' erasure delay, but got %v", stored.Format())
		s.require(stored.HistoryRetention == time.Hour, "the nodes' retention, but got %v", stored.Format())
		err := stored.CheckFlags(s.Nodes[0].getSettingFlags())
		s.require(err == nil, "a node to restart with its flags, but got %v", err)
	})
}
