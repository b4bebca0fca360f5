package core

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// listExpectedTakeovers returns, in order, the shards that this process is about to own: by a planned
// move, or because their owner is late. Their logs are indexed while the controller is still deciding.
func (c *Core) listExpectedTakeovers() []record.ShardID {
	m, late := c.current.Map, c.peers.ListLate()
	expected := slices.DeleteFunc(slices.Clone(c.succession.incoming), func(id record.ShardID) bool {
		return m.Shards[id].Current().NextOwner != c.self
	})
	// If over two thirds of the peers are late, the stall is this node's own.
	reachable, suspected := c.peers.ListWatched()
	if len(late) == 0 || 3*len(late) > 2*(len(reachable)+len(suspected)) {
		return expected
	}
	for id := range record.ShardID(len(m.Shards)) {
		config := m.Shards[id].Current()
		if !slices.Contains(late, config.Owner()) || !config.HasReplica(c.self) || config.NextOwner == c.self {
			continue
		}
		if successor := m.GetSuccessor(id); successor == c.self || successor == 0 || slices.Contains(late, successor) {
			expected = append(expected, id)
		}
	}
	slices.Sort(expected)
	return expected
}

// listSucceededShards returns, in order, the shards whose preferred next owner is this process.
func (c *Core) listSucceededShards() (succeeded []record.ShardID) {
	m := c.current.Map
	for id := range record.ShardID(len(m.Shards)) {
		if m.Shards[id].Current().HasReplica(c.self) && m.GetSuccessor(id) == c.self {
			succeeded = append(succeeded, id)
		}
	}
	return succeeded
}
