package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// In these scenarios the second follower lags, and is the replica that survives.

func (s *scenario) crashPair() {
	s.owner.CrashSilently()
	s.first.CrashSilently()
}

// publishInSyncEpoch is publishEpoch with the witnesses of the first epoch.
func (s *scenario) publishInSyncEpoch(owner, first, second *Process) {
	config := clustermap.Config{
		Replicas: [3]clustermap.Incarnation{owner.Incarnation, first.Incarnation, second.Incarnation}, IsActive: true,
	}
	for index, witness := range s.witnesses {
		config.Witnesses[index] = witness.Incarnation
	}
	s.publishConfig(config)
}

// putHedged commits a write that only the owner, the first follower and the first two witnesses
// hold, and that the pair never flushes.
func (s *scenario) putHedged() {
	s.t.Helper()
	s.matchFlushes(Drop, s.owner, s.first)
	s.matchFrames(Drop, func(frame *Frame) bool {
		return frame.Type == wire.FrameHedge && frame.Epoch == 1 && frame.To == s.witnesses[2]
	})
	s.putOnPair("key")
}

// sendToFirstWitnessOnly leaves an uncommitted write with the owner, the first follower and one witness.
func (s *scenario) sendToFirstWitnessOnly() {
	s.t.Helper()
	lost, hedges := s.dropEntriesTo(s.second), s.matchFramesTo(Drop, wire.FrameHedge, s.witnesses[1:]...)
	stored := s.matchFramesTo(Pass, wire.FrameHedgeReply, s.owner)
	write := s.Send(s.owner, s.newPut("uncommitted", "value"))
	s.RunFor(settleTime)
	s.require(stored.hasMatched() && !write.IsDone, "one witness to store the write, and no commit")
	s.owner.CrashSilently()
	lost.Remove()
	hedges.Remove()
}

// restartAndAwaitDeath lets new processes prove that the given ones are dead.
func (s *scenario) restartAndAwaitDeath(processes ...*Process) {
	s.t.Helper()
	for _, p := range processes {
		p.Node.Restart()
	}
	s.waitUntil("the deaths in the map", func() bool {
		return !slices.ContainsFunc(processes, func(p *Process) bool { return !s.checker.isDead(p) })
	})
}

func (s *scenario) requireNoLoss() {
	s.t.Helper()
	s.requireAcknowledgedValues()
	s.require(len(s.GetMap().LossReports) == 0, "no loss report")
}

func TestScenarioAnyTwoParticipantsFallSilent(t *testing.T) {
	for first := range 6 {
		for second := range first {
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
					s.matchFramesTo(Drop, wire.FrameHedge, s.witnesses[s.Settings.Seed%3])
					lost := s.dropEntriesTo(s.second)
					s.putAt(s.owner, "key", "value")
					participants := append([]*Process{s.owner, s.first, s.second}, s.witnesses...)
					participants[first].CrashSilently()
					participants[second].CrashSilently()
					lost.Remove()
					outage := s.RequireWritable()
					s.require(outage < 5*time.Second, "an outage below 5s, but it was %v", outage)
					s.requireNoLoss()
				})
			})
		}
	}
}

func TestScenarioOneWitnessStandsInForFollower(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.witnesses = s.witnesses[:1]
		s.publishInSyncEpoch(s.owner, s.first, s.second)
		s.waitForEpochStart(2)
		s.RunFor(settleTime)
		s.putOnPair("key")
		s.crashPair()
		s.publishEpoch(s.second, s.spares[0], s.spares[1])
		s.waitForEpochStart(3)
		s.requireValue(s.Wait(s.Send(s.second, s.newGet("key"))), s.acknowledged["key"])
	})
}

func TestScenarioSurvivorWaitsForSecondWitness(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		queries := s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses[:2]...)
		s.crashPair()
		s.requireWaiting()
		s.require(queries.hasMatched(), "queries to the witnesses that hold the write")
		queries.Remove()
		s.requireNoLoss()
		s.require(s.Coverage[PathWitnessRecovery] > 0, "a recovery through witnesses")
	})
}

func TestScenarioDeadPairWaitsForSilentWitnesses(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		s.witnesses[0].Pause()
		s.witnesses[1].Pause()
		s.restartAndAwaitDeath(s.owner, s.first)
		s.requireWaiting()
		s.witnesses[1].Resume()
		s.requireNoLoss()
	})
}

