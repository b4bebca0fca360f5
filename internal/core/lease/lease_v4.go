package lease

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// RecordUnadoptedRead follows a read of a descendant of the current map, which cannot be adopted yet.
func (l *Lease) RecordUnadoptedRead(start Instant, found *clustermap.Map) {
	if l.isEvictedBy(found) {
		l.downVersion = max(l.downVersion, found.Version)
	} else {
		l.renewedAt.advanceTo(start)
	}
}
