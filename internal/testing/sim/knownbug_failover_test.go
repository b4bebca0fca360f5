package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// The silent processes hold the only copies of an acknowledged write, which the audit reads after their return.
func TestShardWithSilentHoldersIsWritableInTime(t *testing.T) {
	for name, listSilent := range map[string]func(*scenario) []*Process{
		"replicas":  func(s *scenario) []*Process { return []*Process{s.owner, s.first, s.second} },
		"witnesses": func(s *scenario) []*Process { return append([]*Process{s.owner, s.first}, s.witnesses...) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				if name == "witnesses" {
					s.dropEntriesTo(s.second)
				}
				s.matchFlushes(Drop, listSilent(s)...)
				s.put("key", "unflushed")
				for _, p := range listSilent(s) {
					p.Pause()
				}
				s.RunFor(5 * time.Minute)
				var err error
				if write := s.Execute(s.newPut("later", "value")); !write.IsOK() && s.getStartedEpoch() <= 1 {
					err = fmt.Errorf("the shard still waits: %w", write.Failure)
				}
				knownbug.ExpectFailure(s.t, "silent-replicas-block-shard", "the shard still waits", err)
			})
		})
	}
}
