package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// warmSuccessor stores a marked record, and returns the successor once that is on its disk.
func (s *scenario) warmSuccessor() *Process {
	successor := s.byIncarnation[s.GetMap().GetSuccessor(0)]
	s.put("key", erasedValue)
	s.waitUntil("the value on the successor's disk", func() bool { return s.isValueCached(successor) })
	s.RunFor(FailoverDeadline)
	return successor
}

func (s *scenario) matchShardGets(action Action, p *Process, keyPrefix string) *interception {
	return s.matchRequests(action, func(request *BucketRequest) bool {
		return request.Process == p && request.Method == MethodGet && strings.HasPrefix(request.Key, keyPrefix)
	})
}

func TestScenarioSuccessorServesFromItsDisk(t *testing.T) {
	for name, endOwner := range map[string]func(*Process){"crash": (*Process).Crash, "stop": (*Process).Stop} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newErasureSettings(), func(s *scenario) {
				successor := s.warmSuccessor()
				gets := s.matchShardGets(Pass, successor, "shards/0/tables/")
				endOwner(s.owner)
				s.waitUntil("the takeover", func() bool { return s.GetOwner(0) == successor })
				s.requireAcknowledgedValues()
				s.require(!gets.hasMatched(), "no GET of a table")
			})
		})
	}
}

func TestScenarioStaleSuccessorServesNewValues(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		successor := s.warmSuccessor()
		gets := s.matchShardGets(Drop, successor, "shards/0/")
		for _, value := range strings.Fields("a b c d e f") {
			s.put("key", value)
			s.RunFor(3 * s.Settings.Storage.CheckpointAge)
		}
		s.require(s.isValueCached(successor), "the old value on the successor's disk")
		s.owner.Crash()
		gets.Remove()
		s.requireAcknowledgedValues()
	})
}

func TestScenarioSuccessorWithDamagedDiskServesRightValues(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		successor := s.warmSuccessor()
		gets := s.matchShardGets(Pass, successor, "shards/0/tables/")
		for _, content := range successor.disk.Files {
			content[0] ^= 1
		}
		s.owner.Crash()
		s.requireAcknowledgedValues()
		s.require(gets.hasMatched(), "a GET of the damaged table")
	})
}

func TestScenarioErasurePurgesSuccessor(t *testing.T) {
	t.Run("by hints", func(t *testing.T) {
		runScenario(t, newErasureSettings(), func(s *scenario) {
			successor := s.warmSuccessor()
			s.deleteAccount()
			s.waitUntil("the purge", func() bool { return !s.isValueCached(successor) })
		})
	})
	t.Run("without hints", func(t *testing.T) {
		runScenario(t, newErasureSettings(), func(s *scenario) {
			s.matchFramesTo(Drop, wire.FrameCacheHint, s.first, s.second)
			successor := s.warmSuccessor()
			s.deleteAccount()
			s.waitUntil("the purge", func() bool { return !s.isValueCached(successor) })
		})
	})
	t.Run("before it is reported", func(t *testing.T) {
		// The successor must keep its tables until all PUTs have expired.
		settings := newErasureSettings()
		settings.Storage.ErasureDelay = 18 * time.Minute
		runScenario(t, settings, func(s *scenario) {
			successor := s.warmSuccessor()
			gets := s.matchShardGets(Drop, successor, "shards/0/")
			isErased := s.deleteAccount()
			s.RunFor(stepTimeout + settings.getSettlingTime())
			s.require(!s.isValueStored() && s.isValueCached(successor), "the value only on the successor's disk")
			s.require(!isErased(), "no report of the erasure")
			gets.Remove()
			s.waitUntilErased(isErased)
			s.require(!s.isValueCached(successor), "no value on the successor's disk")
		})
	})
}

// The simulator charges no processor time. A takeover that had nothing to index shows in the request IDs, of which it
// loads only the last seconds.
func TestScenarioSuccessorTakesOverWithIndexedLog(t *testing.T) {
	settings := NewSettings(6)
	settings.Storage.CheckpointAge = time.Hour
	runScenario(t, settings, func(s *scenario) {
		successor := s.byIncarnation[s.GetMap().GetSuccessor(0)]
		for index := range 20 {
			s.put(fmt.Sprint("key", index), "value")
			s.RunFor(time.Second)
		}
		ownerBytes := s.owner.Core.GetSnapshot().Storage.RequestBytes
		s.require(successor.Core.GetSnapshot().Storage.MemtableBytes == 0, "no use of the successor's memtable limit")
		s.owner.Crash()
		s.waitForEpochStart(2)
		s.requireValue(s.Execute(s.newGet("key0")), "value")
		successorBytes := successor.Core.GetSnapshot().Storage.RequestBytes
		s.require(0 < successorBytes && successorBytes < ownerBytes/4,
			"only the last request IDs on the successor, which has %d of %d bytes", successorBytes, ownerBytes)
	})
}
