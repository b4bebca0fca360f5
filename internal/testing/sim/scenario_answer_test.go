package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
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
