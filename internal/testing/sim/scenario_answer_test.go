package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// These scenarios cut processes off from their peers, but not from the bucket.

func (s *scenario) hasStoredAnswers(p *Process) bool {
	return s.GetObject(logstream.GetAnswersKey(p.Incarnation)) != nil
}

func (s *scenario) isolateAndAwaitAnswers(processes ...*Process) {
	s.t.Helper()
	s.isolate(processes...)
	for _, p := range processes {
		s.waitUntil("the stored answers of "+p.String(), func() bool { return s.hasStoredAnswers(p) })
	}
}

func TestScenarioIsolatedReplicasAnswerThroughBucket(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		s.isolate(replicas...)
		s.putAt(s.owner, "key", "committed behind the partition")
		s.requireAcknowledged(s.Wait(
			s.NewClient(s.spares[0].Node).Start(s.newPut("majority", "value"), FailoverDeadline)), "majority", "value")
		s.requireNoLoss()
		s.waitUntil("the deletion of the answers", func() bool {
			return !slices.ContainsFunc(replicas, s.hasStoredAnswers)
		})
	})
}

// The write is in the silent owner's stream alone. Only the log end in the stored answer shows that it exists.
func TestScenarioStoredAnswerWithNothingToFlush(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.putOnPair("key")
		s.waitForFlush(s.owner)
		s.RunFor(settleTime)
		s.owner.CrashSilently()
		s.isolate(s.first)
		s.publishEpoch(s.second, s.spares[0], s.spares[1])
		s.requireNoLoss()
		s.require(s.countSegments(s.first) == 0, "the follower to flush nothing")
	})
}

func TestScenarioStoredAnswerHoldsWitnessFragment(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		s.crashPair()
		s.isolate(s.witnesses[:2]...)
		s.publishEpoch(s.second, s.spares[0], s.spares[1])
		s.requireNoLoss()
	})
}

// The first recovery never reads the answer, so a later one needs it.
func TestScenarioStoredAnswerOutlivesFailedRecovery(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.putOnPair("key")
		s.owner.CrashSilently()
		reads := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Method == MethodGet && request.Key == logstream.GetAnswersKey(s.first.Incarnation)
		})
		s.isolate(s.first)
		s.publishEpoch(s.spares[0], s.second, s.spares[1])
		s.waitUntil("the stored answers", func() bool { return s.hasStoredAnswers(s.first) })
		s.spares[0].Crash()
		s.RunFor(FailoverDeadline)
		reads.Remove()
		s.requireNoLoss()
	})
}

func TestScenarioFailedDeletionOfAnswersIsRetried(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		deletions := s.matchRequests(Drop, func(request *BucketRequest) bool { return request.Method == MethodDelete })
		s.isolateAndAwaitAnswers(s.owner, s.first, s.second)
		s.RunFor(2 * FailoverDeadline)
		s.require(s.hasStoredAnswers(s.first), "the answers to stay while deletions fail")
		deletions.Remove()
		s.waitUntil("the deletion of the answers", func() bool { return !s.hasStoredAnswers(s.first) })
	})
}

// Only witnesses hold the write when they stop. The map is frozen meanwhile, so that no recovery asks them.
func TestScenarioStoppedWitnessesKeepHedgedWrite(t *testing.T) {
	for name, stopsFollower := range map[string]bool{"witnesses": false, "all survivors": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				frozen := s.freezeMap()
				s.putHedged()
				s.crashPair()
				stopped := slices.Clone(s.witnesses)
				if stopsFollower {
					stopped = slices.Concat(stopped, s.spares, []*Process{s.second})
				}
				for _, p := range stopped {
					p.Stop()
				}
				s.waitUntil("the exits", func() bool {
					return !slices.ContainsFunc(stopped, func(p *Process) bool { return !p.IsEnded() })
				})
				frozen.Remove()
				s.restartAndAwaitDeath(append(stopped, s.owner, s.first)...)
				s.requireNoLoss()
			})
		})
	}
}

func TestScenarioWitnessesStopCleanlyWithoutMap(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		s.RemoveObject(clustermap.Key)
		s.crashPair()
		s.RunFor(FailoverDeadline)
		for _, p := range s.witnesses {
			p.Stop()
		}
		s.waitUntil("the exits", func() bool {
			return !slices.ContainsFunc(s.witnesses, func(p *Process) bool { return !p.IsEnded() })
		})
		s.RestoreObjects()
		s.restartAndAwaitDeath(append(slices.Clone(s.witnesses), s.owner, s.first)...)
		s.requireNoLoss()
	})
}

