package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/clustermap"
)

const (
	// At most one member in slowMemberDivisor is down for slow links. If more are slow, the cluster
	// is overloaded, and fewer nodes would only make that worse.
	slowMemberDivisor = 6
	// minUpCount members must remain, for an owner and a follower.
	minUpCount = 2
	// slowReadmissionDelay is long because an idle member's links always look fast.
	slowReadmissionDelay = 20 * time.Second
)

// evictSlow marks down the few members, even this process, that account for the slow links. An owner
// that is heard but cannot replicate its writes would otherwise stay owner. A single slow link needs
// no eviction, because a commit can do without one follower or witness.
func (m membership) evictSlow() {
	upCount, evictedCount := 0, 0
	for _, member := range m.next.Members {
		h := m.getHistory(member.Incarnation)
		h.isEvictedAsSlow = h.isEvictedAsSlow && member.State == clustermap.Down
		if member.State == clustermap.Up {
			upCount++
		} else if h.isEvictedAsSlow && m.isSupporter(member.Incarnation) {
			evictedCount++
		}
	}
	culprits := m.listSlowCulprits()
	if len(culprits)+evictedCount > max(upCount/slowMemberDivisor, 1) || upCount-len(culprits) < minUpCount {
		culprits = nil
	}
	for _, member := range m.next.Members {
		id, h := member.Incarnation, m.getHistory(member.Incarnation)
		m.trackCondition(&h.slowSince, slices.Contains(culprits, id))
		if m.hasLasted(h.slowSince, partialFailureDelay) {
			m.setState(id, clustermap.Down, "its links to several peers are slow")
			h.isEvictedAsSlow, h.readmissionDelay = true, slowReadmissionDelay
		}
	}
}

// listSlowCulprits returns members without which no other has two slow links, the one with most first.
func (m membership) listSlowCulprits() (culprits []clustermap.Incarnation) {
	slowPeers := map[clustermap.Incarnation][]clustermap.Incarnation{}
	for _, report := range m.supporters {
		for _, other := range report.Slow {
			if id := report.sender; m.isUp(id) && m.isUp(other) && !slices.Contains(slowPeers[id], other) {
				slowPeers[id], slowPeers[other] = append(slowPeers[id], other), append(slowPeers[other], id)
			}
		}
	}
	for len(slowPeers) > 0 {
		worst := slices.MaxFunc(m.next.Members, func(a, b clustermap.Member) int {
			return len(slowPeers[a.Incarnation]) - len(slowPeers[b.Incarnation])
		}).Incarnation
		if len(slowPeers[worst]) < 2 {
			break
		}
		for _, other := range slowPeers[worst] {
			slowPeers[other] = slices.DeleteFunc(slowPeers[other], func(id clustermap.Incarnation) bool { return id == worst })
		}
		delete(slowPeers, worst)
		culprits = append(culprits, worst)
	}
	return culprits
}
