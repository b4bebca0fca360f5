package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestScenarioSegmentAfterPreviewIsRecovered(t *testing.T) {
	t.Parallel()
	for _, restartsNewOwner := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsNewOwner=", restartsNewOwner), func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				sequence := faultSequence{&run{Cluster: s.Cluster}}
				writes := sequence.outdatePreview(restartsNewOwner)
				s.require(len(writes) == 2 && writes[0].IsOK() && writes[1].IsOK(), "a loss report after two writes")
				for _, key := range []string{"late", "hedged"} {
					s.requireValue(s.Execute(s.NewGet(sequence.getAccount(), key)), "value")
				}
			})
		})
	}
}

// restartUntilLossReport restarts the replicas, and returns the new owner once its previews have led to a loss report.
// The seals of that owner stay held.
func (s *scenario) restartUntilLossReport() (recoverer *Process, seals *interception) {
	s.t.Helper()
	seals = s.matchRequests(Hold, func(request *BucketRequest) bool {
		return isSealPut(request) && (recoverer == nil || request.Process == recoverer)
	})
	faultSequence{&run{Cluster: s.Cluster}}.restartOnceDown([]*Process{s.owner, s.first, s.second})
	s.waitUntil("a loss report", func() bool { return len(s.checker.shards[0].lossReports) > 0 })
	s.require(seals.hasMatched() && s.getStartedEpoch() <= 1, "a recovery that awaits its seals")
	return s.GetOwner(0), seals
}

// A second recovery completes and checkpoints while the first is paused between its previews and its seals.
func TestScenarioPausedRecoveryResumesAfterNextOwner(t *testing.T) {
	t.Parallel()
	for _, isSegmentStored := range []bool{false, true} {
		t.Run(fmt.Sprint("isSegmentStored=", isSegmentStored), func(t *testing.T) {
			runScenario(t, newCheckpointSettings(), func(s *scenario) {
				s.matchFlushes(Drop, s.first, s.second)
				segment := s.matchFlushes(Hold, s.owner)
				s.putAt(s.owner, "late", "value")
				s.waitUntil("a held segment", segment.hasMatched)
				paused, seals := s.restartUntilLossReport()
				pausedEpoch := s.GetConfig(0).Epoch
				paused.Pause()
				if isSegmentStored {
					segment.removeAndRelease()
				} else {
					delete(s.acknowledged, "late")
				}
				s.waitForEpochStart(pausedEpoch + 1)
				written := s.put("successor", "value")
				s.RunFor(2 * FailoverDeadline)
				s.require(!written.IsAfter(s.GetCheckpoint(0)), "a checkpoint of the next owner")

				hiddenMap := s.hideMapFrom(paused)
				segment.removeAndRelease()
				seals.removeAndRelease()
				paused.Resume()
				s.requireNoResult(s.Send(paused, s.newGet("successor")), s.Send(paused, s.newPut("stale", "value")))
				s.RunFor(FailoverDeadline)
				// Collection has freed the previewed slot again, so the paused recovery's seal takes it.
				s.require(!isSegmentStored || s.Coverage[PathVoidSeal] > 0 &&
					!s.checker.shards[0].getEpoch(pausedEpoch).isStarted, "a void seal that confirms no preview")
				hiddenMap.Remove()
				s.require(isSegmentStored == (len(s.Execute(s.newGet("late")).GetRows()) == 1),
					"the late write exactly if its segment preceded the first seal")
			})
		})
	}
}

// A follower crashes with its clean seal in flight, which then takes the previewed slot. P1 now covers a write that
// only silent witnesses hold, so the recovery must wait for them despite its loss report.
func TestScenarioCleanSealAfterPreviewAwaitsWitnesses(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.matchFlushes(Drop, s.owner, s.second)
		s.dropEntriesTo(s.first)
		s.putAt(s.owner, "hedged", "value")
		frozen := s.freezeMap()
		s.owner.Crash()
		s.second.Crash()
		for _, witness := range s.witnesses {
			witness.Pause()
		}
		cleanSeal := s.matchRequests(Hold, func(request *BucketRequest) bool {
			return isSealPut(request) && request.Process == s.first
		})
		s.first.Stop()
		s.waitUntil("a held clean seal", cleanSeal.hasMatched)
		s.first.Crash()
		frozen.Remove()
		_, seals := s.restartUntilLossReport()
		cleanSeal.removeAndRelease()
		s.RunFor(settleTime)
		s.require(s.checker.getStream(s.first.Incarnation).isClean, "the clean seal in the previewed slot")
		seals.removeAndRelease()
		s.RunFor(FailoverDeadline)
		s.require(s.getStartedEpoch() <= 1, "no start while the witnesses are paused")
	})
}

func TestScenarioPreviewAwaitsListingOfTables(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.require((&run{Cluster: s.Cluster}).delayTableListing(), "a loss report during the listing")
	})
}

// The requests of an outage fail one after another for seconds after its end.
func TestScenarioHungPollRepeatsNoStreamCheck(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		s.RunFor(FailoverDeadline)
		frozen := s.freezeMap()
		s.isolate(s.second)
		// Only the polls of a candidate for controller have several attempts.
		s.RunFor(FailoverDeadline)
		isPoll := func(request *BucketRequest) bool {
			return request.Process == s.second && request.Key == clustermap.Key && request.Method == MethodGet
		}
		// No further poll starts beside these, so each round fails one attempt of each. Two of the last attempts hang.
		const pollCount, attemptCount = 4, 8
		earlier := s.matchRequests(Hang, isPoll)
		for round := 1; round < attemptCount; round++ {
			s.waitUntil("an attempt of each poll", func() bool { return earlier.matchCount == round*pollCount })
			earlier.Release()
		}
		earlier.Remove()
		hung := s.matchRequests(Hang, isPoll)
		s.waitUntil("two hung polls", func() bool { return hung.matchCount == 2 })
		hung.Remove()
		failed := s.matchRequests(Drop, isPoll)
		s.waitUntil("two failed polls", func() bool { return failed.matchCount == 2 })
		failed.Remove()
		s.RunFor(FailoverDeadline)
		checks := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Process == s.second && request.Method == MethodList && request.Key == "streams/"
		})
		hung.Release()
		s.RunFor(2 * time.Second)
		s.require(!checks.hasMatched(), "no further listing of the streams")
		frozen.Remove()
	})
}
