package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// returnDeadline is the limit of TestScenarioReturnedReplicasReplaceDeadController.
const returnDeadline = 2 * FailoverDeadline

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

// resumeAndExpectOutage accepts only an outage beyond returnDeadline in which all resumed replicas run but stay down.
func (s *scenario) resumeAndExpectOutage(replicas ...*Process) {
	s.t.Helper()
	for _, p := range replicas {
		p.Resume()
	}
	var writes []*Call
	for range returnDeadline / time.Second {
		writes = append(writes, s.client.Start(s.newProbe(0), time.Second))
		s.RunFor(time.Second)
	}
	s.require(!slices.ContainsFunc(replicas, (*Process).IsEnded), "the resumed replicas to run")
	var err error
	if !slices.ContainsFunc(writes, (*Call).IsOK) {
		readmitted := slices.DeleteFunc(slices.Clone(replicas), func(p *Process) bool {
			return s.GetMap().GetState(p.Incarnation) == clustermap.Down
		})
		err = fmt.Errorf("no write and %d readmissions within %v", len(readmitted), returnDeadline)
	}
	knownbug.ExpectFailure(s.t, "returned-nodes-behind-stalled-controller", "no write and 0 readmissions", err)
}

func TestReturnedReplicasReplaceControllerWithoutBucket(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		replicas, others := s.pauseReplicasUntilDown()
		s.injectBucketFault(bucketFault{action: Drop}, others...)
		s.resumeAndExpectOutage(replicas...)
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
		s.resumeAndExpectOutage(s.owner)
	})
}
