package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A superseded owner has flushed a write that a later epoch reports as lost. The write returns only if that epoch is
// lost too, with a report that names a revision after the write.
func TestStreamOfSupersededOwnerUndoesLossOnlyWithAnotherReport(t *testing.T) {
	for name, hasSecondLoss := range map[string]bool{"flushed takeover": false, "second loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := newInSyncScenarioSettings()
			settings.NodeCount = 12
			s := startScenario(t, settings)
			s.RunFor(FailoverDeadline)
			revision, flushes := s.loseWriteBesideSupersededOwner()
			s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
			if !hasSecondLoss {
				flushes.Remove()
				s.waitForFlush(s.GetOwner(0))
			}
			reportCount := len(s.GetMap().LossReports)
			s.crashAllNodes()
			s.rules = nil
			s.restartFromBucket()
			read := s.Execute(s.newGet("key"))
			if !hasSecondLoss {
				s.requireCode(read, record.CodeNotFound)
				return
			}
			s.requireValue(read, "witnessed")
			reports := s.GetMap().LossReports
			s.require(len(reports) > reportCount && !revision.IsAfter(reports[len(reports)-1].LastPosition),
				"another report that keeps %v, but got %+v", revision, reports)
		})
	}
}

// loseWriteBesideSupersededOwner lets an owner inherit a write from witnesses, flush it, and fall silent before any
// follower has it. The next owner hears no witness. All other flushes fail until the result is removed.
func (s *scenario) loseWriteBesideSupersededOwner() (record.Position, *interception) {
	var superseded *Process
	flushes := s.matchRequests(Drop, func(request *BucketRequest) bool {
		return isSegmentPut(request) && request.Process != superseded ||
			request.Method == MethodPut && strings.HasSuffix(request.Key, "/answers")
	})
	witnesses, epoch := s.GetWitnesses(0), s.GetConfig(0).Epoch
	s.dropEntriesTo(s.second)
	revision := s.put("key", "witnessed")
	delete(s.acknowledged, "key")
	s.matchFrames(Drop, func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && (superseded == nil || frame.From == superseded) ||
			frame.Type == wire.FrameHedge && (superseded == nil || frame.From == superseded)
	})
	for _, p := range []*Process{s.owner, s.first, s.second} {
		p.Node.Restart()
	}
	s.waitForEpochStart(epoch + 1)
	superseded = s.GetOwner(0)
	s.waitForFlush(superseded)
	s.require(!slices.ContainsFunc(s.GetFollowers(0), func(p *Process) bool { return slices.Contains(witnesses, p) }),
		"followers without the write")
	pauseProcesses(append(witnesses, superseded))
	return revision, flushes
}

// The witnesses' answers reach the bucket after a loss report, whose epoch never starts. The second follower answers
// both recoveries.
func TestScenarioLateAnswerOfDeadWitnessUndoesNoLoss(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		answers := s.matchRequests(ApplyLate, func(request *BucketRequest) bool {
			return request.Method == MethodPut && isAnswersKey(request.Key)
		})
		s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses...)
		s.putHedged()
		delete(s.acknowledged, "key")
		s.crashPair()
		s.waitUntil("a witness's answer", answers.hasMatched)
		s.RunFor(time.Second)
		s.restartAndAwaitDeath(append([]*Process{s.owner, s.first}, s.witnesses...)...)
		s.waitUntil("a loss report", func() bool { return len(s.GetMap().LossReports) > 0 })
		reporter := s.GetOwner(0)
		reporter.Pause()
		answers.removeAndRelease()
		s.waitUntil("another owner", func() bool { return s.GetOwner(0) != reporter })
		s.RunFor(time.Second)
		reporter.Resume()
		s.requireCode(s.Execute(s.newGet("key")), record.CodeNotFound)
	})
}

// The report comes from a preview. The follower's and the witnesses' answers suffice for the next recovery, but only
// the owner's stream shows that the write is durable.
func TestScenarioLateAnswerBesideSegmentAfterPreviewKeepsWrite(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		answers := s.matchRequests(ApplyLate, func(request *BucketRequest) bool {
			return request.Method == MethodPut && isAnswersKey(request.Key)
		})
		s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses...)
		s.matchFlushes(Drop, s.first)
		segment, seals := s.matchFlushes(ApplyLate, s.owner), s.matchRequests(Hold, isSealPut)
		s.putOnPair("key")
		s.waitUntil("a segment in flight", segment.hasMatched)
		s.crashPair()
		s.waitUntil("a witness's answer", answers.hasMatched)
		s.RunFor(time.Second)
		s.restartAndAwaitDeath(append([]*Process{s.owner, s.first}, s.witnesses...)...)
		s.waitUntil("a loss report", func() bool { return len(s.GetMap().LossReports) > 0 })
		reporter := s.GetOwner(0)
		reporter.Pause()
		segment.removeAndRelease()
		answers.removeAndRelease()
		streamReads := s.matchRequests(Hold, func(request *BucketRequest) bool {
			_, _, isSlot := parseSlotKey(request.Key)
			return isSlot && request.Method == MethodGet
		})
		s.waitUntil("another owner", func() bool { return s.GetOwner(0) != reporter })
		s.RunFor(5 * time.Second)
		s.require(streamReads.hasMatched(), "a slow read of the streams")
		streamReads.removeAndRelease()
		seals.removeAndRelease()
		reporter.Resume()
		s.requireValue(s.Execute(s.newGet("key")), s.acknowledged["key"])
	})
}
