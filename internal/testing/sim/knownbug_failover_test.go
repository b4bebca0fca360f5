package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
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

func TestWriteOfPausedReplicasOutlivesTheirDeclaration(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.matchFlushes(Drop, s.owner, s.first, s.second)
		s.require(s.Execute(s.newPut("key", "unflushed")).IsOK(), "an acknowledgement")
		for _, p := range []*Process{s.owner, s.first, s.second} {
			p.Pause()
		}
		s.waitUntil("a loss report", func() bool { return len(s.GetMap().LossReports) > 0 })
		var err error
		if read := s.Execute(s.newGet("key")); !read.IsOK() {
			err = read.Failure
		}
		knownbug.ExpectFailure(s.t, "paused-replicas-declared-dead", "not_found", err)
	})
}

// The pair lacks only one member and the bucket, as it would if that member had crashed in an outage of the bucket.
func TestFalselyDeclaredMajorityServesNoStaleRead(t *testing.T) {
	runScenario(t, newQuorumSettings(3), func(s *scenario) {
		s.hideMapFrom(s.owner, s.first)
		s.isolate(s.owner, s.first)
		defer s.startExtraNode("x", s.second.Node, &s.bucket).Crash()
		s.declarePairFalsely()
		defer s.owner.Crash()
		defer s.first.Crash()
		s.waitForEpochStart(2)
		s.putAt(s.GetOwner(0), "key", "new")
		var err error
		read := s.Wait(s.Send(s.owner, s.newGet("key")))
		if read.Failure != nil && read.Failure.Code == record.CodeNotFound {
			err = read.Failure
		}
		knownbug.ExpectFailure(s.t, "paused-replicas-declared-dead", "not_found", err)
	})
}

func TestRestartOnNewAddressesIsWritableInTimeWithSlowBucket(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		err := s.restartOnNewAddresses(500 * time.Millisecond)
		knownbug.ExpectFailure(s.t, "new-addresses-delay-recovery", "not writable", err)
	})
}
