package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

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