// The write is durable, so the witnesses have dropped it. Only the ends of their fragments show that it exists.
func TestScenarioEmptiedRunKeepsItsEnd(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		revision := s.putOnPair("key")
		emptied := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.Type == wire.FrameHedgeReply && frame.BaseIndex == revision.Index
		})
		s.waitUntil("the final base", func() bool { return emptied.matchCount >= 2 })
		s.RunFor(settleTime / 10)
		s.crashPair()
		s.requireNoLoss()
	})
}

// The survivor must read a flushed entry from the owner's stream, and a later one is only on witnesses.
func TestScenarioWitnessedWriteIsFlushedDuringStreamRead(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.matchFrames(Drop, func(frame *Frame) bool {
			return frame.Type == wire.FrameAppend && frame.From == s.owner && frame.To == s.second
		})
		s.putAt(s.owner, "gap", "value")
		s.waitForFlush(s.owner)
		s.RunFor(settleTime / 2)
		s.matchFlushes(Drop, s.owner, s.first)
		s.putAt(s.owner, "key", "value")
		reads := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Process == s.second && strings.HasPrefix(request.Key, getStreamPrefix(s.owner))
		})
		s.crashPair()
		s.RunFor(logstream.FlushDeadline)
		s.require(reads.hasMatched() && s.getStartedEpoch() <= 1, "a recovery that waits for the owner's stream")
		for _, n := range s.Nodes {
			n.Restart()
		}
		s.requireAcknowledgedValues()
	})
}

// Both followers of epoch 3 hold an inherited entry, which epoch 4 truncates. The fragment of epoch 3 must include it.
func TestScenarioRunSurvivesTruncationOfInheritedEntry(t *testing.T) {
	settings := newInSyncScenarioSettings()
	settings.Limits.TransferBytes = 1000
	runScenario(t, settings, func(s *scenario) {
		s.freezeMap()
		s.matchFlushes(Drop, s.processes...)
		s.matchFrames(Drop, func(frame *Frame) bool {
			switch frame.Type {
			case wire.FrameAppend:
				return frame.Epoch < 5 && len(frame.Fragment.Entries) > 0 &&
					frame.End.Epoch == frame.Epoch && (frame.Epoch != 3 || frame.To != s.spares[0])
			case wire.FrameHedge:
				return frame.Epoch != 3 || frame.To != s.witnesses[0]
			case wire.FrameLogQuery:
				answering := [][]*Process{
					2: {s.second}, 3: {s.second, s.spares[0]}, 4: {s.second, s.witnesses[1], s.witnesses[2]},
					5: s.witnesses[:2],
				}
				return frame.Epoch <= 5 && !slices.Contains(answering[frame.Epoch], frame.To)
			}
			return false
		})
		stored := s.matchFramesTo(Pass, wire.FrameHedgeReply, s.owner)
		inherited := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.From == s.second && frame.IsAccepted && frame.Epoch > 2 && frame.End.Index == 2
		})
		for _, replicas := range [][2]*Process{{s.first, s.spares[0]}, {s.owner, s.spares[0]}, {s.first, s.spares[1]}} {
			// The first write is the inherited entry, and the third makes epoch 3 send its highest base.
			s.RunFor(settleTime / 2)
			s.Send(s.owner, s.newPut("uncommitted", "value"))
			s.RunFor(settleTime / 2)
			s.publishInSyncEpoch(replicas[0], s.second, replicas[1])
		}
		s.RunFor(2 * settleTime)
		s.require(stored.hasMatched() && inherited.matchCount == 2,
			"a fragment of epoch 3, and the survivor to accept the inherited entry and its replacement")
		s.crashPair()
		s.publishInSyncEpoch(s.second, s.spares[1], s.spares[2])
		s.waitForEpochStart(5)
	})
}

// A witness's fragment starts after an entry that died with all three replicas, so it cannot be the log's end.
func TestScenarioRunWithoutFollowerIsIgnored(t *testing.T) {
	for name, isIsolated := range map[string]bool{"in memory": false, "in the bucket": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				s.matchFlushes(Drop, s.owner, s.first, s.second)
				hedges := s.matchFramesTo(Drop, wire.FrameHedge, s.witnesses...)
				s.require(s.Wait(s.Send(s.owner, s.newPut("lost", "value"))).IsOK(), "a commit on three replicas")
				hedges.Remove()
				s.sendToFirstWitnessOnly()
				s.first.CrashSilently()
				s.second.CrashSilently()
				if isIsolated {
					s.publishEpoch(s.spares[0], s.spares[1], s.spares[2])
					s.isolateAndAwaitAnswers(s.witnesses[0])
				}
				s.restartAndAwaitDeath(s.owner, s.first, s.second)
				s.RequireWritable()
				s.require(len(s.GetMap().LossReports) == 1, "a loss report")
			})
		})
	}
}

