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
		s.deposeOwner()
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
