package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

var erasedValue = formatMarker(0)

func newErasureSettings() Settings {
	settings := newCheckpointSettings()
	// The wait for PUTs to expire is a sixth of the delay.
	settings.Storage.ErasureDelay = 3 * time.Minute
	settings.CacheMemoryBytes, settings.CacheDiskBytes = 1<<18, 1<<26
	return settings
}

func hasErasedValue(data []byte) bool { return len(listMarkers(data)) > 0 }

func (s *scenario) isValueCached(p *Process) bool {
	for _, content := range p.Node.Disk.Files {
		if hasErasedValue(content) {
			return true
		}
	}
	return false
}

func (s *scenario) isValueStored() bool {
	return slices.ContainsFunc(s.ListKeys(""), func(key string) bool {
		return hasErasedValue(s.bucket.objects[key].data)
	})
}

// deleteAccount returns a function that asks all members that are up whether the account is erased.
func (s *scenario) deleteAccount() (isErased func() bool) {
	call := s.Execute(s.NewWrite(record.WriteHeader{Account: []byte(scenarioAccount), DeleteAccount: true}))
	s.require(call.IsOK(), "the deletion to succeed")
	clear(s.acknowledged)
	return func() bool {
		query := record.Query{
			Kind: record.QueryErasure, Account: []byte(scenarioAccount),
			Deletion: call.GetRevision(), MapVersion: s.GetMap().Version,
		}
		var calls []*Call
		for _, p := range s.processes {
			if s.GetMap().GetState(p.Incarnation) == clustermap.Up {
				calls = append(calls, s.Send(p, s.NewQuery(query)))
			}
		}
		s.RunFor(attemptTimeout)
		return isErasureReported(calls)
	}
}

func (s *scenario) waitUntilErased(isErased func() bool) {
	s.t.Helper()
	timeout := stepTimeout + s.Settings.getSettlingTime()
	for deadline := s.now + timeout; !isErased(); {
		s.require(s.now < deadline, "a reported erasure within %v", timeout)
	}
}

func isTablePut(request *BucketRequest) bool {
	return strings.Contains(request.Key, "/tables/") && len(request.Data) > 0
}

func TestScenarioReportedErasureCoversCacheOfFormerOwner(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			settings := newErasureSettings()
			settings.ClusterVersion = version
			runScenario(t, settings, func(s *scenario) {
				s.put("key", erasedValue)
				s.waitUntil("a cached value", func() bool { return s.isValueCached(s.owner) })
				disk, isErased := s.owner.disk.Clone(), s.deleteAccount()
				s.waitUntilErased(isErased)
				// A spare that starts with a copy of the owner's disk holds tables that it will never claim.
				node := s.spares[0].Node
				node.Disk = disk
				p := node.Restart()
				s.waitUntil("the join", func() bool { return s.GetMap().GetState(p.Incarnation) == clustermap.Up })
				s.waitUntilErased(isErased)
				s.require(!slices.ContainsFunc(s.processes, s.isValueCached), "no cache with the value")
			})
		})
	}
}

func TestScenarioDrainedNodePurgesItsCache(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		s.put("key", erasedValue)
		s.waitUntil("a cached value", func() bool { return s.isValueCached(s.owner) })
		s.Drain(s.owner.Node)
		s.waitUntil("the end of the drain", func() bool { return !s.GetMap().IsNeeded(s.owner.Incarnation) })
		s.owner.Stop()
		s.waitUntil("the exit", s.owner.IsEnded)
		s.require(len(s.owner.Node.Disk.Files) == 0, "an empty cache directory")
	})
}

func TestScenarioCleanStopWaitsForTablePut(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		puts := s.matchRequests(Hold, isTablePut)
		s.put("key", erasedValue)
		s.waitUntil("a table's PUT", puts.hasMatched)
		puts.Remove()
		s.owner.Stop()
		s.waitUntil("the handoff", func() bool { return !s.GetMap().IsNeeded(s.owner.Incarnation) })
		s.RunFor(3 * time.Second)
		s.require(!s.owner.IsEnded(), "no exit while the PUT is in flight")
		puts.Release()
		s.waitUntilErased(s.deleteAccount())
		s.require(!s.isValueStored(), "no object with the value")
	})
}

func TestScenarioErasureIsNotReportedOverLatePut(t *testing.T) {
	for name, isLate := range map[string]func(*BucketRequest) bool{"table": isTablePut, "segment": isSegmentPut} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newLatePutSettings(), func(s *scenario) {
				puts := s.matchRequests(Duplicate, func(r *BucketRequest) bool {
					return r.Process == s.owner && isLate(r)
				})
				s.put("key", erasedValue)
				s.waitUntil("a cached value", func() bool { return s.isValueCached(s.owner) })
				puts.Remove()
				s.owner.Stop()
				s.waitUntil("the exit", s.owner.IsEnded)
				isErased := s.deleteAccount()
				s.RunFor(stepTimeout)
				puts.Release()
				s.waitUntil("the late PUT", s.isValueStored)
				s.waitUntilErased(isErased)
				s.require(!s.isValueStored(), "no object with the value")
			})
		})
	}
}

func TestScenarioErasureIsNotReportedOverLateSegmentOfUpProcess(t *testing.T) {
	runScenario(t, newLatePutSettings(), func(s *scenario) {
		puts := s.matchFlushes(Duplicate, s.owner)
		s.put("key", erasedValue)
		s.waitUntil("a cached value", func() bool { return s.isValueCached(s.owner) })
		puts.Remove()
		isErased := s.deleteAccount()
		s.RunFor(stepTimeout)
		s.require(!s.isValueStored(), "the erasure before the late PUT")
		puts.Release()
		s.waitUntil("the late PUT", s.isValueStored)
		s.waitUntilErased(isErased)
		s.require(!s.isValueStored(), "no object with the value")
	})
}

func TestScenarioErasureOfDeletionBeyondTheLogIsNotFound(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		// A loss leaves the caller with such a revision.
		deletion := s.put("key", "value")
		deletion.Index += 5
		query := func() *Call {
			return s.Execute(s.NewQuery(record.Query{
				Kind: record.QueryErasure, Account: []byte(scenarioAccount),
				Deletion: deletion, MapVersion: s.GetMap().Version,
			}))
		}
		s.require(query().IsOK(), "no verdict from the deletion's own epoch")
		s.owner.Stop()
		s.waitUntil("the exit", s.owner.IsEnded)
		s.RunFor(stepTimeout)
		s.requireCode(query(), record.CodeNotFound)
	})
}

func TestErasureCheckDoesNotReadLaterValues(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		isErased := s.deleteAccount()
		s.waitUntilErased(isErased)
		value, random := make([]byte, 1<<19), rand.NewChaCha8([32]byte{})
		countGets := func(recordCount int) int {
			for index := range recordCount {
				_, _ = random.Read(value)
				s.put(fmt.Sprint("key", index), string(value))
			}
			s.RunFor(stepTimeout)
			gets := s.matchRequests(Pass, isGetOfTable)
			s.require(isErased(), "the erasure to stay confirmed")
			return gets.matchCount
		}
		s.RunFor(stepTimeout)
		if small, large := countGets(1), countGets(24); large > 2*small {
			s.t.Errorf("the check grew from %d to %d GETs", small, large)
		}
	})
}