// Epoch 2 never commits and dies, so the write is only in the witnesses' fragments of epoch 1.
func TestScenarioWitnessKeepsFragmentsOfTwoEpochs(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		frozen := s.freezeMap()
		s.matchFlushes(Drop, s.spares[:2]...)
		s.dropEntriesTo(s.spares[1])
		replies := s.matchFramesTo(Drop, wire.FrameHedgeReply, s.spares[0])
		s.publishInSyncEpoch(s.spares[0], s.spares[1], s.first)
		s.waitUntil("fragments of epoch 2", func() bool { return replies.matchCount >= len(s.witnesses) })
		s.owner.CrashSilently()
		frozen.Remove()
		s.restartAndAwaitDeath(s.spares[0], s.spares[1], s.first)
		s.requireAcknowledgedValues()
	})
}

func TestScenarioWitnessCrashesBetweenAnswerAndFetch(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed": true, "uncommitted": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				frozen := s.freezeMap()
				if isCommitted {
					s.putHedged()
				} else {
					s.matchFlushes(Drop, s.owner, s.first)
					s.sendToFirstWitnessOnly()
				}
				s.crashPair()
				queries := s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses[1])
				fetches := s.matchFramesTo(Drop, wire.FrameFetch, s.witnesses[0])
				s.publishEpoch(s.second, s.spares[0], s.spares[1])
				s.waitUntil("a fetch", fetches.hasMatched)
				s.witnesses[0].CrashSilently()
				s.requireWaiting()
				queries.Remove()
				s.waitForEpochStart(2)
				frozen.Remove()
				s.requireNoLoss()
			})
		})
	}
}

// One follower confirms a read in both slots, in two epochs, while a third epoch has started elsewhere.
func TestScenarioReadSpansEpochsOfOneOwner(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.hideMapFrom(s.owner, s.second)
		s.owner.Pause()
		read := s.Send(s.owner, s.newGet("initial"))
		s.publishInSyncEpoch(s.owner, s.second, s.first)
		s.publishEpoch(s.first, s.spares[0], s.spares[1])
		s.waitForEpochStart(3)
		s.putAt(s.first, "initial", "new")
		confirmed := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.Type == wire.FrameConfirmReply && frame.From == s.second
		})
		s.owner.Resume()
		s.requireNoResult(read, s.Send(s.owner, s.newGet("initial")))
		s.require(confirmed.hasMatched(), "the stale follower to confirm")
	})
}

// The owner and a follower reach each other and the witnesses, but have not learned of the takeover.
func TestScenarioReplacedPairCannotCommitOnWitnesses(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.hideMapFrom(s.owner, s.first)
		s.publishEpoch(s.second, s.spares[0], s.spares[1])
		s.waitForEpochStart(2)
		s.putAt(s.second, "initial", "new")
		hedges := s.matchFramesTo(Pass, wire.FrameHedge, s.witnesses...)
		requests := s.matchFramesTo(Pass, wire.FrameConfirm, s.witnesses...)
		s.requireNoResult(s.Send(s.owner, s.newGet("initial")))
		s.requireNoResult(s.Send(s.owner, s.newPut("key", "stale")))
		s.require(hedges.hasMatched() && requests.hasMatched(), "the stale owner to turn to its witnesses")
	})
}

func TestScenarioLastHolderFlushesAlone(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.put("key", "value")
		s.RunFor(settleTime / 10)
		s.crashPair()
		s.isolate(s.second)
		s.RunFor(logstream.FlushDeadline)
		s.second.CrashSilently()
		s.require(s.countSegments(s.second) == 1 && s.GetMap().GetState(s.owner.Incarnation) == clustermap.Up,
			"a flush with no controller and no peer")
	})
}

// The witnesses end before they store the write, so only the new owner can flush it.
func TestScenarioFetchedWriteIsFlushedWithoutWitnesses(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		sequence := faultSequence{&run{Cluster: s.Cluster}}
		sequence.blockGapRead()
		s.require(s.witnesses[0].IsEnded(), "a fetch from the witnesses")
		s.requireValue(s.Execute(s.NewGet(sequence.getAccount(), "key")), "hedged")
	})
}
