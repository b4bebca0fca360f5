package core

import "github.com/wuhollow/qshard/internal/format/record"

// warmIncomingShards prepares the cache for the shards that planned moves will give this process,
// and returns those that are ready.
func (c *Core) warmIncomingShards() (warm []record.ShardID) {
	if member := c.current.FindMember(c.self); member != nil && !member.IsAvailable() {
		return nil
	}
	for _, shard := range c.succession.incoming {
		if c.engine.WarmShard(shard, c.host.GetCheckpoint(shard)) {
			warm = append(warm, shard)
		}
	}
	return warm
}
