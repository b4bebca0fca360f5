package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/clustermap"
)

const (
	// At most one member in slowMemberDivisor is down for slow links. If more are slow, the cluster
	// is overloaded, and fewer nodes would only make that worse.
	slowMemberDivisor = 20
	// minUpCount members must remain, for an owner and a follower.
	minUpCount = 2
	// slowReadmissionDelay is long because an idle member's links always look fast.
	slowReadmissionDelay = 20 * time.Second
	// maxTakeoverBytes bounds what a slow member's successors must fetch from it.
	maxTakeoverBytes = 8 << 20
	// A member that acknowledges busyWritesPerSecond is overloaded, as its successor would be.
	busyWritesPerSecond = 1000
	// maxSlowGap is the longest break within one period of slowness. Backpressure makes a queue rise and fall.
	maxSlowGap = 4 * time.Second
	// slowEvictionInterval follows any eviction. The new owners' links are slow while they catch up,
	// and evicting them in turn would only pass the backlog on.
	slowEvictionInterval = 8 * time.Second
)

// evictSlow marks down the few members, even this process, that account for the slow links. An owner
// that is heard but cannot replicate its writes would otherwise stay owner. A single slow link needs
// no eviction, because a commit can do without one follower or witness. See journal/slow-links.md.
func (m membership) evictSlow() {
	culprits := m.listSlowCulprits()
	if len(culprits) == 0 {
		return
	}
	upCount, heldCount, mayEvict := m.countUp(), 0, true
	for _, member := range m.next.Members {
		if m.isHeldAsSlow(member.Incarnation) && m.isSupporter(member.Incarnation) {
			heldCount++
		}
		if evictedAt := m.getHistory(member.Incarnation).lastEvictedAt; evictedAt != 0 && !slices.Contains(culprits, member.Incarnation) {
			mayEvict = mayEvict && m.hasLasted(evictedAt, slowEvictionInterval)
		}
	}
	if len(culprits)+heldCount > max(upCount/slowMemberDivisor, 1) || upCount-len(culprits) < minUpCount {
		return
	}
	now := m.executor.Now()
	for _, id := range culprits {
		h := m.getHistory(id)
		if h.slowSince == 0 || m.hasLasted(h.lastSlowAt, maxSlowGap) {
			h.slowSince, h.writeCountAtSlow = now, m.getWriteCount(id)
		}
		h.lastSlowAt = now
		isBusy := float64(m.getWriteCount(id)) > float64(h.writeCountAtSlow)+busyWritesPerSecond*(now-h.slowSince).Seconds()
		if mayEvict && !isBusy && m.hasLasted(h.slowSince, partialFailureDelay) && m.isWorthEvicting(id) {
			m.setState(id, clustermap.Down, "its links to several peers are slow")
			h.slowEvictedAt, mayEvict = now, false
		}
	}
}

// getWriteCount returns the writes that a member has acknowledged, as of its last report.
func (m membership) getWriteCount(member clustermap.Incarnation) uint64 {
	h := m.getHistory(member)
	if report := findReport(m.reports, member); report != nil {
		h.writeCount = report.Figures.WriteCount
	}
	return h.writeCount
}

// isWorthEvicting spares a member without shards, for which a new cluster may be waiting, and an
// owner whose followers would first have to fetch its logs over the slow links.
func (m membership) isWorthEvicting(member clustermap.Incarnation) bool {
	var takeoverBytes int64
	if report := findReport(m.supporters, member); report != nil {
		for _, shard := range report.Shards {
			takeoverBytes += min(shard.GapBytes[0], shard.GapBytes[1])
		}
	}
	return takeoverBytes <= maxTakeoverBytes && IsNeeded(m.current.Map, member)
}

// isHeldAsSlow reports whether a member that was evicted for slow links must stay down.
func (m membership) isHeldAsSlow(member clustermap.Incarnation) bool {
	evictedAt := m.getHistory(member).slowEvictedAt
	return evictedAt != 0 && !m.hasLasted(evictedAt, slowReadmissionDelay) && !m.isUp(member) && m.countUp() >= minUpCount
}

func (m membership) countUp() (count int) {
	for index := range m.next.Members {
		if m.next.Members[index].State == clustermap.Up {
			count++
		}
	}
	return count
}

// listSlowCulprits returns members without which no other has slow links to two peers, the worst
// first. A link counts more against its sender, which spares a healthy node with congested peers.
func (m membership) listSlowCulprits() (culprits []clustermap.Incarnation) {
	type link struct{ sender, receiver clustermap.Incarnation }
	var links []link
	for _, report := range m.supporters {
		for _, sender := range report.SlowFrom {
			links = append(links, link{sender, report.sender})
		}
		for _, receiver := range report.SlowTo {
			links = append(links, link{report.sender, receiver})
		}
	}
	links = slices.DeleteFunc(links, func(l link) bool { return !m.isUp(l.sender) || !m.isUp(l.receiver) })
	for len(links) > 0 {
		scores, peers := map[clustermap.Incarnation]int{}, map[clustermap.Incarnation][]clustermap.Incarnation{}
		for _, l := range links {
			scores[l.sender] += 3
			scores[l.receiver]++
			peers[l.sender], peers[l.receiver] = append(peers[l.sender], l.receiver), append(peers[l.receiver], l.sender)
		}
		var worst clustermap.Incarnation
		for _, member := range m.next.Members {
			if id := member.Incarnation; scores[id] > scores[worst] && slices.Min(peers[id]) != slices.Max(peers[id]) {
				worst = id
			}
		}
		if worst == 0 {
			break
		}
		links = slices.DeleteFunc(links, func(l link) bool { return l.sender == worst || l.receiver == worst })
		culprits = append(culprits, worst)
	}
	return culprits
}
