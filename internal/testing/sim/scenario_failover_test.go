package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// putOnPair commits a write that only the owner and the first follower hold, in memory.
func (s *scenario) putOnPair(key string) record.Position {
	s.t.Helper()
	missed := s.matchFrames(Drop, func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && frame.From == s.owner && frame.To == s.second
	})
	revision := s.putAt(s.owner, key, "on two replicas")
	s.require(missed.hasMatched(), "the second follower to miss the write")
	return revision
}

// replaceActiveOwner starts an epoch on the followers that the owner never learns of.
func (s *scenario) replaceActiveOwner() {
	s.t.Helper()
	s.freezeMap()
	s.hideMapFrom(s.owner)
	s.publishEpoch(s.first, s.second, s.spares[0])
	s.waitForEpochStart(2)
}

// https://github.com/nats-io/nats-server/pull/7038
func TestScenarioEmptyAndLaggingReplicasCannotTakeOver(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.matchFlushes(Drop, s.owner, s.first)
		s.putOnPair("key")
		s.first.Node.Restart()
		s.isolate(s.owner)
		// The witnesses hold the write too. Their successors are as empty as the follower's.
		for _, witness := range s.witnesses {
			witness.Node.Restart()
		}
		s.requireWaiting()
		s.require(s.checker.isDead(s.first) && s.GetMap().GetState(s.owner.Incarnation) == clustermap.Down,
			"a dead follower and a silent owner in the map")
	})
}

// https://github.com/apache/bookkeeper/blob/master/site3/website/src/pages/bps/BP-46-run-without-journal.md
func TestScenarioRestartedFollowerDoesNotAcknowledgeStaleOwner(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.replaceActiveOwner()
		restarted := s.second.Node.Restart()
		s.waitUntil("the restart", restarted.isServing)
		s.RunFor(settleTime)
		appends := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.From == s.owner && len(frame.Fragment.Entries) > 0
		})
		s.requireNoResult(s.Send(s.owner, s.newPut("key", "stale")), s.Send(s.owner, s.newGet("initial")))
		s.require(appends.hasMatched(), "the stale owner to replicate its write")
	})
}

// https://github.com/apache/bookkeeper/issues/2614
func TestScenarioUnfencedFollowerDoesNotAnswerRecovery(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		hidden := s.hideMapFrom(s.owner, s.second)
		queries := s.matchFramesTo(Pass, wire.FrameLogQuery, s.second)
		s.publishEpoch(s.first, s.spares[0], s.spares[1])
		s.RunFor(3 * settleTime)
		s.require(hidden.hasMatched() && queries.hasMatched(), "a query to the follower that lacks the map")
		s.putAt(s.owner, "key", "committed in the old epoch")
		s.require(s.getStartedEpoch() < 2, "the recovery to wait")
		hidden.Remove()
		s.waitForEpochStart(2)
	})
}

// One event loop checks the epoch and inserts, so the closest that a fence can get is while the
// append is in flight.
//
// https://github.com/apache/bookkeeper/pull/4701
func TestScenarioAppendArrivesAfterFollowersAreFenced(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.freezeMap()
		s.hideMapFrom(s.owner)
		appends := s.matchFramesTo(Hold, wire.FrameAppend, s.first, s.second)
		write := s.Send(s.owner, s.newPut("key", "late"))
		s.waitUntil("both appends in flight", func() bool { return appends.CountHeld() == 2 })
		s.publishEpoch(s.spares[0], s.spares[1], s.spares[2])
		s.waitForEpochStart(2)
		appends.removeAndRelease()
		s.requireNoResult(write)
		s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
	})
}

