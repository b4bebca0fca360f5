package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Each of four owners gets its large write to one follower only, and a hedge of it to no witness. That fills
// every buffer with an entry which needs a further node to commit.
func TestScenarioBuffersFullOfUncommittedEntriesDrain(t *testing.T) {
	settings := NewSettings(4)
	settings.ShardCount, settings.Limits.BufferBytes = 16, 3000
	runScenario(t, settings, func(s *scenario) {
		s.RequireWritable()
		s.RunFor(logstream.FlushDeadline)
		value := strings.Repeat("v", 3*int(settings.Limits.BufferBytes))
		delayed := s.matchFrames(Hold, func(frame *Frame) bool {
			isSecond := frame.Type == wire.FrameAppend && frame.To == s.GetFollowers(frame.Shard)[1]
			return len(frame.Fragment.Entries) > 0 && isSecond
		})
		hedges := s.matchFrames(Drop, func(frame *Frame) bool { return frame.Type == wire.FrameHedge })
		shards := s.selectShardsWithDistinctRoles(nil)
		s.require(len(shards) == len(s.Nodes), "a shard for each node")
		for _, shard := range shards {
			s.Send(s.GetOwner(shard), s.NewPut(s.FindAccount(shard, 0), "key", value))
		}
		s.RunFor(200 * time.Millisecond)
		delayed.removeAndRelease()
		s.RequireWritable()
		s.require(s.GetConfig(shards[0]).Epoch == 1, "no failover")
		hedges.Remove()
	})
}

// selectShardsWithDistinctRoles extends selected until each node owns one shard and is the first follower of one.
func (s *scenario) selectShardsWithDistinctRoles(selected []record.ShardID) []record.ShardID {
	if len(selected) == len(s.Nodes) {
		return selected
	}
	for shard := range record.ShardID(s.Settings.ShardCount) {
		isUsable := s.GetOwner(shard) == s.Nodes[len(selected)].Process
		for _, other := range selected {
			isUsable = isUsable && s.GetFollowers(other)[0] != s.GetFollowers(shard)[0]
		}
		if isUsable {
			if found := s.selectShardsWithDistinctRoles(append(selected, shard)); found != nil {
				return found
			}
		}
	}
	return nil
}