func TestScenarioAnswersOfSilentWitnessAreErased(t *testing.T) {
	settings := newErasureSettings()
	settings.InSyncRatio = 1
	runScenario(t, settings, func(s *scenario) {
		witness, lost := s.witnesses[0], s.dropEntriesTo(s.second)
		flushes := s.matchFlushes(Hold, s.owner)
		s.putAt(s.owner, "key", erasedValue)
		s.isolate(witness)
		s.waitUntil("stored answers with the value", func() bool {
			return hasErasedValue(s.GetObject(logstream.GetAnswersKey(witness.Incarnation)))
		})
		witness.CrashSilently()
		lost.Remove()
		flushes.removeAndRelease()
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		s.require(!s.isValueStored(), "no object with the value")
	})
}

// With a silent witness, the restarted nodes are no majority.
func TestScenarioStoppedWitnessesAnswerForSilentPair(t *testing.T) {
	for name, test := range map[string]struct{ hasSilentWitness, stopsFollower, isHedged bool }{
		"majority":         {},
		"no majority":      {hasSilentWitness: true},
		"stopped follower": {hasSilentWitness: true, stopsFollower: true},
		"hedged write":     {hasSilentWitness: true, stopsFollower: true, isHedged: true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := NewSettings(6)
			settings.Storage = newInSyncScenarioSettings().Storage
			runScenario(t, settings, func(s *scenario) {
				frozen := s.freezeMap()
				if test.isHedged {
					s.putHedged()
				}
				s.owner.CrashSilently()
				s.first.CrashSilently()
				if test.hasSilentWitness {
					s.witnesses[2].CrashSilently()
				}
				stopped := slices.Clone(s.witnesses[:2])
				if test.stopsFollower {
					stopped = append(stopped, s.second)
				}
				for _, p := range stopped {
					p.Stop()
				}
				for _, p := range stopped {
					s.waitUntil("the exit", p.IsEnded)
				}
				frozen.Remove()
				for _, p := range stopped {
					p.Node.Restart()
				}
				s.put("later", "value")
				s.requireNoLoss()
			})
		})
	}
}

// The controller records the drains before it notices the silence.
func TestScenarioDrainLeavesWitnessesToSilentPair(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 6} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			settings := NewSettings(nodeCount)
			settings.Storage = newInSyncScenarioSettings().Storage
			runScenario(t, settings, func(s *scenario) {
				s.put("key", "value")
				minorityCount := len(s.witnesses) / 2
				for _, p := range append([]*Process{s.owner, s.first}, s.witnesses[:minorityCount]...) {
					p.Pause()
				}
				stopped := append([]*Process{s.second}, s.witnesses[minorityCount:]...)
				for _, p := range stopped {
					p.Stop()
				}
				for _, p := range stopped {
					s.waitUntil("the exit", p.IsEnded)
				}
				for _, p := range stopped {
					p.Node.Restart()
				}
				s.RequireWritable()
				s.requireAcknowledgedValues()
				s.require(len(s.GetMap().LossReports) == 0, "no loss report")
			})
		})
	}
}

// The pair falls silent after the drain has left it without witnesses. It holds the only copies of an acknowledged
// write, which the audit reads after its return.
func TestShardWithoutWitnessesKeepsWriteOfSilentPair(t *testing.T) {
	settings := NewSettings(6)
	settings.Storage = newInSyncScenarioSettings().Storage
	runScenario(t, settings, func(s *scenario) {
		stopped := []*Process{s.second, s.witnesses[0], s.witnesses[1]}
		for _, p := range stopped {
			p.Stop()
		}
		s.waitUntil("the next epoch", func() bool { return s.GetConfig(0).Epoch > 1 })
		s.require(s.GetConfig(0).CountWitnesses() == 0, "no witness")
		s.matchFrames(Drop, func(frame *Frame) bool {
			return frame.From == s.owner && frame.To != s.first && len(frame.Fragment.Entries) > 0
		})
		s.matchFlushes(Drop, s.owner, s.first)
		s.put("key", "unflushed")
		for _, p := range []*Process{s.owner, s.first, s.witnesses[2]} {
			p.Pause()
		}
		for _, p := range stopped {
			s.waitUntil("the exit", p.IsEnded)
		}
		for _, p := range stopped {
			p.Node.Restart()
		}
		var err error
		if write := s.Execute(s.newPut("later", "value")); !write.IsOK() {
			err = fmt.Errorf("the shard still waits: %w", write.Failure)
		}
		knownbug.ExpectFailure(s.t, "silent-replicas-block-shard", "the shard still waits", err)
	})
}

