package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// newLatePutSettings has a bucket against whose late PUTs only listings help.
func newLatePutSettings() Settings {
	settings := newErasureSettings()
	settings.IgnoresExpiry = true
	return settings
}

// storeSegmentOfRemovedOwner stores an erased value once its writer has left the map and beforePut has run.
func (s *scenario) storeSegmentOfRemovedOwner(beforePut func()) (isErased func() bool) {
	s.t.Helper()
	late := s.matchFlushes(ApplyLate, s.owner)
	s.put("key", "in the slot of the seal")
	s.waitUntil("the owner's first PUT", late.hasMatched)
	s.put("key", erasedValue)
	s.waitUntil("the owner's second PUT",
		func() bool { return len(s.checker.getStream(s.owner.Incarnation).submitted) > 1 })
	s.owner.Node.Restart()
	s.RunFor(FailoverDeadline)
	isErased = s.deleteAccount()
	s.waitUntilErased(isErased)
	s.waitUntil("the owner's removal", func() bool { return s.GetMap().FindMember(s.owner.Incarnation) == nil })
	beforePut()
	late.removeAndRelease()
	s.waitUntil("the late segment", s.isValueStored)
	return isErased
}

func (s *scenario) damageOwnerBound() {
	key := getStreamPrefix(s.owner) + "bound"
	s.waitUntil("a trim", func() bool { return s.GetObject(key) != nil })
	s.SetObject(key, []byte("damaged"))
}

func TestScenarioDamagedBoundStopsNoErasure(t *testing.T) {
	for _, state := range []string{"running", "restarted"} {
		t.Run(state, func(t *testing.T) {
			runScenario(t, newErasureSettings(), func(s *scenario) {
				s.damageOwnerBound()
				s.put("key", erasedValue)
				s.waitUntil("a flush", s.isValueStored)
				if state == "restarted" {
					s.owner.Node.Restart()
					s.damageOwnerBound()
				}
				s.waitUntilErased(s.deleteAccount())
				s.require(!s.isValueStored(), "no object with the value")
			})
		})
	}
}

func TestScenarioDamagedBoundKeepsNoLateSegment(t *testing.T) {
	runScenario(t, newLatePutSettings(), func(s *scenario) {
		s.waitUntilErased(s.storeSegmentOfRemovedOwner(s.damageOwnerBound))
		s.require(!s.isValueStored(), "no object with the value")
	})
}

func TestScenarioLateSegmentOfRemovedProcessIsSwept(t *testing.T) {
	runScenario(t, newLatePutSettings(), func(s *scenario) {
		s.storeSegmentOfRemovedOwner(func() {})
		s.RunFor(time.Minute + time.Second)
		s.require(!s.isValueStored(), "a sweep within a minute")
	})
}

func TestScenarioErasureCheckFindsLateSegmentOfLongRemovedProcess(t *testing.T) {
	settings := newLatePutSettings()
	settings.Storage.CheckpointAge = logstream.SweepInterval
	for name, beforePut := range map[string]func(*scenario){
		"after 25 minutes": func(s *scenario) { s.RunFor(25 * time.Minute) },
		"after restart":    func(s *scenario) { s.restartFromBucket(); s.RunFor(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, settings, func(s *scenario) {
				s.waitUntilErased(s.storeSegmentOfRemovedOwner(func() { beforePut(s) }))
				s.require(!s.isValueStored(), "no object with the value")
			})
		})
	}
}

func TestScenarioRestartsPostponeNoSweep(t *testing.T) {
	settings := newLatePutSettings()
	settings.Storage.CheckpointAge = logstream.SweepInterval
	runScenario(t, settings, func(s *scenario) {
		s.storeSegmentOfRemovedOwner(func() {})
		for range 2 {
			s.restartFromBucket()
			s.RunFor(logstream.SweepInterval / 2)
		}
		s.require(!s.isValueStored(), "a sweep within %v", logstream.SweepInterval)
	})
}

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

// eraseBesideLateSegment erases a value whose crashed owner has a PUT of it in flight, until the result is released.
func (s *scenario) eraseBesideLateSegment() *interception {
	late := s.matchFlushes(ApplyLate, s.owner)
	s.put("key", erasedValue)
	s.waitUntil("the owner's PUT", late.hasMatched)
	s.owner.CrashSilently()
	s.RunFor(FailoverDeadline)
	s.waitUntilErased(s.deleteAccount())
	return late
}

func TestScenarioLateSegmentOfSilentProcessIsRefusedAfterErasure(t *testing.T) {
	settings := newErasureSettings()
	settings.Storage.CheckpointAge = 10 * time.Second
	runScenario(t, settings, func(s *scenario) {
		late := s.eraseBesideLateSegment()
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

func TestScenarioErasureOutlastsFaultOfBucket(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"missing map": func(s *scenario) {
			for _, key := range s.ListKeys(clustermap.Key) {
				s.RemoveObject(key)
			}
		},
		"clock steps back": func(s *scenario) { s.bucketClockOffset = -s.Now() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newErasureSettings(), func(s *scenario) {
				late := s.matchFlushes(ApplyLate, s.owner)
				s.put("key", "in the slot of the seal")
				s.waitUntil("the owner's first PUT", late.hasMatched)
				paused := s.owner
				s.put("key", erasedValue)
				s.RunFor(10 * time.Millisecond)
				maps := s.matchFramesTo(Drop, wire.FrameMap, paused)
				paused.Pause()
				s.isolate(paused)
				s.RunFor(FailoverDeadline)
				s.waitUntilErased(s.deleteAccount())
				injectFault(s)
				late.removeAndRelease()
				paused.Resume()
				s.require(!s.RunUntil(time.Minute, s.isValueStored), "no object with the erased value")
				s.bucketClockOffset = 0
				s.RestoreObjects()
				maps.Remove()
			})
		})
	}
}

// The PUT has left its sender, and the bucket gets the same request at the same date as if it were not late.
func TestScenarioErasureOutlastsStepOfClockBeforeLatePut(t *testing.T) {
	settings := newErasureSettings()
	settings.Storage.CheckpointAge = 10 * time.Second
	runScenario(t, settings, func(s *scenario) {
		late := s.eraseBesideLateSegment()
		s.bucketClockOffset = -s.Now()
		late.removeAndRelease()
		var err error
		if s.RunUntil(time.Second, s.isValueStored) {
			err = errors.New("the erased value has returned")
		}
		knownbug.ExpectFailure(s.t, "bucket-faults-undo-erasure", "has returned", err)
		s.bucketClockOffset = 0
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
