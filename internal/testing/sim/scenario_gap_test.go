package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

// pauseOwnerWithGap leaves slotCount free slots before a stored segment of the owner. Their entries
// are checkpointed only after it returns. The result holds their PUTs.
func (s *scenario) pauseOwnerWithGap(slotCount int) *interception {
	var gapKeys []string
	checkpoints := s.matchRequests(Drop, isManifestPut)
	hung := s.matchRequests(Hold, func(request *BucketRequest) bool {
		if request.Process != s.owner || !isSegmentPut(request) {
			return false
		}
		if len(gapKeys) < slotCount && !slices.Contains(gapKeys, request.Key) {
			gapKeys = append(gapKeys, request.Key)
		}
		return slices.Contains(gapKeys, request.Key)
	})
	for index := range slotCount {
		s.put(fmt.Sprint("in the gap ", index), "value")
		s.waitUntil("a hung PUT", func() bool { return len(gapKeys) > index })
	}
	s.put("after the gap", "value")
	s.waitUntil("a later segment", func() bool {
		return slices.ContainsFunc(s.ListKeys(getStreamPrefix(s.owner)+"log/"), func(key string) bool {
			return key > slices.Max(gapKeys)
		})
	})
	s.owner.Pause()
	s.RunFor(FailoverDeadline)
	checkpoints.Remove()
	return hung
}

func (s *scenario) waitForSegmentDeletion(p *Process) {
	s.t.Helper()
	s.waitUntil("the deletion of all segments", func() bool { return s.countSegments(p) == 0 })
}

func (s *scenario) declareDeadAndWaitForSeal(p *Process) {
	s.t.Helper()
	s.DeclareDead(p, FailoverDeadline)
	s.waitUntil("a seal", func() bool { return s.checker.getStream(p.Incarnation).isSealed })
}

func TestScenarioGapOfSilentProcessKeepsNoSegment(t *testing.T) {
	for name, endSilence := range map[string]func(s *scenario, hung *interception){
		"resumed": func(s *scenario, hung *interception) {
			hung.removeAndRelease()
			s.owner.Resume()
			s.RunFor(FailoverDeadline)
			s.require(!s.owner.IsEnded(), "the process to keep running")
			s.waitForSegmentDeletion(s.owner)
		},
		"restarted": func(s *scenario, hung *interception) {
			hung.removeAndRelease()
			s.owner.Node.Restart()
		},
		"late PUT": func(s *scenario, hung *interception) {
			hung.removeAndRelease()
			s.waitUntil("the late segment", func() bool { return s.countSegments(s.owner) > 0 })
			s.RunFor(logstream.SweepInterval)
			s.require(s.countSegments(s.owner) == 0, "the deletion of the late segment")
		},
		"declared dead": func(s *scenario, hung *interception) {
			s.declareDeadAndWaitForSeal(s.owner)
			hung.removeAndRelease()
			s.owner.Resume()
			s.waitUntil("the exit of the process", s.owner.IsEnded)
		},
		"cold start": func(s *scenario, _ *interception) { s.restartFromBucket() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newCheckpointSettings(), func(s *scenario) {
				hung := s.pauseOwnerWithGap(1)
				s.waitForSegmentDeletion(s.owner)
				s.require(!s.checker.getStream(s.owner.Incarnation).isSealed, "the stream to have no seal")
				endSilence(s, hung)
				s.RunFor(FailoverDeadline)
				s.put("after the silence", "value")
			})
		})
	}
}

// The gap has two slots. The filler of the second is stored, and that of the first applies late.
func TestScenarioFillerLosesRaceForSlot(t *testing.T) {
	for name, takeSlot := range map[string]func(s *scenario, hung *interception){
		"writer": func(s *scenario, hung *interception) {
			hung.removeAndRelease()
			s.owner.Resume()
			s.waitForFlush(s.owner)
			s.RunFor(FailoverDeadline)
			s.require(!s.owner.IsEnded(), "the writer to accept the filler")
		},
		"seal": func(s *scenario, _ *interception) { s.declareDeadAndWaitForSeal(s.owner) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newCheckpointSettings(), func(s *scenario) {
				hung, stream := s.pauseOwnerWithGap(2), s.checker.getStream(s.owner.Incarnation)
				gap := stream.flushedCount
				filler := s.matchRequests(ApplyLate, func(request *BucketRequest) bool {
					id, sequence, _ := parseSlotKey(request.Key)
					return isSegmentPut(request) && request.Process != s.owner &&
						id == s.owner.Incarnation && sequence == gap
				})
				s.waitUntil("the PUT of a filler for the first slot", filler.hasMatched)
				s.require(stream.segments[gap+1] != nil, "a filler in the second slot")
				takeSlot(s, hung)
				filler.removeAndRelease()
				s.RunFor(logstream.SweepInterval)
				s.require(s.countSegments(s.owner) == 0, "the deletion of all segments")
			})
		})
	}
}