// https://issues.apache.org/jira/browse/KAFKA-14139
func TestScenarioReplicaRestartsBeforeMapAddsIt(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		var added *Process
		// The restarted process would otherwise apply the update itself.
		s.matchRequests(Drop, isProposalPut)
		update := s.matchRequests(Hold, func(request *BucketRequest) bool {
			if next, err := clustermap.Decode(request.Data); added == nil && isMapPut(request) && err == nil {
				for _, p := range s.findProcesses(next.Shards[0].Current().Replicas[:]) {
					if !s.GetConfig(0).HasReplica(p.Incarnation) {
						added = p
						return true
					}
				}
			}
			return false
		})
		s.second.CrashSilently()
		s.waitUntil("an update that adds a replica", update.hasMatched)
		frozen := s.freezeMap()
		s.waitUntil("the restart", added.Node.Restart().isServing)
		update.removeAndRelease()
		s.waitForEpochStart(2)
		s.require(s.GetConfig(0).HasReplica(added.Incarnation), "the map to name the ended process %v", added)
		s.put("key", "value")
		s.owner.CrashSilently()
		frozen.Remove()
		// Nobody can tell what the silent owner committed with the ended process.
		s.requireNoResult(s.Execute(s.newGet("key")))
		s.require(s.checker.isDead(added) && s.getStartedEpoch() == 2,
			"the new process not to answer for its predecessor")
	})
}

// https://github.com/etcd-io/etcd/issues/20418
func TestScenarioOwnerIsPausedDuringRead(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.put("key", "old")
		s.RunFor(logstream.FlushDeadline)
		confirmations := s.matchFramesTo(Hold, wire.FrameConfirmReply, s.owner)
		earlier := s.Send(s.owner, s.newGet("key"))
		s.waitUntil("both confirmations in flight", func() bool { return confirmations.CountHeld() == 2 })
		s.owner.Pause()
		s.replaceActiveOwner()
		s.putAt(s.first, "key", "new")
		s.owner.Resume()
		later := s.Send(s.owner, s.newGet("key"))
		s.RunFor(settleTime)
		confirmations.removeAndRelease()
		s.requireValue(s.Wait(earlier), "old")
		s.requireNoResult(later)
	})
}

// https://github.com/etcd-io/etcd/issues/7331
func TestScenarioReadWaitsForInheritedEntriesToCommit(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.put("key", "old")
		s.putOnPair("key")
		s.owner.CrashSilently()
		lost := s.dropEntriesTo(s.second, s.spares[0])
		s.replaceActiveOwner()
		confirmations := s.matchFramesTo(Pass, wire.FrameConfirmReply, s.first)
		read := s.Send(s.first, s.newGet("key"))
		s.RunFor(settleTime)
		s.require(confirmations.hasMatched() && !read.IsDone,
			"the read to be confirmed, and still to wait for the start entry")
		lost.Remove()
		s.requireValue(s.Wait(read), s.acknowledged["key"])
	})
}

// https://github.com/denoland/celld/issues/193
func TestScenarioPausedOwnerIsReplacedInTime(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.put("key", "unflushed")
		s.owner.Pause()
		s.RequireWritable()
		s.require(s.GetOwner(0) != s.owner && !s.checker.isDead(s.owner), "a takeover without proof of death")
		s.requireAcknowledgedValues()
	})
}

// https://github.com/palantir/atlasdb/issues/1504
func TestScenarioIdleShardSurvivesRestartOfEachFollower(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.put("key", "value")
		for _, follower := range []*Process{s.first, s.second} {
			follower.Node.Restart()
			s.waitUntil("the follower's replacement", func() bool {
				return !s.GetConfig(0).HasReplica(follower.Incarnation)
			})
			s.RequireReady()
		}
		s.require(s.GetOwner(0) == s.owner, "the owner to be the last of the first replicas")
		s.owner.CrashSilently()
		s.requireAcknowledgedValues()
		s.require(len(s.GetMap().LossReports) == 0, "no loss report")
	})
}

