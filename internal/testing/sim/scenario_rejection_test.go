package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

// The first owner flushes a conditional write that never commits. Its retry fails the condition under the second
// owner, whose epoch is then lost before its first flush, so the cold start continues the first owner's log.
func TestScenarioRejectedWriteDoesNotReturnAfterLoss(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		create := s.NewWrite(record.WriteHeader{Account: []byte(scenarioAccount)}, record.Operation{
			Collection: []byte("c0"), Key: []byte("key"), Value: []byte("first"), IfAbsent: true,
		})
		flushes := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return isSegmentPut(request) && request.Process != s.owner
		})
		s.hideMapFrom(s.owner)
		s.isolate(s.owner)
		s.Send(s.owner, new(*create))
		s.waitForFlush(s.owner)
		s.waitForEpochStart(2)
		s.require(s.Wait(s.Send(s.GetOwner(0), s.newPut("key", "second"))).IsOK(), "the second write to succeed")
		retry := s.Send(s.GetOwner(0), new(*create))
		s.RunFor(settleTime)
		s.requireValue(s.Wait(s.Send(s.GetOwner(0), s.newGet("key"))), "second")
		s.require(!retry.IsDone, "the read to pass the held rejection")
		s.Wait(retry)
		for _, n := range s.Nodes {
			n.Restart()
		}
		flushes.Remove()
		s.partitions[0].Heal()
		s.requireValue(s.Execute(s.newGet("key")), "first")
		s.requireCode(retry, record.CodeOutcomeUnknown)
	})
}
