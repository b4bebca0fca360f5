package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestScenarioReplicasDeclaredDeadForSilenceGiveNoResult(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"paused": true, "cut off": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDeclarationSettings(), func(s *scenario) {
				replicas := []*Process{s.owner, s.first, s.second}
				s.isolate(replicas...)
				s.matchRequests(Drop, func(request *BucketRequest) bool {
					return slices.Contains(replicas, request.Process)
				})
				for _, p := range replicas {
					if isPaused {
						p.Pause()
					}
				}
				s.waitForEpochStart(2)
				s.put("initial", "replaced")
				for _, p := range replicas {
					p.Resume()
				}
				s.requireNoResult(s.Send(s.owner, s.newGet("initial")), s.Send(s.owner, s.newPut("key", "lost")))
			})
		})
	}
}

// Paused holders look like destroyed ones, so only waiting saves their write. See journal/decisions/one-lease.md.
func TestWriteOfPausedReplicasIsKeptOrReportedAsLost(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]Settings{
		"default": newQuorumScenarioSettings(), "declare-dead-after": newDeclarationSettings(),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, settings, func(s *scenario) {
				replicas := []*Process{s.owner, s.first, s.second}
				flushes := s.matchFlushes(Drop, replicas...)
				s.require(s.Execute(s.newPut("key", "unflushed")).IsOK(), "an acknowledgement")
				s.pauseFor(declarationPeriod, replicas)
				flushes.Remove()
				isKept, isReported := s.Execute(s.newGet("key")).IsOK(), len(s.GetMap().LossReports) > 0
				s.require(isKept == (settings.DeclareDeadAfter == 0) && isReported != isKept,
					"the write or its loss report, but the write is kept: %t, and reported: %t", isKept, isReported)
				if settings.DeclareDeadAfter > 0 {
					knownbug.ExpectFailure(s.t, "paused-replicas-declared-dead", "not_found",
						s.Execute(s.newGet("key")).Failure)
				}
			})
		})
	}
}

func (s *scenario) matchMapReads(action Action, readers ...*Process) *interception {
	return s.matchRequests(action, func(request *BucketRequest) bool {
		return slices.Contains(readers, request.Process) && request.Method == MethodGet && request.Key == clustermap.Key
	})
}

func TestReadsOutlastBucketOutageWithDeclareDeadAfter(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.injectBucketFault(bucketFault{action: Drop}, s.listUpProcesses()...)
		for range 100 {
			s.requireValue(s.Wait(s.Send(s.owner, s.newGet("initial"))), "flushed")
			s.RunFor(declarationPeriod / 100)
		}
	})
}

func TestOwnerThatCannotReadMapKeepsItsLeaseThroughPeers(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.matchMapReads(Drop, s.owner)
		for endAt := s.now + stepTimeout; s.now < endAt && s.Err() == nil; s.RunFor(time.Second) {
			s.requireValue(s.Wait(s.Send(s.owner, s.newGet("initial"))), "flushed")
			s.RequireWritable()
		}
	})
}