// A replica's log is only in memory, so the damage that it can suffer is to be short or empty.
//
// https://jepsen.io/analyses/nats-2.12.1
func TestScenarioOwnerWithShortLogDoesNotEraseFollowers(t *testing.T) {
	for name, isEmpty := range map[string]bool{"short": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				s.freezeMap()
				s.matchRequests(Drop, isSegmentPut)
				s.putOnPair("key")
				s.owner.CrashSilently()
				newOwner, follower := s.second, s.spares[0]
				if isEmpty {
					newOwner, follower = follower, newOwner
				}
				answers := s.matchFrames(Hold, func(frame *Frame) bool {
					return frame.Type == wire.FrameLogAnswer && frame.From == s.first
				})
				s.publishEpoch(newOwner, s.first, follower)
				s.RunFor(settleTime)
				s.require(answers.hasMatched() && s.getStartedEpoch() < 2,
					"the recovery to wait for the only good copy")
				answers.removeAndRelease()
				s.requireAcknowledgedValues()
				s.require(s.GetOwner(0) == newOwner && s.Coverage[PathFetch] > 0,
					"the new owner to fetch what it lacks")
			})
		})
	}
}

// Each reply below depends on an entry that only the owner holds, and that the next epoch drops.
// Each has its own run, because an owner whose commit stays late refuses writes and is replaced.
func TestScenarioRepliesWaitForUncommittedWrite(t *testing.T) {
	for name, newDependentCall := range map[string]func(s *scenario, write *Call) *Call{
		"retry": func(_ *scenario, write *Call) *Call { return write },
		"read":  func(s *scenario, _ *Call) *Call { return s.newGet("key") },
		"condition": func(s *scenario, _ *Call) *Call {
			return s.NewWrite(record.WriteHeader{Account: []byte(scenarioAccount)},
				record.Operation{Collection: []byte(defaultCollection), Key: []byte("key"), IfAbsent: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				s.matchFlushes(Drop, s.owner)
				lost := s.dropEntriesTo(s.first, s.second)
				write := s.newPut("key", "value")
				first := s.Send(s.owner, write)
				// Replies leave in order, so the second request must outlast the first.
				s.RunFor(settleTime)
				confirmations := s.matchFrames(Pass, func(frame *Frame) bool {
					return frame.To == s.owner &&
						(frame.Type == wire.FrameConfirmReply || frame.Type == wire.FrameAppendReply)
				})
				dependent := s.Send(s.owner, newDependentCall(s, write))
				s.requireNoResult(first)
				s.require(!dependent.IsDone, "the second request to wait, but got %v", dependent.Failure)
				s.requireNoResult(dependent)
				s.require(lost.hasMatched() && confirmations.hasMatched(),
					"the followers to confirm the epoch without the entry")
				s.owner.CrashSilently()
				lost.Remove()
				s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
				s.requireAcknowledged(s.Execute(write), "key", "value")
			})
		})
	}
}

// A follower that took the new owner's flush for a durable point would not flush, and no recovery
// need read the stream of an owner that never committed.
func TestScenarioUncommittedFlushIsNotAnnounced(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		revision, newOwner := s.putOnPair("key"), s.spares[0]
		s.owner.CrashSilently()
		replies := s.matchFramesTo(Drop, wire.FrameAppendReply, newOwner)
		announcements := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.From == newOwner && frame.Durable.Index >= revision.Index
		})
		s.publishEpoch(newOwner, s.first, s.spares[1])
		s.waitForFlush(newOwner)
		s.RunFor(logstream.FlushDeadline)
		s.require(replies.hasMatched() && !announcements.hasMatched(),
			"no durable point before the start entry commits")
		s.require(s.countSegments(s.first) > 0, "the follower to flush by itself")
		newOwner.CrashSilently()
		s.first.CrashSilently()
	})
}

// An inherited entry can still be replaced until the start entry is committed and flushed.
func TestScenarioInheritedEntryIsNotCheckpointedEarly(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		s.freezeMap()
		s.dropEntriesTo(s.first, s.second)
		s.Send(s.owner, s.newPut("uncommitted", "value"))
		s.waitForFlush(s.owner)
		checkpoint, newOwner := s.GetCheckpoint(0), s.spares[0]
		s.hideMapFrom(s.first, s.second)
		s.matchFlushes(Drop, s.spares...)
		s.publishEpoch(newOwner, s.spares[1], s.spares[2])
		s.waitForEpochStart(2)
		s.requireValue(s.Wait(s.Send(newOwner, s.newGet("uncommitted"))), "value")
		s.RunFor(logstream.FlushDeadline)
		s.require(s.GetCheckpoint(0) == checkpoint, "no checkpoint before the start entry is flushed")
		newOwner.CrashSilently()
		s.spares[1].CrashSilently()
	})
}

