package core

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// warmIncomingShards prepares the cache and the memtables of the shards that planned moves will give this process,
// and returns those that are ready.
func (c *Core) warmIncomingShards() (warm []record.ShardID) {
	member := c.current.FindMember(c.self)
	c.engine.SetDecommissioned(member != nil && member.IsDecommissioned)
	if member != nil && !member.IsAvailable() {
		return c.host.PrepareTakeovers(nil)
	}
	prepared := c.host.PrepareTakeovers(c.succession.incoming)
	for _, shard := range c.succession.incoming {
		if _, isPrepared := slices.BinarySearch(prepared, shard); c.engine.WarmShard(shard, c.host.GetCheckpoint(shard)) && isPrepared {
			warm = append(warm, shard)
		}
	}
	return warm
}
