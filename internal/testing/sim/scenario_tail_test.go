package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

// putInSegments writes one record into each of count segments of the owner.
func (s *scenario) putInSegments(prefix string, count int) {
	for index := range count {
		s.put(prefix+strconv.Itoa(index), "value")
		s.waitForFlush(s.owner)
	}
}

func newLongLogSettings() Settings {
	settings := newQuorumScenarioSettings()
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	return settings
}

func TestScenarioSurvivorReadsOnlyEndOfDeadStreams(t *testing.T) {
	const segmentCount = 60
	runScenario(t, newLongLogSettings(), func(s *scenario) {
		s.putInSegments("key", segmentCount)
		reads := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Method == MethodGet && strings.HasPrefix(request.Key, getStreamPrefix(s.owner))
		})
		s.owner.Node.Restart()
		s.first.Node.Restart()
		s.requireAcknowledgedValues()
		s.require(reads.hasMatched() && reads.matchCount < segmentCount/2,
			"few reads of the owner's stream, but got %d", reads.matchCount)
	})
}

func TestScenarioSurvivorFarBehindReadsWholeStreams(t *testing.T) {
	runScenario(t, newLongLogSettings(), func(s *scenario) {
		s.putInSegments("early", 2)
		lost := s.dropEntriesTo(s.second)
		s.putInSegments("late", 20)
		s.require(lost.hasMatched() && s.GetOwner(0) == s.owner, "the survivor to miss the entries of one epoch")
		s.owner.Node.Restart()
		s.first.Node.Restart()
		lost.Remove()
		s.requireAcknowledgedValues()
	})
}
