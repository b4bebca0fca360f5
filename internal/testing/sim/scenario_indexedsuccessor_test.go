package sim

import (
	"fmt"
	"testing"
	"time"
)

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
