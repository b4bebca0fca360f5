package placement

// Plan returns at most one Change per shard, in shard order.
func Plan(Input) []Change {
	return nil
}

// IsMisplaced reports whether two replicas share a rack, or the owner shares a
// feed with a follower, although nodes spans several racks or feeds.
func IsMisplaced(nodes []Node, a Assignment) bool {
	return false
}
