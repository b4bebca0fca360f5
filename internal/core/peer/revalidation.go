package peer

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// A map is revalidated at a time when the bucket, or a majority of its quorum, had no newer one. A peer's evidence
// dates from the heartbeat that it echoed, so no delay can prolong it.

const noRevalidation = time.Duration(math.MinInt64)

// WithdrawVote takes this process out of all later majorities. It must precede any evidence of this process's end,
// since a declaration counts on a dead voter's silence. The process still relays the revalidations of others.
func (t *Table) WithdrawVote() { t.isVoteWithdrawn = true }

// hasEchoed reports whether the peer, which may be nil, had no newer map after minEcho.
func (t *Table) hasEchoed(link *Link, minEcho time.Duration) bool {
	return link != nil && link.remote.mapVersion <= t.current.Version &&
		minEcho < link.remote.echo && link.remote.echo <= t.executor.Now()
}

// HasRoundTripSince reports whether peer has answered a handshake or a heartbeat from after start.
func (t *Table) HasRoundTripSince(peer clustermap.Incarnation, start time.Duration) bool {
	link := t.byIncarnation[peer]
	return link != nil && max(link.connectedAt, link.remote.echo) > start
}

// FindRelayedRevalidation returns the latest revalidation of a peer that holds for this node's map too.
func (t *Table) FindRelayedRevalidation(minEcho time.Duration) time.Duration {
	revalidatedAt := noRevalidation
	for _, link := range t.links {
		if t.hasEchoed(link, minEcho) {
			revalidatedAt = max(revalidatedAt, link.remote.echo-link.remote.revalidationAge)
		}
	}
	return revalidatedAt
}

// FindMajorityRevalidation returns the latest revalidation by this node's own links.
func (t *Table) FindMajorityRevalidation(self clustermap.Incarnation, minEcho time.Duration) time.Duration {
	echoes := t.echoScratch[:0]
	for _, voter := range t.quorum.Voters {
		if link := t.byIncarnation[voter]; voter == self && !t.isVoteWithdrawn {
			echoes = append(echoes, t.executor.Now())
		} else if t.hasEchoed(link, minEcho) && !link.remote.isVoteWithdrawn {
			echoes = append(echoes, link.remote.echo)
		}
	}
	t.echoScratch = echoes
	if len(echoes) < t.quorum.Majority {
		return noRevalidation
	}
	slices.Sort(echoes)
	return echoes[len(echoes)-t.quorum.Majority]
}

// GetAdoptedVersion returns the newest version of the map that peer has announced, or 0.
func (t *Table) GetAdoptedVersion(peer clustermap.Incarnation) uint64 {
	if link := t.byIncarnation[peer]; link != nil {
		return link.maps.announcedVersion
	}
	return 0
}

// SuspectsUpMember reports whether the map shows a suspected peer as up.
func (t *Table) SuspectsUpMember() bool {
	return slices.ContainsFunc(t.links, func(link *Link) bool {
		return link.isSuspected && t.current.GetState(link.Incarnation) == clustermap.Up
	})
}
