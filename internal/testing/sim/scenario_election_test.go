package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/bucketguard"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

// startExtraNode starts a node at a new address. It is on the same side of every partition as neighbor.
func (s *scenario) startExtraNode(id string, neighbor *Node, store *objectStore) *Process {
	n := *neighbor
	n.ID, n.address = id, fmt.Sprint("extra:", len(s.byIncarnation))
	n.bucket, n.Disk = store, new(cachetest.FileSystem)
	return n.startProcess()
}

func TestScenarioUnreachableJoinersMarkNoMemberDown(t *testing.T) {
	t.Parallel()
	for name, ids := range map[string][]string{
		"one new node": {"x"}, "three new nodes": {"x", "y", "z"}, "duplicate ID": {"n1"}, "restarted node": {"n3"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, NewSettings(4), func(s *scenario) {
				members, isolated := s.Nodes[:3], s.Nodes[3]
				isolated.Process.Stop()
				s.waitUntil("the stop", isolated.Process.IsEnded)
				s.isolate(isolated.Process)
				for _, id := range ids {
					defer s.startExtraNode(id, isolated, &s.bucket).Crash()
				}
				s.require(!s.RunUntil(stepTimeout, func() bool {
					return slices.ContainsFunc(members, func(n *Node) bool {
						return s.GetMap().GetState(n.Process.Incarnation) != clustermap.Up
					})
				}), "every member to stay up")
			})
		})
	}
}

func TestScenarioProcessReturnsAfterItsSuccessorHasDied(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		// Without a checkpoint the shard goes on naming the first process, which therefore does not exit.
		checkpoints := s.matchRequests(Hold, func(request *BucketRequest) bool {
			return request.Priority == bucket.PriorityCheckpoint
		})
		defer checkpoints.Remove()
		first := s.first
		first.Pause()
		s.waitUntilDown(first)
		second := first.Node.RestartAtNewAddress()
		isUp := func(p *Process) bool { return s.GetMap().GetState(p.Incarnation) == clustermap.Up }
		s.waitUntil("the join", func() bool { return isUp(second) })
		second.Crash()
		s.waitUntilDown(second)
		first.Resume()
		s.require(!s.RunUntil(stepTimeout, func() bool { return isUp(first) }), "the first process to stay down")
		s.DeclareDead(second, FailoverDeadline)
		s.waitUntil("the return", func() bool { return isUp(first) })
		s.require(s.GetMap().FindNode(first.Node.ID).Incarnation == first.Incarnation, "it to be the newest")
		first.Node.Process, first.Node.address = first, first.address
		s.GetOwner(0).Crash()
		s.RequireWritable()
	})
}

func TestControllerAnswersChallengeBeforeItReadsProposal(t *testing.T) {
	runScenario(t, withVersion4(NewSettings(4)), func(s *scenario) {
		isolated := s.Nodes[3]
		isolated.Process.Stop()
		s.RunFor(stepTimeout)
		s.isolate(isolated.Process)
		reads := s.matchRequests(HoldReply, isProposalGet)
		joiner := s.startExtraNode("x", isolated, &s.bucket)
		defer joiner.Crash()
		s.require(!s.RunUntil(FailoverDeadline, func() bool { return s.GetController() == joiner }), "no takeover")
		s.require(reads.hasMatched(), "a GET of a proposal")
	})
}

// restartOnNewAddresses returns an error if the outage exceeds FailoverDeadline. An operator declares each process
// dead as soon as the map shows it as down.
func (s *scenario) restartOnNewAddresses(requestLatency time.Duration) error {
	latency := s.matchRequests(Hold, func(*BucketRequest) bool { return true })
	latency.drawHoldTime = func() time.Duration { return requestLatency }
	crashedAt, crashed := s.Now(), s.listUpProcesses()
	s.crashAllNodes()
	for _, n := range s.Nodes {
		n.RestartAtNewAddress()
	}
	for _, p := range crashed {
		s.waitUntilDown(p)
		s.DeclareDead(p, FailoverDeadline)
	}
	s.RequireWritable()
	if outage := s.Now() - crashedAt; outage > FailoverDeadline {
		return fmt.Errorf("the shard was not writable for %v", outage)
	}
	return nil
}

func TestRestartOnNewAddressesIsWritableInTime(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		err := s.restartOnNewAddresses(300 * time.Millisecond)
		s.require(err == nil, "a recovery in time, but %v", err)
	})
}

func TestRestartOnNewAddressesIsWritableInTimeWithSlowBucket(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		err := s.restartOnNewAddresses(500 * time.Millisecond)
		s.require(err == nil, "a recovery in time, but %v", err)
	})
}

// The node has a process that is down, a crashed one that the map shows as up, and one that waits to join.
func TestScenarioDeclarationCoversEveryReplacedProcess(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replacement := s.replaceOwnerElsewhere()
		frozen := s.freezeMap()
		replacement.CrashSilently()
		joiner := replacement.Node.RestartAtNewAddress()
		s.RunFor(3 * time.Second)
		call := s.SendAdmin(joiner, status.Request{Action: status.ActionDeclareDead, Node: joiner.Node.ID})
		s.RunFor(settleTime)
		frozen.Remove()
		s.waitUntil("the declaration's reply", call.IsOK)
		s.require(s.checker.isDead(s.owner) && s.checker.isDead(replacement), "both crashed processes to be dead")
		s.require(!joiner.IsEnded(), "the new process to run")
	})
}

