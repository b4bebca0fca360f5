package peer

// CountBacklogBytes returns what is queued for all peers that are not suspected.
func (t *Table) CountBacklogBytes() (sizeBytes int64) {
	for _, link := range t.links {
		if link.IsConnected() && !link.isSuspected {
			sizeBytes += int64(link.Backlog())
		}
	}
	return sizeBytes
}
