package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

func newCounterOperation(kind record.OperationKind, value []byte) record.Operation {
	return record.Operation{Kind: kind, Collection: []byte(defaultCollection), Key: counterNames[0], Value: value}
}

func TestComputedWritesNeedFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ClusterVersion = clusterversion.V4
	s := startScenario(t, settings)
	header := record.WriteHeader{Account: []byte("other")}
	var deletes []record.Operation
	for index := range record.MaxV4OperationCount + 1 {
		deletes = append(deletes, record.Operation{Collection: []byte("c"), Key: fmt.Append(nil, index), Delete: true})
	}
	newCalls := func() []*Call {
		return []*Call{
			s.NewWrite(header, newCounterOperation(record.OperationAdd, record.NewAddition(1).Encode())),
			s.NewWrite(header, deletes...),
			s.NewWrite(record.WriteHeader{Account: header.Account, IfAccountExists: true, DeleteAccount: true}),
		}
	}
	for _, call := range newCalls() {
		failure := s.Execute(call).Failure
		s.require(failure != nil && strings.Contains(failure.Message, "finalize-upgrade"), "a refusal at version 4")
	}
	s.FinalizeUpgrade()
	s.RunFor(FailoverDeadline)
	for _, call := range newCalls() {
		s.require(s.Execute(call).IsOK(), "a success at cluster version 5")
	}
}

// The checker compares each entry, reply and change with its model.
func TestComputedWritesMatchModel(t *testing.T) {
	t.Parallel()
	s := startScenario(t, NewSettings(3))
	load := startWorkload(s.Cluster)
	load.meanInterval, load.computedShare = 10*time.Millisecond, 0.7
	load.startConsumer(false)
	header := record.WriteHeader{Account: []byte("other")}
	for _, isValid := range []bool{true, false} {
		add := newCounterOperation(record.OperationAdd, record.NewAddition(math.MaxInt64).Encode())
		s.require(s.Execute(s.NewWrite(header, add)).IsOK() == isValid, "an overflow only at the second add")
	}
	s.RunFor(20 * time.Second)
	load.isPaused = true
	load.audit()
	s.require(s.Coverage[PathResolvedWrite] > 100, "many checked adds")
}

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
