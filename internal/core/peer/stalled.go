package peer

import "github.com/wuhollow/qshard/internal/control/clustermap"

// ListStalled returns the peers that are responsive, and say that they cannot use the bucket.
func (t *Table) ListStalled() (stalled []clustermap.Incarnation) {
	for _, link := range t.links {
		if link.IsBucketStalled() && link.IsConnected() && !link.isSuspected {
			stalled = append(stalled, link.Incarnation)
		}
	}
	return stalled
}