// This is a documented limit of P2. What the pair had flushed survives, and its next flush ends it.
func TestScenarioFalselyDeclaredPairServesStaleRead(t *testing.T) {
	runScenario(t, outliveDeclarations(newQuorumScenarioSettings()), func(s *scenario) {
		s.put("key", "old")
		// A flush that meets the seal would end the owner before the read.
		s.waitForFlush(s.owner)
		s.declarePairFalsely()
		s.waitForEpochStart(2)
		s.putAt(s.GetOwner(0), "key", "new")
		s.requireValue(s.Wait(s.Send(s.owner, s.newGet("key"))), "old")
		s.require(s.Coverage[PathServiceAfterFalseDeath] == 1 && len(s.GetMap().LossReports) == 1,
			"one stale read and one loss report")
		s.Send(s.owner, s.newPut("key", "stale"))
		s.require(s.RunUntil(2*time.Second, s.owner.IsEnded), "the seal to end the stale owner")
	})
}

// A controller that was cut off has moved the shard to nodes that then fell silent.
func TestScenarioUnstartedEpochDoesNotBlockRecovery(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.put("key", "unflushed")
		frozen, inactive := s.freezeMap(), clustermap.Config{}
		for slot := range inactive.Replicas {
			inactive.Replicas[slot] = s.spares[slot].Incarnation
		}
		s.matchFrames(Drop, func(frame *Frame) bool {
			return frame.Type == wire.FrameReport && frame.From == s.spares[0]
		})
		s.publishConfig(inactive)
		s.RunFor(settleTime)
		s.requireCode(s.Wait(s.Send(s.owner, s.newGet("key"))), record.CodeNotOwner)
		s.require(s.getStartedEpoch() < 2, "an inactive epoch not to start")
		for _, p := range s.spares[:3] {
			p.CrashSilently()
		}
		frozen.Remove()
		s.RequireWritable()
		s.requireAcknowledgedValues()
	})
}

// All replicas are paused, and the controller noticed the owner first. The owner's memory is needed
// although the current configuration no longer names it.
func TestScenarioDryRunNamesRiskOfEarlierOwner(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.put("key", "unflushed")
		replicas := []*Process{s.owner, s.first, s.second}
		for _, p := range replicas {
			p.Pause()
		}
		s.publishEpoch(s.first, s.second, s.spares[0])
		s.requireWaiting()
		for _, p := range replicas {
			var impact status.Impact
			reply := s.Wait(s.SendAdmin(s.GetController(), status.Request{
				Action: status.ActionDeclareDead, Node: p.Node.ID, DryRun: true,
			}))
			s.require(json.Unmarshal(reply.Body, &impact) == nil && slices.Contains(impact.ShardsAtRisk, 0),
				"the declaration of %v to put the shard at risk, but got %s and the failure %v",
				p, reply.Body, reply.Failure)
		}
	})
}

// divergeSecondFollower starts an epoch on the first follower without entries that the second holds
// and has flushed. It returns the rule that keeps the new epoch's appends from the second.
func (s *scenario) divergeSecondFollower() *interception {
	s.t.Helper()
	s.matchFlushes(Drop, s.owner)
	hedges, lost := s.matchFramesTo(Drop, wire.FrameHedge, s.witnesses...), s.dropEntriesTo(s.first)
	for range 3 {
		s.Send(s.owner, s.newPut("dropped", "value"))
	}
	s.waitForFlush(s.second)
	s.owner.CrashSilently()
	answers := s.matchFrames(Drop, func(frame *Frame) bool {
		return frame.Type == wire.FrameLogAnswer && frame.From == s.second
	})
	appends := s.matchFramesTo(Drop, wire.FrameAppend, s.second)
	s.publishEpoch(s.first, s.second, s.spares[0])
	s.waitUntil("the loss of the start entry", appends.hasMatched)
	for _, rule := range []*interception{hedges, lost, answers} {
		rule.Remove()
	}
	return appends
}

