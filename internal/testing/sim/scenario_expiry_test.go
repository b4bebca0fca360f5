package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestScenarioWaitingShardKeepsNoSegment(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		checkpoints := s.matchRequests(Drop, isManifestPut)
		s.put("only in a relocated log", "value")
		s.waitForFlush(s.owner)
		replicas := []*Process{s.owner, s.first, s.second}
		for _, p := range replicas {
			p.CrashSilently()
		}
		checkpoints.Remove()
		s.waitUntil("the expiry of all segments", func() bool {
			return !slices.ContainsFunc(replicas, func(p *Process) bool { return s.countSegments(p) > 0 })
		})
		for _, p := range replicas {
			p.Node.Restart()
		}
		s.requireAcknowledgedValues()
		s.waitUntil("the deletion of the relocated log", func() bool {
			return len(s.ListKeys(getStreamPrefix(s.owner)+"remnants/")) == 0
		})
	})
}

func TestScenarioOwnerReportsErasureOnlyForCurrentMembers(t *testing.T) {
	// From version 5 on, the owner answers for all members.
	settings := newCheckpointSettings()
	settings.ClusterVersion = clusterversion.V4
	runScenario(t, settings, func(s *scenario) {
		s.RunFor(settings.getSettlingTime())
		version := s.GetMap().Version
		isReported := func(mapVersion uint64) bool {
			query := record.Query{Kind: record.QueryErasure, Account: []byte("account"), MapVersion: mapVersion}
			return isErasureReported([]*Call{s.Wait(s.Send(s.owner, s.NewQuery(query)))})
		}
		s.require(isReported(version) && !isReported(version+100), "a report only for a map that the owner has")
		s.spares[0].Node.Restart()
		s.RunFor(FailoverDeadline + settings.getSettlingTime())
		s.require(isReported(s.GetMap().Version) && !isReported(version), "no report for a map with other members")
	})
}

func TestScenarioRestartedProcessReportsNoErasureForItsPredecessor(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		version, p := s.GetMap().Version, s.spares[0].Node.Restart()
		isAnswered := func(mapVersion uint64) bool {
			return s.Wait(s.Send(p, s.NewQuery(record.Query{
				Kind: record.QueryErasure, Account: []byte("account"), MapVersion: mapVersion,
			}))).IsOK()
		}
		s.RunUntil(FailoverDeadline, p.isServing)
		s.require(!isAnswered(version), "no answer before the process has joined")
		s.RunFor(FailoverDeadline)
		s.require(isAnswered(s.GetMap().Version) && !isAnswered(version),
			"an answer only for a map that has the process")
	})
}
