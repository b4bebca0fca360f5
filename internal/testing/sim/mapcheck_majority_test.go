package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// The owner and a follower write in an epoch that the other three nodes miss, and that the bucket then loses.
func TestMajorityDoesNotUpdateMapThatLacksFlushedEpoch(t *testing.T) {
	for _, fault := range []string{"pause", "partition"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, NewSettings(5))
			s.RunFor(FailoverDeadline)
			minority, majority := s.listOwnerGroup(2)
			partition := s.Isolate(listNodes(majority)...)
			outage := s.matchRequests(Drop, func(request *BucketRequest) bool {
				return fault == "partition" && slices.Contains(majority, request.Process)
			})
			if fault == "pause" {
				pauseProcesses(majority)
			}
			s.rollBackWholeMap(func() {
				s.waitForEpochStart(s.GetConfig(0).Epoch + 1)
				s.putAt(s.GetOwner(0), "key", "value")
				s.RunFor(logstream.FlushDeadline)
				crashProcesses(minority)
			})
			commits := s.matchRequests(Pass, isMapPut)
			outage.Remove()
			partition.Heal()
			resumeProcesses(majority)
			s.RunFor(2 * FailoverDeadline)
			s.require(!commits.hasMatched() && !slices.ContainsFunc(majority, (*Process).IsEnded),
				"a running majority, and no update")
			s.RestoreObjects()
			s.audit()
		})
	}
}

// Its failed polls demand a check of the streams, which it can never complete.
func TestControllerWhoseReadsFailDelaysNoFailover(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		controller := s.GetController()
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Process == controller && request.Method == MethodGet && isMapKey(request.Key)
		})
		s.RunFor(FailoverDeadline)
		s.owner.Crash()
		s.RequireWritable()
	})
}

// The owner and a follower confirm each other's reads, and their reads of the map equal those before the declaration.
func TestDeclaredOwnerServesNoStaleReadAfterRollbackOfMap(t *testing.T) {
	for _, fault := range []string{"pause", "partition"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, newQuorumSettings(5))
			s.put("key", "old")
			s.RunFor(FailoverDeadline)
			declared, others := s.listOwnerGroup(2)
			s.isolate(declared...)
			outage := s.matchRequests(Drop,
				func(request *BucketRequest) bool { return slices.Contains(declared, request.Process) })
			if fault == "pause" {
				pauseProcesses(declared)
			}
			s.rollBackWholeMap(func() {
				s.replaceFalsely(declared)
				s.RunFor(logstream.FlushDeadline)
				crashProcesses(others)
			})
			// The map's GETs return long before any listing shows the declaration.
			s.matchRequests(HoldReply, func(request *BucketRequest) bool { return request.Method == MethodList }).
				drawHoldTime = func() time.Duration { return 2 * time.Second }
			outage.Remove()
			resumeProcesses(declared)
			var reads []*Call
			for range FailoverDeadline / pollInterval {
				reads = append(reads, s.Send(s.owner, s.newGet("key")))
				s.RunFor(pollInterval)
			}
			s.require(!slices.ContainsFunc(reads, (*Call).IsOK), "no result from the declared owner")
			requireExit(t, s.Cluster, declared...)
			s.RestoreObjects()
			s.audit()
		})
	}
}

// The bucket and the running processes equal those of a run in which the others crashed before the declaration.
func TestDeclaredOwnerServesNoStaleReadAfterRollbackOfWholeBucket(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(5))
	s.put("key", "old")
	s.RunFor(FailoverDeadline)
	declared, others := s.listOwnerGroup(2)
	s.isolate(declared...)
	pauseProcesses(declared)
	before := s.SnapshotBucket()
	s.replaceFalsely(declared)
	crashProcesses(others)
	s.RunFor(settleTime)
	for _, key := range s.ListKeys("") {
		s.SetObject(key, before[key])
	}
	resumeProcesses(declared)
	s.RunFor(settleTime)
	s.Wait(s.Send(s.owner, s.newGet("key")))
	knownbug.ExpectFailure(t, "lost-map-versions-go-unnoticed", "P2", s.Err())
	s.violation = nil
}

func pauseProcesses(processes []*Process) {
	for _, p := range processes {
		p.Pause()
	}
}

func resumeProcesses(processes []*Process) {
	for _, p := range processes {
		p.Resume()
	}
}

func crashProcesses(processes []*Process) {
	for _, p := range processes {
		p.Crash()
	}
}

// The map stays readable, so only the check for a seal shows the outage.
func TestPausedNodesServeReadsWhileListingsFail(t *testing.T) {
	for name, action := range map[string]Action{"errors": Drop, "hangs": Hold} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, NewSettings(3), func(s *scenario) {
				processes := s.listUpProcesses()
				rule := s.InterceptRequests(func(request *BucketRequest) Action {
					if request.Method == MethodGet {
						return Pass
					}
					return action
				})
				for _, p := range processes {
					p.Pause()
				}
				s.RunFor(6 * time.Second)
				for _, p := range processes {
					p.Resume()
				}
				s.RunFor(7 * time.Second)
				s.requireValue(s.Wait(s.Send(s.owner, s.newGet("initial"))), "flushed")
				rule.Release()
			})
		})
	}
}
