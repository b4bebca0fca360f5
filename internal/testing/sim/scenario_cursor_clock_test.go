package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const slowClockOffset = -30 * time.Second

// openCursorAtTime returns an earlier release's cursor for the present, whose shard did not answer the opening.
func (s *scenario) openCursorAtTime() *change.Cursor {
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil, "a cursor, but got %v", err)
	cursor.RecordTime(originMs*1000 + s.Now().Microseconds())
	return cursor
}

func (s *scenario) fetchLowerBound(p *Process) change.Section {
	call := newCall(wire.FrameChanges)
	call.payload = change.AppendRequest(call.payload, s.openCursorAtTime().NewLowerBoundRequest())
	reply, err := change.ParseReply(s.Wait(s.Send(p, call)).Body)
	s.require(err == nil && len(reply.Sections) == 1, "one section, but got the error %v", err)
	return reply.Sections[0]
}

// openCursorAtLowerBound returns a cursor for the present for which only p has answered, from its public form.
func (s *scenario) openCursorAtLowerBound(p *Process) *change.Cursor {
	cursor := s.openCursorAtTime()
	cursor.RaisePosition(s.fetchLowerBound(p).End)
	cursor, err := change.ParseCursor(cursor.String(), s.GetMap().ClusterID, 1)
	s.require(err == nil, "a cursor, but got %v", err)
	return cursor
}

func (s *scenario) requireLaterWrite(cursor *change.Cursor) {
	s.t.Helper()
	revision := s.put("key", "later")
	isLaterWrite := func(item change.Item) bool { return item.Revision == revision }
	s.require(slices.ContainsFunc(s.listChanges(cursor), isLaterWrite), "the later write")
}

func (s *scenario) listChanges(cursor *change.Cursor) (items []change.Item) {
	for state := change.HasMore; state == change.HasMore; {
		section := s.consumeChanges(cursor)
		s.require(section.Failure == nil, "changes, but got %v", section.Failure)
		items, state = append(items, section.Items...), section.State
	}
	return items
}

func TestStalledCursorOutlastsRestartBesideSlowClock(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.first.Node.ClockOffset = slowClockOffset
	s.second.Stop()
	s.RunFor(time.Minute)
	cursor := s.openCursorAtLowerBound(s.first)
	for _, p := range []*Process{s.owner, s.first} {
		s.restartAndAwaitDeath(p)
		s.RunFor(5 * time.Second)
	}
	s.requireLaterWrite(cursor)
}

func TestStalledCursorOutlastsClocksSetBack(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.RunFor(time.Minute)
	cursor := s.openCursorAtLowerBound(s.first)
	s.offsetClocks(slowClockOffset)
	s.RunFor(time.Second)
	s.requireLaterWrite(cursor)
}

func TestStalledCursorOutlastsRestartWithClocksSetBack(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.RunFor(time.Minute)
	cursor := s.openCursorAtLowerBound(s.first)
	s.offsetClocks(slowClockOffset)
	s.restartFromBucket()
	s.requireLaterWrite(cursor)
}

func TestCursorAtTimeExpiresAfterRestartWithClocksSetBack(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.RunFor(time.Minute)
	cursor := s.openCursorAtTime()
	s.offsetClocks(slowClockOffset)
	s.restartFromBucket()
	s.put("key", "later")
	s.requireExpiry(s.consumeChanges(cursor))
}

func (s *scenario) requireExpiry(section change.Section) {
	s.t.Helper()
	s.require(section.Failure != nil && section.Failure.Code == record.CodeCursorExpired,
		"cursor_expired, but got %+v", section)
}

// startCorrectedClockScenario ends 10 s after a write that follows a correction of fast clocks.
func startCorrectedClockScenario(t *testing.T) *scenario {
	t.Helper()
	s := startHistoryScenario(t, clockTestRetention)
	for _, offset := range []time.Duration{-slowClockOffset, 0} {
		s.offsetClocksAndBucket(offset)
		s.RunFor(time.Second)
	}
	s.put("key", "earlier")
	s.RunFor(10 * time.Second)
	return s
}

func TestStalledCursorAfterClockCorrectionOmitsEarlierWrite(t *testing.T) {
	t.Parallel()
	s := startCorrectedClockScenario(t)
	items := s.listChanges(s.openCursorAtLowerBound(s.first))
	s.require(len(items) == 0, "no earlier write, but got %v", items)
}

func TestCursorAtTimeExpiresAfterClockCorrection(t *testing.T) {
	t.Parallel()
	s := startCorrectedClockScenario(t)
	s.requireExpiry(s.consumeChanges(s.openCursorAtTime()))
}

func TestFormerReplicaGivesNoStaleLowerBound(t *testing.T) {
	t.Parallel()
	s := startScenario(t, NewSettings(7))
	s.RunFor(5 * time.Second)
	s.Drain(s.owner.Node)
	s.RunFor(30 * time.Second)
	s.require(!s.GetMap().Shards[0].Current().HasReplica(s.owner.Incarnation), "a complete drain")
	revision := s.put("key", "earlier")
	s.RunFor(3 * time.Second)
	for _, p := range []*Process{s.GetFollowers(0)[0], s.owner} {
		bound := s.fetchLowerBound(p)
		s.require(bound.End.NextIndex > revision.Index, "a bound of %v after %v, but got %+v", p, revision, bound)
	}
}

func TestRestartedWitnessOpensCursorWhileReplicasArePaused(t *testing.T) {
	t.Parallel()
	s := startScenario(t, NewSettings(4))
	revision, witness := s.put("key", "earlier"), s.GetWitnesses(0)[0]
	s.RunFor(10 * time.Second)
	s.restartAndAwaitDeath(witness)
	s.RunFor(10 * time.Second)
	replicas := []*Process{s.GetOwner(0), s.GetFollowers(0)[0], s.GetFollowers(0)[1]}
	for _, p := range replicas {
		p.Pause()
	}
	cursor := s.openCursorAtLowerBound(s.GetWitnesses(0)[0])
	s.require(cursor.Positions[0].NextIndex > revision.Index, "a position after %v, but got %+v", revision, cursor)
	for _, p := range replicas {
		p.Resume()
	}
	s.requireLaterWrite(cursor)
}

func TestLossReachesConsumerDespiteSlowClockOfController(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		for _, member := range election.ListSuccession(s.GetMap()) {
			if p := s.byIncarnation[member.Incarnation]; !slices.Contains(replicas, p) {
				p.Node.ClockOffset = slowClockOffset
				break
			}
		}
		cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, originMs*1000+s.Now().Microseconds())
		s.matchFlushes(Drop, replicas...)
		s.require(err == nil && s.Execute(s.newPut("key", "lost")).IsOK(), "a cursor and an acknowledgement")
		s.restartAndAwaitDeath(replicas...)
		s.RequireWritable()
		items := s.consumeChanges(cursor).Items
		s.require(slices.ContainsFunc(items, func(item change.Item) bool { return item.LossEpoch != 0 }),
			"a loss, but got %v", items)
	})
}
