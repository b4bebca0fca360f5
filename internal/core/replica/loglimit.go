package replica

// A recovery loads a shard's whole log, and has about 1/logMemoryDivisor of the smallest --memory-limit for it.
// A shorter log than minLimitedLogBytes fits every node. See journal/restore-exceeds-small-nodes.md.
const (
	logMemoryDivisor   = 12
	minLimitedLogBytes = 8 << 20
)

// maybeShortenLog checkpoints a log before it outgrows a follower or learner with at most half of this node's
// memory. This node's own limits suffice for a larger one.
func (o *owner) maybeShortenLog() {
	sizeBytes := o.log.CountBytesAfter(min(o.shortenedIndex, o.log.End().Index))
	if sizeBytes <= minLimitedLogBytes {
		return
	}
	current := o.host.current
	own := current.FindMember(o.host.Self)
	for _, r := range o.recipients {
		if own == nil || r == nil || r.isWitness() {
			continue
		}
		if member := current.FindMember(r.channel.Incarnation); member != nil && member.Capacity.IsKnown() &&
			2*member.Capacity.MemoryBytes <= own.Capacity.MemoryBytes &&
			sizeBytes > member.Capacity.MemoryBytes/logMemoryDivisor {
			o.shortenedIndex = o.log.End().Index
			o.store.RequestCheckpoint(o.shortenedIndex)
			return
		}
	}
}
