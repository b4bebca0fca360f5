package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// bucketFault is a lasting fault of the requests with method, or of all.
type bucketFault struct {
	method   Method
	action   Action
	holdTime time.Duration
}

var bucketFaults = map[string]bucketFault{
	"PUTs fail":         {MethodPut, Drop, 0},
	"GETs fail":         {MethodGet, Drop, 0},
	"requests hang":     {"", Hang, 8 * time.Second},
	"requests are slow": {"", HoldReply, 5 * time.Second},
}

func (s *scenario) injectBucketFault(fault bucketFault, processes ...*Process) *interception {
	rule := s.matchRequests(fault.action, func(request *BucketRequest) bool {
		return slices.Contains(processes, request.Process) && (fault.method == "" || request.Method == fault.method)
	})
	rule.drawHoldTime = func() time.Duration { return fault.holdTime }
	return rule
}

func runWithEachBucketFault(t *testing.T, script func(*scenario, bucketFault)) {
	t.Parallel()
	for name, fault := range bucketFaults {
		t.Run(name, func(t *testing.T) { runScenario(t, NewSettings(6), func(s *scenario) { script(s, fault) }) })
	}
}

// writeUntil reports whether condition holds within timeout, while a client keeps writing.
func (s *scenario) writeUntil(timeout time.Duration, condition func() bool) bool {
	return s.pollUntil(timeout, func() bool {
		s.client.Start(s.newProbe(0), time.Second)
		return condition()
	})
}

func TestScenarioIdleControllerWithBucketFaultDelaysNoFailover(t *testing.T) {
	runWithEachBucketFault(t, func(s *scenario, fault bucketFault) {
		if s.GetController() == s.owner {
			s.owner.Node.Restart()
			s.RunFor(stepTimeout)
		}
		s.injectBucketFault(fault, s.GetController())
		s.RunFor(10 * time.Second)
		s.GetOwner(0).Crash()
		s.RequireWritable()
	})
}

func TestScenarioControllerThatCannotStoreMapIsReplaced(t *testing.T) {
	t.Parallel()
	for _, action := range []Action{Drop, Hang} {
		t.Run(action.String(), func(t *testing.T) {
			runScenario(t, NewSettings(6), func(s *scenario) {
				controller, failed := s.GetController(), s.listNonControllers()[0].Process
				s.matchRequests(action, func(request *BucketRequest) bool {
					return request.Process == controller && isMapPut(request)
				})
				failed.Crash()
				s.require(s.RunUntil(FailoverDeadline*2/3, func() bool {
					return s.GetMap().GetState(failed.Incarnation) == clustermap.Down
				}), "a failover")
			})
		})
	}
}

func TestScenarioOwnerWithBucketFaultIsEvicted(t *testing.T) {
	runWithEachBucketFault(t, func(s *scenario, fault bucketFault) {
		s.injectBucketFault(fault, s.owner)
		isUp := func() bool { return s.GetMap().GetState(s.owner.Incarnation) == clustermap.Up }
		// Without reads, the owner's first GET is its next check of the map.
		s.require(s.writeUntil(20*time.Second, func() bool { return !isUp() }), "the owner's eviction")
		s.require(!s.writeUntil(2*FailoverDeadline, isUp), "the owner to stay down")
		s.put("key", "value")
	})
}

func TestScenarioHalfOfNodesWithoutBucketAreEvicted(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		s.injectBucketFault(bucketFaults["PUTs fail"], replicas...)
		// All three are stalled before the first can be evicted.
		outage := s.injectBucketFault(bucketFaults["PUTs fail"], s.processes...)
		s.put("key", "value")
		s.RunFor(FailoverDeadline)
		outage.Remove()
		s.RequireWritable()
	})
}

func TestScenarioFaultOfWholeBucketEvictsNobody(t *testing.T) {
	runWithEachBucketFault(t, func(s *scenario, fault bucketFault) {
		outage, controller := s.injectBucketFault(fault, s.processes...), s.GetController()
		s.After(2*FailoverDeadline, outage.Remove)
		s.require(!s.writeUntil(stepTimeout, func() bool {
			return countDownMembers(s.Cluster) > 0 || s.GetController() != controller
		}), "no eviction and no new controller")
	})
}

