package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// restartAsEarlierRelease gives n a process that announces cluster version 3, and sends its heartbeats.
func (s *scenario) restartAsEarlierRelease(n *Node) *Process {
	const version3HeartbeatBytes = 35
	n.supportedVersion = clusterversion.V3
	s.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameHeartbeat && frame.From.Node == n {
			frame.Payload = frame.Payload[:version3HeartbeatBytes]
			return Hold // Only a held frame keeps the change.
		}
		return Pass
	}).drawHoldTime = func() time.Duration { return time.Millisecond }
	return n.Restart()
}

func TestFalselyDeclaredGroupWithEarlierReleaseReadsMapFirstAfterPause(t *testing.T) {
	settings := newQuorumSettings(5)
	settings.ClusterVersion = clusterversion.V3
	runScenario(t, settings, func(s *scenario) {
		s.first = s.restartAsEarlierRelease(s.first.Node)
		s.RunFor(2 * FailoverDeadline)
		s.require(s.GetOwner(0) == s.owner && slices.Contains(s.GetFollowers(0), s.first), "the same roles")
		group := []*Process{s.owner, s.first}
		for _, p := range group {
			p.Pause()
		}
		s.isolate(group...)
		s.replaceFalsely(group)
		s.injectBucketFault(bucketFault{action: HoldReply, holdTime: 2 * time.Second}, group...)
		for _, p := range group {
			p.Resume()
		}
		s.requireOwnerRefusesReads()
	})
}

func TestFalselyDeclaredMajorityServesNoStaleReadBetweenShortPauses(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.isolate(group...)
		s.injectBucketFault(bucketFault{action: HoldReply, holdTime: 500 * time.Millisecond}, group...)
		for _, p := range group {
			s.DeclareDead(p, time.Minute)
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
