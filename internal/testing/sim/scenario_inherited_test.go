package sim

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// loseLastSegment flushes a write, ends its owner, and removes the segment. It returns that segment.
func (s *scenario) loseLastSegment() (key string, data []byte) {
	s.put("key", "value")
	s.RunFor(logstream.FlushDeadline)
	keys := s.ListKeys(getStreamPrefix(s.owner) + "log/")
	key = keys[len(keys)-1]
	data = s.GetObject(key)
	s.owner.Crash()
	s.RemoveObject(key)
	s.owner.Node.Restart()
	return key, data
}

func TestScenarioSurvivorsStoreLostLastSegmentAgain(t *testing.T) {
	settings := newInSyncScenarioSettings()
	settings.Storage.InheritedLogDelay = 0
	runScenario(t, settings, func(s *scenario) {
		s.loseLastSegment()
		s.RunFor(bucket.AuditInterval)
		s.restartFromBucket()
		s.requireValue(s.Execute(s.newGet("key")), "value")
	})
}

func TestScenarioLostLastSegmentIsNamed(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		key, data := s.loseLastSegment()
		s.put("later", "value")
		s.restartFromBucket()
		call := s.Execute(s.newGet("key"))
		s.requireCode(call, record.CodeDataCorrupt)
		s.require(strings.Contains(call.Failure.Message, key),
			"the error to name %s, but got %v", key, call.Failure)
		s.SetObject(key, data)
	})
}