func TestShardLeavesMajorityWithoutBucket(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.injectBucketFault(bucketFaults["PUTs fail"], s.owner, s.first, s.second, s.spares[0], s.spares[1])
		// All five are stalled before the first can be evicted.
		s.After(FailoverDeadline, s.injectBucketFault(bucketFaults["PUTs fail"], s.processes...).Remove)
		s.put("key", "value")
		s.RunFor(stepTimeout)
		s.require(s.GetOwner(0) != s.owner, "another owner")
		s.put("later", "value")
	})
}

func TestScenarioTwoNodesWithBucketReplaceAllOthers(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		s.injectBucketFault(bucketFaults["PUTs fail"], s.owner, s.first, s.second, s.witnesses[0])
		s.require(s.writeUntil(2*FailoverDeadline, func() bool { return countDownMembers(s.Cluster) == 4 }),
			"four evictions")
		s.RequireWritable()
	})
}

func TestScenarioPairServesAfterBridgeOfChainLosesBucket(t *testing.T) {
	runScenario(t, NewSettings(7), func(s *scenario) {
		// The first five nodes form a chain, and the others are alone.
		for second := range s.Nodes {
			for first := range second {
				if first+1 != second || second > 4 {
					s.partitions = append(s.partitions, s.Partition(s.Nodes[first:first+1], s.Nodes[second:second+1]))
				}
			}
		}
		s.RunFor(30 * time.Second)
		outage := s.injectBucketFault(bucketFault{action: Drop}, s.Nodes[2].Process)
		// Writes succeed until the bridge is evicted.
		const evictionDuration = 9 * time.Second
		s.RunFor(evictionDuration)
		s.requireWritable(s.listShards(), FailoverDeadline-evictionDuration)
		outage.Remove()
	})
}

func (s *scenario) pauseReplicasUntilDown() (replicas, others []*Process) {
	replicas = []*Process{s.owner, s.first, s.second}
	for _, p := range replicas {
		p.Pause()
	}
	s.RunFor(FailoverDeadline)
	for _, p := range replicas {
		s.require(s.GetMap().GetState(p.Incarnation) == clustermap.Down, "%v to be down", p)
	}
	others = s.listUpProcesses()
	s.require(len(others) == len(s.Nodes)-len(replicas), "all other processes to be up")
	return replicas, others
}

func (s *scenario) resumeAndRequireWritable(replicas ...*Process) {
	s.t.Helper()
	for _, p := range replicas {
		p.Resume()
	}
	s.requireWritable([]record.ShardID{0}, FailoverDeadline)
	s.require(!slices.ContainsFunc(replicas, (*Process).IsEnded), "the resumed replicas to run")
}

func TestReturnedReplicasReplaceControllerWithoutBucket(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		replicas, others := s.pauseReplicasUntilDown()
		s.injectBucketFault(bucketFault{action: Drop}, others...)
		s.resumeAndRequireWritable(replicas...)
	})
}

// No shard waits for the pair.
func TestReturnedPairReplacesControllerWithoutBucket(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		pair := []*Process{s.first, s.witnesses[0]}
		for _, p := range pair {
			p.Pause()
		}
		s.RunFor(FailoverDeadline)
		s.injectBucketFault(bucketFault{action: Drop}, s.owner, s.second)
		s.resumeAndRequireWritable(pair...)
	})
}

func TestReturnedOwnerReplacesDeadControllerWithNodesOnNewAddresses(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		_, others := s.pauseReplicasUntilDown()
		controller := s.GetController()
		for _, p := range others {
			p.Crash()
			if p != controller {
				p.Node.RestartAtNewAddress()
			}
		}
		s.resumeAndRequireWritable(s.owner)
	})
}

func TestOwnerWithFullMemoryAndNoBucketIsReplaced(t *testing.T) {
	settings := newQuorumSettings(4)
	settings.Storage.MemtableLimitBytes = 30_000
	c := startCluster(t, settings)
	owner, isCutOff := c.GetOwner(0), false
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process == owner &&
			(isCutOff || request.Priority != bucket.PriorityFlush && request.Priority != bucket.PriorityMap) {
			return Drop
		}
		return Pass
	})
	requirePut(t, c, "key", string(make([]byte, 40_000)))
	c.RunFor(logstream.FlushDeadline)
	isCutOff = true
	c.RequireWritable()
}
