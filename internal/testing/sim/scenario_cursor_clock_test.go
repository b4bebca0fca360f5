package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

const slowClockOffset = -30 * time.Second

// openStalledCursor returns a cursor for the present whose shard did not answer the first request.
func (s *scenario) openStalledCursor() *change.Cursor {
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil, "a cursor, but got %v", err)
	cursor.RecordTime(originMs*1000 + s.Now().Microseconds())
	return cursor
}

// checkStalledCursor opens a cursor, injects a fault, and returns an error unless the cursor gets a later write.
func (s *scenario) checkStalledCursor(injectFault func()) error {
	s.t.Helper()
	s.RunFor(time.Minute)
	cursor := s.openStalledCursor()
	injectFault()
	revision := s.put("key", "later")
	if !slices.ContainsFunc(s.consumeChanges(cursor).Items, func(item change.Item) bool {
		return item.Revision == revision
	}) {
		return errors.New("the cursor skipped the write")
	}
	return nil
}

func TestStalledCursorOutlastsRestartBesideSlowClock(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.first.Node.ClockOffset = slowClockOffset
	s.second.Stop()
	if err := s.checkStalledCursor(func() {
		for _, p := range []*Process{s.owner, s.first} {
			s.restartAndAwaitDeath(p)
			s.RunFor(5 * time.Second)
		}
	}); err != nil {
		t.Error(err)
	}
}

func TestStalledCursorOutlastsClocksSetBack(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	if err := s.checkStalledCursor(func() {
		s.offsetClocks(slowClockOffset)
		s.RunFor(time.Second)
	}); err != nil {
		t.Error(err)
	}
}

func TestStalledCursorOutlastsRestartWithClocksSetBack(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	knownbug.ExpectFailure(t, "slow-clock-cursor-skips-writes", "skipped", s.checkStalledCursor(func() {
		s.offsetClocks(slowClockOffset)
		s.restartFromBucket()
	}))
}

func TestStalledCursorAfterClockCorrectionOmitsEarlierWrite(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	for _, offset := range []time.Duration{-slowClockOffset, 0} {
		s.offsetClocks(offset)
		s.RunFor(time.Second)
	}
	s.put("key", "earlier")
	s.RunFor(10 * time.Second)
	var err error
	if len(s.consumeChanges(s.openStalledCursor()).Items) > 0 {
		err = errors.New("the cursor has an earlier write")
	}
	knownbug.ExpectFailure(t, "clock-step-expires-new-cursor", "earlier write", err)
}

func TestLossReachesConsumerDespiteSlowClockOfController(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		for _, member := range membership.ListSuccession(s.GetMap()) {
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