func TestScenarioDeclarationSparesSuspectedReplacement(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replacement := s.replaceOwnerElsewhere()
		frozen := s.freezeMap()
		replacement.Pause()
		s.RunFor(3 * time.Second)
		call := s.SendAdmin(s.GetController(), status.Request{Action: status.ActionDeclareDead, Node: s.owner.Node.ID})
		s.RunFor(settleTime)
		frozen.Remove()
		s.waitUntil("the declaration's reply", call.IsOK)
		s.require(s.checker.isDead(s.owner) && !s.checker.isDead(replacement), "only the crashed process to be dead")
		replacement.Resume()
	})
}

// replaceOwnerElsewhere leaves s.owner down, and returns the member that replaces it.
func (s *scenario) replaceOwnerElsewhere() *Process {
	s.owner.CrashSilently()
	p := s.owner.Node.RestartAtNewAddress()
	s.waitUntil("the join", func() bool { return s.GetMap().FindMember(p.Incarnation) != nil })
	s.RunFor(settleTime)
	s.require(!s.checker.isDead(s.owner), "the first process to be down")
	return p
}

// The rest of FailoverDeadline is needed for the declarations and the recoveries.
func TestScenarioColdStartWithoutMajorityTakesMapInTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restart func(*Node) *Process
		timeout time.Duration
	}{
		"at the controller's address": {(*Node).Restart, 4 * time.Second},
		"at a new address":            {(*Node).RestartAtNewAddress, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, NewSettings(4), func(s *scenario) {
				controller := s.GetController()
				for _, p := range s.processes {
					p.Crash()
				}
				p := test.restart(controller.Node)
				s.require(s.RunUntil(test.timeout, func() bool { return s.GetController() == p }), "a takeover")
				s.DeclareDead(controller, FailoverDeadline)
			})
		})
	}
}

func TestScenarioPartitionWithoutMajorityLeavesNoShardWaiting(t *testing.T) {
	t.Parallel()
	for _, groupSize := range []int{2, 3} {
		t.Run(fmt.Sprint("groups of ", groupSize), func(t *testing.T) {
			settings := NewSettings(6)
			settings.ShardCount, settings.InSyncRatio = 12, 0
			runScenario(t, settings, func(s *scenario) {
				s.RequireWritable()
				for group := range slices.Chunk(s.processes, groupSize) {
					s.isolate(group...)
				}
				s.waitUntil("a member down", func() bool { return countDownMembers(s.Cluster) > 0 })
				s.RunFor(FailoverDeadline / 3)
				s.requireWritable(s.listShards(), FailoverDeadline/3)
			})
		})
	}
}

func TestScenarioNodeOnCopyFromBeforeRestartExits(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		copied := newObjectStore()
		copied.objects, copied.keys = maps.Clone(s.bucket.objects), s.ListKeys("")
		s.restartFromBucket()
		s.RequireReady()
		p := s.startExtraNode("n0", s.Nodes[0], &copied)
		s.waitUntil("the exit", p.IsEnded)
		s.require(errors.Is(p.ExitErr, bucketguard.ErrOtherBucket), "ErrOtherBucket, but got %v", p.ExitErr)
	})
}

func TestScenarioReturnedReplicasReplaceDeadController(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{6, 8} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenario(t, NewSettings(nodeCount), func(s *scenario) {
				replicas := []*Process{s.owner, s.first, s.second}
				for _, p := range replicas {
					p.Pause()
				}
				s.RunFor(FailoverDeadline)
				for _, p := range s.processes {
					if slices.Contains(replicas, p) {
						s.require(s.GetMap().GetState(p.Incarnation) == clustermap.Down, "%v to be down", p)
						p.Resume()
					} else {
						p.CrashSilently()
					}
				}
				s.requireWritable([]record.ShardID{0}, 2*FailoverDeadline)
				for _, n := range s.Nodes {
					if n.Process.IsEnded() {
						n.Restart()
					}
				}
			})
		})
	}
}

// The replicas' answers do not reach the bucket, so their shard waits while both sides run.
func TestScenarioCutOffReplicasLeaveMapToRunningController(t *testing.T) {
	runScenario(t, NewSettings(8), func(s *scenario) {
		answers := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Method == MethodPut && isAnswersKey(request.Key)
		})
		s.isolate(s.owner, s.first, s.second)
		s.waitUntilDown(s.owner)
		s.RunFor(FailoverDeadline / 2)
		controller, reads := s.GetController(), s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Method == MethodGet && request.Key == heartbeat.Key
		})
		s.require(!s.RunUntil(2*time.Minute, func() bool { return s.GetController() != controller }), "no takeover")
		s.require(answers.hasMatched() && reads.matchCount > 60, "dropped answers, and repeated reads of the heartbeat")
		answers.Remove()
	})
}
