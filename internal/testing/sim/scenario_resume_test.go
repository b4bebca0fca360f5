package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestScenarioResumedReplicaStoresNoErasedValue(t *testing.T) {
	for _, role := range []string{"owner", "follower"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, newErasureSettings(), func(s *scenario) {
				paused := map[string]*Process{"owner": s.owner, "follower": s.first}[role]
				s.put("key", erasedValue)
				s.RunFor(10 * time.Millisecond)
				maps := s.matchFramesTo(Drop, wire.FrameMap, paused)
				paused.Pause()
				s.isolate(paused)
				s.RunFor(FailoverDeadline)
				s.waitUntilErased(s.deleteAccount())
				stores := s.matchRequests(Pass, func(request *BucketRequest) bool {
					return hasErasedValue(request.Data)
				})
				paused.Resume()
				s.RunFor(FailoverDeadline)
				s.require(!stores.hasMatched(), "no PUT with the erased value")
				maps.Remove()
			})
		})
	}
}

// A PUT that has left its sender cannot be recalled, so the value returns until the next sweep.
func TestScenarioLateSegmentOfSilentProcessIsSweptWithinCheckpointAge(t *testing.T) {
	settings := newErasureSettings()
	settings.Storage.CheckpointAge = 10 * time.Second
	runScenario(t, settings, func(s *scenario) {
		late := s.matchFlushes(ApplyLate, s.owner)
		s.put("key", erasedValue)
		s.waitUntil("the owner's PUT", late.hasMatched)
		s.owner.CrashSilently()
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		s.RunFor(stepTimeout)
		late.removeAndRelease()
		var err error
		if s.RunUntil(time.Second, s.isValueStored) {
			err = errors.New("the bucket holds the erased value")
		}
		knownbug.ExpectFailure(s.t, "erased-bytes-return", "holds the erased value", err)
		s.RunFor(settings.Storage.CheckpointAge + time.Second)
		s.require(!s.isValueStored(), "a sweep to delete the late segment")
	})
}

// The flush of an overdue entry cannot wait for a map that does not come.
func TestScenarioResumedReplicaWithoutMapStoresNoErasedValue(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		paused := s.first
		s.put("key", erasedValue)
		s.RunFor(10 * time.Millisecond)
		maps := s.matchFramesTo(Drop, wire.FrameMap, paused)
		paused.Pause()
		s.isolate(paused)
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		gets := s.matchRequests(Hold, func(r *BucketRequest) bool {
			return r.Process == paused && r.Method == MethodGet
		})
		paused.Resume()
		var err error
		if s.RunUntil(FailoverDeadline, s.isValueStored) {
			err = errors.New("the bucket holds the erased value")
		}
		knownbug.ExpectFailure(s.t, "slow-map-read-restores-erased-bytes", "holds the erased value", err)
		gets.removeAndRelease()
		maps.Remove()
	})
}

// The entry waits in the connection, and so is new when the process reads it.
func TestScenarioEntryReceivedDuringPauseIsNotStoredAfterErasure(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		paused := s.first
		s.RunFor(FailoverDeadline)
		maps := s.matchFramesTo(Drop, wire.FrameMap, paused)
		paused.Pause()
		s.put("key", erasedValue)
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		stores := s.matchRequests(Pass, func(request *BucketRequest) bool { return hasErasedValue(request.Data) })
		gets := s.matchRequests(Hold, func(request *BucketRequest) bool {
			return request.Process == paused && request.Method == MethodGet
		})
		paused.Resume()
		s.RunFor(2 * time.Second)
		gets.removeAndRelease()
		s.RunFor(FailoverDeadline)
		s.require(!stores.hasMatched(), "no PUT with the erased value")
		maps.Remove()
	})
}

func TestScenarioOneFailedMapReadRestoresNoErasedValue(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		paused := s.first
		s.put("key", erasedValue)
		s.RunFor(10 * time.Millisecond)
		maps := s.matchFramesTo(Drop, wire.FrameMap, paused)
		paused.Pause()
		s.isolate(paused)
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		gets := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Process == paused && request.Method == MethodGet
		})
		paused.Resume()
		s.RunFor(100 * time.Millisecond)
		s.require(gets.hasMatched(), "a failed GET")
		gets.Remove()
		s.require(!s.RunUntil(FailoverDeadline, s.isValueStored), "no object with the erased value")
		maps.Remove()
	})
}
