package sim

import (
	"slices"
	"testing"
)

func TestScenarioWaitingShardKeepsNoSegment(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		checkpoints := s.matchRequests(Drop, isManifestPut)
		s.put("only in a remnant", "value")
		s.waitForFlush(s.owner)
		replicas := []*Process{s.owner, s.first, s.second}
		for _, p := range replicas {
			p.CrashSilently()
		}
		checkpoints.Remove()
		s.waitUntil("the expiry of all segments", func() bool {
			return !slices.ContainsFunc(replicas, func(p *Process) bool { return s.countSegments(p) > 0 })
		})
		for _, p := range replicas {
			p.Node.Restart()
		}
		s.requireAcknowledgedValues()
		s.waitUntil("the deletion of the remnant", func() bool { return len(s.ListKeys(getStreamPrefix(s.owner)+"remnants/")) == 0 })
	})
}
