package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const clockTestRetention = 24 * time.Hour

// startHistoryScenario returns a cluster of three that retains history and checkpoints within seconds.
func startHistoryScenario(t *testing.T) *scenario {
	t.Helper()
	settings := NewSettings(3)
	settings.Storage.HistoryRetention = clockTestRetention
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Second, time.Second
	return startScenario(t, settings)
}

// newPresentExport returns an export at the present time of a right clock.
func (s *scenario) newPresentExport() record.Query {
	return record.Query{
		Kind: record.QueryExport, Account: []byte(scenarioAccount), Limit: 10,
		AtUs: originMs*1000 + s.Now().Microseconds(),
	}
}

func TestIsolatedOwnerWithFastClockKeepsHistory(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t)
	s.RunFor(time.Second)
	query := s.newPresentExport()
	s.RunFor(time.Second)
	s.put("initial", "later")
	s.RunFor(10 * time.Second)

	// Without a new map, the owner keeps its shard.
	frozen := s.freezeMap()
	s.owner.Node.ClockOffset = 2 * clockTestRetention
	partition := s.Isolate(s.owner.Node)
	s.RunFor(5 * time.Second)
	partition.Heal()
	frozen.Remove()
	s.RequireWritable()
	s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
}

func TestNodeWithUnconfirmedClockGivesCursorNoTime(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t)
	node := s.owner.Node
	s.Isolate(node)
	node.ClockOffset = time.Hour
	node.Restart()
	s.RunFor(3 * time.Second)

	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil, "a cursor, but got %v", err)
	call := newCall(wire.FrameChanges)
	call.payload = change.AppendRequest(call.payload, cursor.NewRequest(s.listShards()))
	s.requireCode(s.Wait(s.Send(node.Process, call)), record.CodeUnavailable)
}