// The only node that could replace the witness is as silent as the pair.
func TestScenarioDrainReplacesNoWitnessOfSilentPair(t *testing.T) { stopWitnessOfSilentPair(t, 0) }

// The follower's repair begins before the owner's silence is noticed.
func TestScenarioRepairKeepsDrainingWitnessOfSilentOwner(t *testing.T) {
	stopWitnessOfSilentPair(t, 600*time.Millisecond)
}

func stopWitnessOfSilentPair(t *testing.T, followerLeadTime time.Duration) {
	settings := NewSettings(5)
	settings.Storage = newInSyncScenarioSettings().Storage
	runScenario(t, settings, func(s *scenario) {
		s.put("key", "value")
		s.first.Pause()
		s.RunFor(followerLeadTime)
		for _, n := range s.Nodes {
			if n.Process != s.first && n.Process != s.second && n.Process != s.witnesses[0] {
				n.Process.Pause()
			}
		}
		s.witnesses[0].Stop()
		s.waitUntil("the exit", s.witnesses[0].IsEnded)
		s.witnesses[0].Node.Restart()
		s.RequireWritable()
		s.requireAcknowledgedValues()
	})
}

func TestScenarioRecoveryNamesSilentWitnesses(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.put("key", "unflushed")
		silent := []*Process{s.owner, s.first, s.witnesses[0], s.witnesses[1]}
		for _, p := range silent {
			p.Pause()
		}
		s.publishEpoch(s.second, s.witnesses[2], s.first)
		s.requireWaiting()
		var cluster status.Cluster
		reply := s.Wait(s.SendAdmin(s.GetController(), status.Request{Action: status.ActionStatus}))
		s.require(json.Unmarshal(reply.Body, &cluster) == nil && len(cluster.Awaited) == len(silent),
			"the shard to await %v, but got %+v and the failure %v", silent, cluster.Awaited, reply.Failure)
	})
}

func TestScenarioCleanStopsAnswerForSilentReplica(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		silentSlot int
		isFlushed  bool
	}{
		"silent follower":                 {1, false},
		"silent owner, unflushed write":   {0, false},
		"silent owner has the only flush": {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := NewSettings(3)
			settings.Storage = newInSyncScenarioSettings().Storage
			runScenario(t, settings, func(s *scenario) {
				s.put("key", "value")
				if test.isFlushed {
					s.RunFor(logstream.FlushDeadline)
				}
				frozen, replicas := s.freezeMap(), []*Process{s.owner, s.first, s.second}
				replicas[test.silentSlot].CrashSilently()
				stopped := slices.Delete(replicas, test.silentSlot, test.silentSlot+1)
				for _, p := range stopped {
					p.Stop()
				}
				s.waitUntil("both exits", func() bool { return stopped[0].IsEnded() && stopped[1].IsEnded() })
				frozen.Remove()
				for _, p := range stopped {
					p.Node.Restart()
				}
				s.requireAcknowledgedValues()
				s.require(len(s.GetMap().LossReports) == 0, "no loss report")
			})
		})
	}
}

func TestScenarioCleanStopsAnswerWithoutMajority(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		s.put("key", "value")
		frozen := s.freezeMap()
		stopped, silent := s.listOwnerGroup(2)
		for index := range stopped {
			silent[index].CrashSilently()
			stopped[index].Stop()
		}
		s.waitUntil("both exits", func() bool { return stopped[0].IsEnded() && stopped[1].IsEnded() })
		frozen.Remove()
		for _, p := range stopped {
			p.Node.Restart()
		}
		s.requireAcknowledgedValues()
		s.require(len(s.GetMap().LossReports) == 0, "no loss report")
	})
}
