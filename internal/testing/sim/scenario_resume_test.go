package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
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

func TestScenarioLateSegmentOfSilentProcessIsRefusedAfterErasure(t *testing.T) {
	settings := newErasureSettings()
	settings.Storage.CheckpointAge = 10 * time.Second
	runScenario(t, settings, func(s *scenario) {
		late := s.matchFlushes(ApplyLate, s.owner)
		s.put("key", erasedValue)
		s.waitUntil("the owner's PUT", late.hasMatched)
		s.owner.CrashSilently()
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		late.removeAndRelease()
		s.require(!s.RunUntil(time.Second, s.isValueStored), "no object with the erased value")
	})
}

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
		s.require(!s.RunUntil(FailoverDeadline, s.isValueStored), "no object with the erased value without the map")
		gets.removeAndRelease()
		s.require(!s.RunUntil(FailoverDeadline, s.isValueStored), "no object with the erased value with the map")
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
