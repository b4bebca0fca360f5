package sim

import (
	"testing"
	"time"
)

func TestFalselyDeclaredMajorityServesNoStaleReadBetweenShortPauses(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.isolate(group...)
		s.injectBucketFault(bucketFault{action: HoldReply, holdTime: 500 * time.Millisecond}, group...)
		for _, p := range group {
			s.ForceDead(p, time.Minute)
		}
		for !s.owner.IsEnded() && s.Now() < time.Minute {
			for _, p := range group {
				p.Pause()
			}
			s.RunFor(3200 * time.Millisecond)
			isDead := s.checker.isDead(s.owner)
			for _, p := range group {
				p.Resume()
			}
			read := s.Send(s.owner, s.newGet("initial"))
			s.RunFor(400 * time.Millisecond)
			s.require(!isDead || !read.IsOK(), "no result from the dead owner")
		}
		s.require(s.checker.isDead(s.owner), "the declaration")
	})
}
