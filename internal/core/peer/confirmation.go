package peer

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// FindMapConfirmation returns the latest time at which the heartbeats show this node's map as current: a majority
// of the nodes had no newer one, or a peer had that confirmation or the bucket's. A peer's evidence dates from
// the heartbeat that it echoed, so no delay can prolong it. Echoes up to minEcho are ignored.
func (t *Table) FindMapConfirmation(self clustermap.Incarnation, minEcho time.Duration) time.Duration {
	now, confirmedAt := t.executor.Now(), time.Duration(math.MinInt64)
	getEcho := func(link *Link) (time.Duration, bool) {
		if link == nil || link.remote.mapVersion > t.current.Version {
			return 0, false
		}
		return link.remote.echo, link.remote.echo > minEcho && link.remote.echo <= now
	}
	for _, link := range t.links {
		if echo, ok := getEcho(link); ok && link.remote.isExtended {
			confirmedAt = max(confirmedAt, echo-link.remote.confirmationAge)
		}
	}
	// Nodes that are down count too, because a minority can have marked them so.
	nodeCount, echoes := 0, t.echoScratch[:0]
	for member := range t.current.NewestMembers() {
		if member.State == clustermap.Dead {
			continue
		}
		nodeCount++
		if member.Incarnation == self {
			echoes = append(echoes, now)
		} else if echo, ok := getEcho(t.byIncarnation[member.Incarnation]); ok {
			echoes = append(echoes, echo)
		}
	}
	t.echoScratch = echoes
	if majority := nodeCount/2 + 1; len(echoes) >= majority {
		slices.Sort(echoes)
		confirmedAt = max(confirmedAt, echoes[len(echoes)-majority])
	}
	return confirmedAt
}