// The durable point has the index of an entry that the follower holds, but another epoch.
func TestScenarioDivergentFollowerSkipsToDurablePoint(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		appends := s.divergeSecondFollower()
		s.putAt(s.first, "durable", "value")
		s.waitForFlush(s.first)
		s.RunFor(settleTime)
		s.putAt(s.first, "unflushed", "value")
		appends.Remove()
		lost := s.dropEntriesTo(s.spares[0])
		s.putAt(s.first, "on the divergent follower", "value")
		s.require(lost.hasMatched(), "the commit to need the divergent follower")
		s.first.CrashSilently()
	})
}

// The follower becomes the only holder of the entries that replace its own.
func TestScenarioFollowerReplacesDivergentEntries(t *testing.T) {
	for name, survives := range map[string]bool{"recovery from memory": true, "recovery from its stream": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				frozen := s.freezeMap()
				s.matchFlushes(Drop, s.first)
				lagging := s.dropEntriesTo(s.spares[0])
				s.divergeSecondFollower().Remove()
				s.putAt(s.first, "key", "value")
				s.require(s.Coverage[PathTruncation] > 0, "a truncation")
				s.RunFor(logstream.FlushDeadline)
				s.first.CrashSilently()
				if !survives {
					s.second.Node.Restart()
					s.first.Node.Restart()
				}
				frozen.Remove()
				lagging.Remove()
				s.requireAcknowledgedValues()
				s.requireCode(s.Execute(s.newGet("dropped")), record.CodeNotFound)
			})
		})
	}
}

// The owner's own log is the longest, but not the highest.
func TestScenarioOwnerReturnsAfterEpochThatItMissed(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.matchRequests(Drop, isSegmentPut)
		s.replaceActiveOwner()
		revision := s.putAt(s.first, "key", "value")
		for range revision.Index {
			s.Send(s.owner, s.newPut("key", "stale"))
		}
		s.waitUntil("a longer stale log", func() bool {
			return s.checker.shards[0].logEnds[s.owner].Index > revision.Index
		})
		s.require(s.owner.Core.GetMap().Shards[0].Current().Epoch == 1, "the owner to be in the first epoch")
		s.publishEpoch(s.owner, s.first, s.second)
		s.waitForEpochStart(3)
		s.requireValue(s.Wait(s.Send(s.owner, s.newGet("key"))), "value")
	})
}

func TestScenarioOwnerWithoutFollowersRefusesWrites(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		s.freezeMap()
		s.isolate(s.owner)
		s.RunFor(2 * peer.SilenceTimeout)
		s.requireCode(s.Wait(s.Send(s.owner, s.newPut("initial", "refused"))), record.CodeUnavailable)
	})
}

// The first epoch's replicas must keep their entries until the second has a durable point.
func TestScenarioEpochWithoutDurablePointSupersedesNothing(t *testing.T) {
	for name, isCommitted := range map[string]bool{
		"committed but not flushed": true, "flushed but not committed": false,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				newOwner := s.spares[0]
				s.matchFlushes(Drop, s.owner, s.first)
				s.putOnPair("key")
				var blocked *interception
				if isCommitted {
					blocked = s.matchFlushes(Drop, s.spares[:3]...)
				} else {
					blocked = s.matchFramesTo(Drop, wire.FrameAppendReply, newOwner)
				}
				s.publishEpoch(newOwner, s.spares[1], s.spares[2])
				s.waitForEpochStart(2)
				s.RunFor(2 * settleTime)
				s.require(blocked.hasMatched() && s.GetMap().Shards[0].DurableEpoch == 1,
					"the first epoch not to be superseded")
				for _, p := range s.spares[:3] {
					p.Node.Restart()
				}
				s.requireAcknowledgedValues()
			})
		})
	}
}
