package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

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
				p.Node.RestartElsewhere()
			}
		}
		s.resumeAndRequireWritable(s.owner)
	})
}
