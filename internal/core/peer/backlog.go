package peer

import "github.com/wuhollow/qshard/internal/control/clustermap"

// CountBacklogBytes sums what is queued for the peers that are up and responsive. It omits each backlog of up to
// minBytes, and counts at most maxBytes of the others.
func (t *Table) CountBacklogBytes(minBytes, maxBytes int64) (sizeBytes int64) {
	for _, link := range t.links {
		if link.IsConnected() && !link.isSuspected && int64(link.Backlog()) > minBytes &&
			t.current.GetState(link.Incarnation) == clustermap.Up {
			sizeBytes += min(int64(link.Backlog()), maxBytes)
		}
	}
	return sizeBytes
}
