package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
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

// A takeover reloads the log. The follower loses the shard again before its first flush as the owner, and is the only
// holder that can flush. The checker requires that flush within the deadline.
func TestScenarioBriefOwnershipKeepsFlushDeadline(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.matchFlushes(Drop, s.owner, s.second)
		s.dropEntriesTo(s.second)
		revision := s.put("key", "value")
		s.RunFor(2500 * time.Millisecond)
		s.publishEpoch(s.first, s.owner, s.second)
		s.waitForEpochStart(2)
		s.publishEpoch(s.owner, s.first, s.second)
		s.require(!s.checker.shards[0].isStored(revision), "no flush before the second takeover")
		s.RunFor(logstream.FlushDeadline / 2)
		s.require(s.checker.shards[0].isStored(revision), "a flush within the deadline")
	})
}

func TestScenarioOverdueWriteIsFlushedWhileGetsHang(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		const value = "overdue value"
		flushes := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return isSegmentPut(request) && bytes.Contains(request.Data, []byte(value))
		})
		s.put("key", value)
		for _, p := range s.processes {
			p.Pause()
		}
		s.RunFor(guarantee.FlushDeadline + time.Second)
		s.require(!flushes.hasMatched(), "no flush before the resume")
		gets := s.injectBucketFault(bucketFault{MethodGet, Hang, 8 * time.Second}, s.processes...)
		for _, p := range s.processes {
			p.Resume()
		}
		s.require(s.RunUntil(guarantee.FlushDeadline, flushes.hasMatched), "a flush within the deadline")
		gets.Remove()
	})
}

// The requests of a check that began during the outage would hang until their timeouts.
func TestStreamCheckWaitsForNoRequestOfOutage(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		outage := s.matchRequests(Drop, func(request *BucketRequest) bool { return request.Method != MethodList })
		listings := s.matchRequests(Hang, func(request *BucketRequest) bool { return request.Method == MethodList })
		s.RunFor(3 * time.Second)
		for _, p := range s.listUpProcesses() {
			if p != s.second {
				p.Node.Restart()
			}
		}
		s.RunFor(5 * time.Second)
		outage.Remove()
		listings.Remove()
		s.require(s.RunUntil(3*time.Second, func() bool { return s.checker.isDead(s.owner) }), "an update of the map")
		listings.Release()
	})
}
