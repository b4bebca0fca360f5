package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const clockTestRetention = 24 * time.Hour

// startHistoryScenario returns a cluster of three that checkpoints within seconds.
func startHistoryScenario(t *testing.T, retention time.Duration) *scenario {
	t.Helper()
	settings := NewSettings(3)
	settings.Storage.HistoryRetention = retention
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
	s := startHistoryScenario(t, clockTestRetention)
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

func TestFastClocksOfAllNodesKeepHistory(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.RunFor(time.Second)
	query := s.newPresentExport()
	s.RunFor(time.Second)
	s.put("initial", "later")
	s.RunFor(10 * time.Second)

	for _, offset := range []time.Duration{2 * clockTestRetention, 0} {
		for _, node := range s.Nodes {
			node.ClockOffset = offset
		}
		s.RunFor(5 * time.Second)
	}
	s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
}

func TestNodeWithUnconfirmedClockGivesCursorNoTime(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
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

func TestPastStateOutlastsFailoverWithClocksSetBack(t *testing.T) {
	t.Parallel()
	for name, replaceOwner := range map[string]func(*scenario){
		"failover": func(s *scenario) { s.owner.Crash() },
		"cold start after a checkpoint": func(s *scenario) {
			s.RunFor(5 * time.Second)
			s.restartFromBucket()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startHistoryScenario(t, clockTestRetention)
			s.RunFor(time.Minute)
			query := s.newPresentExport()
			s.requireValue(s.Execute(s.NewQuery(query)), "flushed")

			s.offsetClocks(-40 * time.Second)
			replaceOwner(s)
			s.RunFor(5 * time.Second)
			s.putWithNodeClock("initial", "later")
			s.offsetClocks(0)
			s.RunFor(5 * time.Second)
			s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
		})
	}
}

func TestPastReadsOfIdleShardAddOneEntry(t *testing.T) {
	t.Parallel()
	// Without a retention, the entry's checkpoint must not expire the time.
	for _, retention := range []time.Duration{0, clockTestRetention} {
		s := startHistoryScenario(t, retention)
		s.RunFor(10 * time.Second)
		query, expectedIndex := s.newPresentExport(), s.checker.shards[0].highestIndex+1
		for range 3 {
			s.requireValue(s.Execute(s.NewQuery(query)), "flushed")
			s.RunFor(5 * time.Second)
			query.AtUs++
		}
		index := s.checker.shards[0].highestIndex
		s.require(index == expectedIndex, "the log to end at index %d, but got %d", expectedIndex, index)
	}
}
