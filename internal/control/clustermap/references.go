package clustermap

import "slices"

// IsNeeded reports whether a current or recovering epoch may still need member's memory.
func (m *Map) IsNeeded(member Incarnation) bool {
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool {
		return hasParticipant(shard.ListUnsuperseded(),
			member)
	})
}

// IsReferenced reports whether any kept configuration has member as a participant.
func (m *Map) IsReferenced(member Incarnation) bool {
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool { return hasParticipant(shard.Configs, member) })
}

// FindRestoreOwner returns the member whose stream a restore has written, or nil.
func (m *Map) FindRestoreOwner() *Member {
	for index := range m.Members {
		member := &m.Members[index]
		if member.ID == "restore-"+m.ClusterID && member.Incarnation.String() == m.ClusterID {
			return member
		}
	}
	return nil
}

// HasFlushed reports whether m proves that member has stored a segment: only the owner's own stream makes an epoch
// durable. The first epoch proves nothing, because it is durable without an entry.
func (m *Map) HasFlushed(member Incarnation) bool {
	if initialOwner := m.FindRestoreOwner(); initialOwner != nil && initialOwner.Incarnation == member {
		return true
	}
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool {
		return shard.DurableEpoch > 1 && slices.ContainsFunc(shard.Configs, func(config Config) bool {
			return config.Epoch == shard.DurableEpoch && config.Owner() == member
		})
	})
}

func hasParticipant(configs []Config, member Incarnation) bool {
	for index := range configs {
		if configs[index].HasParticipant(member) {
			return true
		}
	}
	return false
}
