package peer

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A map is confirmed at a time when the bucket, or a majority of the nodes, had no newer one. A peer's evidence
// dates from the heartbeat that it echoed, so no delay can prolong it.

const noConfirmation = time.Duration(math.MinInt64)

// getSupportedVersion returns 0 for a peer that is no member.
func (t *Table) getSupportedVersion(link *Link) clusterversion.Version {
	if member := t.current.FindMember(link.Incarnation); member != nil {
		return member.GetSupportedVersion()
	}
	return 0
}

// hasEchoed reports whether the peer, which may be nil, had no newer map after minEcho.
func (t *Table) hasEchoed(link *Link, minEcho time.Duration) bool {
	return link != nil && link.remote.mapVersion <= t.current.Version &&
		minEcho < link.remote.echo && link.remote.echo <= t.executor.Now()
}

// FindRelayedConfirmation returns the latest confirmation of a peer that holds for this node's map too.
func (t *Table) FindRelayedConfirmation(minEcho time.Duration) time.Duration {
	confirmedAt := noConfirmation
	for _, link := range t.links {
		if t.hasEchoed(link, minEcho) && link.remote.isExtended {
			confirmedAt = max(confirmedAt, link.remote.echo-link.remote.confirmationAge)
		}
	}
	return confirmedAt
}

// runsEarlierRelease finds the peers that each count as a majority. They send no age, and may be
// the only ones with links to one.
func (t *Table) runsEarlierRelease(link *Link) bool {
	version := t.getSupportedVersion(link)
	return version != 0 && version < clusterversion.V4
}

// FindMajorityConfirmation returns the latest confirmation by this node's own links.
func (t *Table) FindMajorityConfirmation(self clustermap.Incarnation, minEcho time.Duration) time.Duration {
	confirmedAt := noConfirmation
	for _, link := range t.links {
		if t.hasEchoed(link, minEcho) && !link.remote.isExtended && t.runsEarlierRelease(link) {
			confirmedAt = max(confirmedAt, link.remote.echo)
		}
	}
	nodeCount, echoes := 0, t.echoScratch[:0]
	for member := range t.current.NewestMembers() {
		// Any other node may run beyond a partition, whatever this map says of it.
		if member.State != clustermap.Dead || !member.IsDecommissioned {
			nodeCount++
		}
		switch link := t.byIncarnation[member.Incarnation]; {
		case member.Incarnation == self:
			echoes = append(echoes, t.executor.Now())
		case member.State != clustermap.Dead && t.hasEchoed(link, minEcho):
			echoes = append(echoes, link.remote.echo)
		}
	}
	t.echoScratch = echoes
	majority := nodeCount/2 + 1
	if len(echoes) < majority {
		return confirmedAt
	}
	slices.Sort(echoes)
	return max(confirmedAt, echoes[len(echoes)-majority])
}

// SuspectsUpMember reports whether the map shows a suspected peer as up.
func (t *Table) SuspectsUpMember() bool {
	return slices.ContainsFunc(t.links, func(link *Link) bool {
		return link.isSuspected && t.current.GetState(link.Incarnation) == clustermap.Up
	})
}
