package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// crashReplicasAfterHedge leaves an acknowledged write only on the first two witnesses, directly after the flushed log.
func (s *scenario) crashReplicasAfterHedge() (replicas []*Process) {
	s.t.Helper()
	s.putHedged()
	s.crashPair()
	s.second.CrashSilently()
	return []*Process{s.owner, s.first, s.second}
}

func (s *scenario) requireOneLossReport(expectedIndex uint64) {
	s.t.Helper()
	reports := s.GetMap().LossReports
	s.require(len(reports) == 1 && reports[0].LastPosition.Index == expectedIndex,
		"one loss report after index %d, but there are %+v", expectedIndex, reports)
}

func TestScenarioWriteOnWitnessesSurvivesCrashOfAllReplicas(t *testing.T) {
	awaitStoredWrite := func(s *scenario) {
		s.waitUntil("the write in a stored answer", func() bool {
			return bytes.Contains(s.GetObject(logstream.GetAnswersKey(s.witnesses[0].Incarnation)),
				[]byte(s.acknowledged["key"]))
		})
	}
	for name, failWitnesses := range map[string]func(*scenario) (restarted []*Process){
		"running witnesses": func(s *scenario) []*Process {
			s.matchRequests(Drop, func(request *BucketRequest) bool {
				return request.Key == logstream.GetAnswersKey(request.Process.Incarnation)
			})
			return nil
		},
		"silent witnesses": func(s *scenario) []*Process {
			awaitStoredWrite(s)
			s.witnesses[0].CrashSilently()
			s.witnesses[1].CrashSilently()
			return nil
		},
		"dead witnesses": func(s *scenario) []*Process {
			awaitStoredWrite(s)
			return s.witnesses
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				replicas := s.crashReplicasAfterHedge()
				s.restartAndAwaitDeath(append(replicas, failWitnesses(s)...)...)
				s.requireAcknowledgedValues()
				// The three replicas may have committed more.
				s.requireOneLossReport(2)
			})
		})
	}
}

// The bucket is fast, so the seals take less time than the witnesses' replies.
func TestScenarioRunningWitnessesAnswerAfterTheSeals(t *testing.T) {
	settings := newInSyncScenarioSettings()
	settings.BucketLatency = time.Millisecond
	runScenario(t, settings, func(s *scenario) {
		frozen := s.freezeMap()
		replicas := s.crashReplicasAfterHedge()
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Key == logstream.GetAnswersKey(request.Process.Incarnation)
		})
		queries := s.matchFramesTo(Hold, wire.FrameLogQuery, s.witnesses...)
		frozen.Remove()
		s.restartAndAwaitDeath(replicas...)
		s.RunFor(peer.SilenceTimeout / 2)
		queries.removeAndRelease()
		s.requireAcknowledgedValues()
	})
}

func TestScenarioSilentWitnessesDoNotDelayRecoveryOfDeadReplicas(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replicas := s.crashReplicasAfterHedge()
		for _, p := range s.witnesses[:2] {
			p.CrashSilently()
		}
		delete(s.acknowledged, "key")
		s.restartAndAwaitDeath(replicas...)
		outage := s.RequireWritable()
		s.require(outage < 5*time.Second, "an outage below 5s, but it was %v", outage)
		s.requireOneLossReport(1)
	})
}

// Epoch 2 serves without the write, and leaves no entry. The witnesses answer only the recovery after it.
func TestScenarioReportedLossIsFinal(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		frozen := s.freezeMap()
		replicas := s.crashReplicasAfterHedge()
		delete(s.acknowledged, "key")
		queries := s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses...)
		s.matchFrames(Drop, func(frame *Frame) bool { return frame.Type == wire.FrameHedge })
		flushes := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Key == logstream.GetAnswersKey(request.Process.Incarnation) ||
				isSegmentPut(request) && strings.HasPrefix(request.Key, getStreamPrefix(request.Process))
		})
		frozen.Remove()
		s.restartAndAwaitDeath(replicas...)
		s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
		later := append(s.GetFollowers(0), s.GetOwner(0))
		s.require(!slices.Contains(later, s.witnesses[0]) || !slices.Contains(later, s.witnesses[1]),
			"a witness with the write that is no replica")
		for _, p := range later {
			p.CrashSilently()
		}
		queries.Remove()
		flushes.Remove()
		s.restartAndAwaitDeath(later...)
		s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
	})
}

// The follower's answer goes to an epoch that has ended, so the recovery that completes finds three crashed replicas.
func TestScenarioAnswerOfCrashedFollowerAwaitsNoWitness(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		frozen := s.freezeMap()
		s.putHedged()
		delete(s.acknowledged, "key")
		s.crashPair()
		for _, witness := range s.witnesses[:2] {
			witness.CrashSilently()
		}
		owner := s.witnesses[2]
		answers := s.matchFramesTo(Hold, wire.FrameLogAnswer, owner)
		s.publishEpoch(owner, s.second, s.spares[0])
		s.waitUntil("the follower's answer", answers.hasMatched)
		s.second.Pause()
		s.publishEpoch(owner, s.spares[0], s.spares[1])
		s.RunFor(settleTime)
		answers.removeAndRelease()
		s.RunFor(settleTime)
		s.require(len(owner.history.shards[0].answers[s.second.Incarnation]) > 0, "the delivery of the answer")
		s.second.CrashSilently()
		frozen.Remove()
		s.restartAndAwaitDeath(s.owner, s.first, s.second)
		s.RequireWritable()
		s.require(s.GetOwner(0) == owner, "a recovery by %v", owner)
		s.requireOneLossReport(1)
	})
}

// A witness crashes just before the pair, and is marked down first. Only the larger cluster can replace it.
func TestSilentPairAfterCrashOfWitnessDoesNotBlockShard(t *testing.T) {
	for _, nodeCount := range []int{6, 9} {
		c := startCluster(t, NewSettings(nodeCount))
		owner, follower := c.GetOwner(0), c.GetFollowers(0)[0]
		c.GetWitnesses(0)[0].Crash()
		owner.CrashSilently()
		follower.CrashSilently()
		c.RequireWritable()
	}
}
