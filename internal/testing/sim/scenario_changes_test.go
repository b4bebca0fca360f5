package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// countChanges asks p once for the shard's changes from the start.
func (s *scenario) countChanges(p *Process) (count int) {
	s.t.Helper()
	call := newCall(wire.FrameChanges)
	call.payload = change.AppendRequest(call.payload, &change.Request{
		Origin: change.Origin{SinceUs: 1}, MaxCount: change.MaxItemCount,
		MaxBytes: change.MaxReplyBytes, Positions: []change.Position{{NextIndex: 1}},
	})
	reply, err := change.ParseReply(s.Wait(s.Send(p, call)).Body)
	s.require(err == nil, "a reply with changes from %v, but got %v", p, err)
	for _, section := range reply.Sections {
		count += len(section.Items)
	}
	return count
}

func TestScenarioStaleOwnerEmitsNoChangeOfDeletedAccount(t *testing.T) {
	settings := newInSyncScenarioSettings()
	settings.Storage.HistoryRetention = time.Hour
	runScenario(t, settings, func(s *scenario) {
		s.require(s.countChanges(s.owner) == 1, "the initial write as a change")
		s.replaceActiveOwner()
		deletion := s.Wait(s.Send(s.first,
			s.NewWrite(record.WriteHeader{Account: []byte(scenarioAccount), DeleteAccount: true})))
		clear(s.acknowledged)
		s.require(deletion.IsOK() && s.countChanges(s.owner) == 0, "no change from the stale owner after the deletion")
	})
}

func TestScenarioDifferenceSkipsNoKeyAfterLostCursor(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		first := s.Execute(s.NewPut("account", "a", "value")).GetRevision()
		s.RunFor(pollInterval)
		last := s.Execute(s.NewPut("account", "c", "value")).GetRevision()
		call := s.Execute(s.NewQuery(record.Query{
			Kind: record.QueryDifference, Account: []byte("account"),
			Limit: 1, AtUs: s.checker.shards[0].entries[first].TimeUs(),
			Collection: []byte(defaultCollection), Key: []byte("b"),
			CursorRevision: record.Position{Epoch: last.Epoch, Index: last.Index + 1},
		}))
		s.require(call.Failure != nil && call.Failure.Code == record.CodeNotFound,
			"not_found for a cursor that no write explains")
	})
}

// readAvailableChanges returns the shard's state once p has no more after position, and the number of items.
func (s *scenario) readAvailableChanges(p *Process, position *change.Position) (_ change.State, itemCount int) {
	s.t.Helper()
	for {
		call := newCall(wire.FrameChanges)
		call.payload = change.AppendRequest(call.payload, &change.Request{
			Origin: change.Origin{SinceUs: 1}, MaxCount: change.MaxItemCount,
			MaxBytes: change.MaxReplyBytes, Positions: []change.Position{*position},
		})
		reply, err := change.ParseReply(s.Wait(s.Send(p, call)).Body)
		s.require(err == nil, "a reply with changes from %v, but got %v", p, err)
		if len(reply.Sections) == 0 {
			return change.CaughtUp, itemCount
		}
		section := reply.Sections[0]
		if section.State != change.Failed {
			*position, itemCount = section.End, itemCount+len(section.Items)
		}
		if section.State != change.HasMore {
			return section.State, itemCount
		}
	}
}

func newHistoryScenarioSettings() Settings {
	settings := newInSyncScenarioSettings()
	settings.Storage.HistoryRetention = time.Hour
	return settings
}

func TestScenarioStaleOwnerReportsNoConsumerAsCaughtUp(t *testing.T) {
	runScenario(t, newHistoryScenarioSettings(), func(s *scenario) {
		var position change.Position
		state, _ := s.readAvailableChanges(s.owner, &position)
		s.require(state == change.CaughtUp, "a caught-up consumer, but its state is %d", state)
		s.replaceActiveOwner()
		state, _ = s.readAvailableChanges(s.owner, &position)
		s.require(state == change.Failed, "a stalled shard at the stale owner, but its state is %d", state)
	})
}

func TestScenarioUnflushedDeletionStallsConsumer(t *testing.T) {
	runScenario(t, newHistoryScenarioSettings(), func(s *scenario) {
		s.Execute(s.NewPut("other", "key", "value"))
		s.RunFor(3 * time.Second)
		s.Execute(s.NewWrite(record.WriteHeader{Account: []byte(scenarioAccount), DeleteAccount: true}))
		clear(s.acknowledged)
		var position change.Position
		state, itemCount := s.readAvailableChanges(s.owner, &position)
		s.require(state == change.Failed, "a stalled shard, but its state is %d after %d items", state, itemCount)
		s.RunFor(3 * time.Second)
		state, itemCount = s.readAvailableChanges(s.owner, &position)
		s.require(state == change.CaughtUp && itemCount == 2, "2 items, but got %d and state %d", itemCount, state)
	})
}

func TestScenarioNewOwnerStallsConsumerUntilInheritedWritesAreDurable(t *testing.T) {
	runScenario(t, newHistoryScenarioSettings(), func(s *scenario) {
		var position change.Position
		s.readAvailableChanges(s.owner, &position)
		s.put("key", "value")
		// The followers never learn that the write is flushed.
		s.matchFrames(Drop, func(frame *Frame) bool { return frame.From == s.owner })
		s.freezeMap()
		s.waitForFlush(s.owner)
		s.matchFlushes(Drop, s.first)
		s.publishEpoch(s.first, s.second, s.spares[0])
		s.putAt(s.first, "later", "value")
		state, itemCount := s.readAvailableChanges(s.first, &position)
		s.require(state == change.Failed, "a stalled shard, but its state is %d after %d items", state, itemCount)
	})
}
