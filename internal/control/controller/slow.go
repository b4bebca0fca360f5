package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	// At most one member in slowMemberDivisor is down for slow links. If more are slow, the cluster
	// is overloaded, and fewer nodes would only make that worse.
	slowMemberDivisor = 20
	// minUpCount is an owner and a follower.
	minUpCount = 2
	// slowReadmissionDelay is long because an idle member's links always look fast.
	slowReadmissionDelay = 20 * time.Second
	// maxTakeoverBytes bounds what a slow member's successors must fetch from it.
	maxTakeoverBytes = 8 << 20
	// A member that acknowledges busyWritesPerSecond is overloaded, as its successor would be.
	busyWritesPerSecond = 1000
	// maxSlowGap is the longest break within one period of slowness. Backpressure makes a queue rise and fall.
	maxSlowGap = 4 * time.Second
	// overloadTimeout replaces partialFailureDelay where load explains a member's slow links. It
	// leaves time for a failover within P5.
	overloadTimeout = 8 * time.Second
)

// slowPeriod is a period in which a member accounts for slow links.
type slowPeriod struct {
	// stalledSince is the start of the period, or the last time in it that the member was busy.
	stalledSince, lastSlowAt time.Duration
	wasBusy                  bool
	// writeCount is from the report that was received at reportedAt.
	writeCount uint64
	reportedAt time.Duration
}

// extend continues the period until now, or starts another. report may be nil.
func (p *slowPeriod) extend(now time.Duration, report *receivedReport) {
	if p.stalledSince == 0 || now-p.lastSlowAt >= maxSlowGap {
		*p = slowPeriod{stalledSince: now}
	}
	p.lastSlowAt = now
	if report == nil || p.reportedAt != 0 && report.ReceivedAt-p.reportedAt < minReportInterval {
		return
	}
	// The count can fall, because reports are reordered across reconnections.
	writesPerSecond := (float64(report.Figures.WriteCount) - float64(p.writeCount)) / (report.ReceivedAt - p.reportedAt).Seconds()
	if p.reportedAt != 0 && writesPerSecond >= busyWritesPerSecond {
		p.stalledSince, p.wasBusy = now, true
	}
	p.writeCount, p.reportedAt = report.Figures.WriteCount, report.ReceivedAt
}

// evictSlow marks down a member, even this process, that accounts for slow links and acknowledges
// few writes, while most of the cluster is healthy. An owner that is heard but cannot replicate
// would otherwise stay owner. A single slow link needs no eviction, because a commit can do without
// one follower or witness. See journal/slow-links.md.
func (m membership) evictSlow() {
	culprits := m.listSlowCulprits()
	if len(culprits) == 0 || len(culprits) > m.getSlowMemberLimit() {
		return
	}
	for _, id := range culprits {
		m.getHistory(id).slow.extend(m.executor.Now(), findReport(m.reports, id))
	}
	for _, id := range culprits {
		if h := m.getHistory(id); m.hasLasted(h.slow.stalledSince, m.getStallTimeout(id)) && m.isWorthEvicting(id) {
			m.setState(id, clustermap.Down, "its links to several peers are slow")
			h.slowEvictedAt = m.executor.Now()
			return
		}
	}
}

// getSlowMemberLimit returns how many members may be down for slow links.
func (m membership) getSlowMemberLimit() int { return max(m.countUp()/slowMemberDivisor, 1) }

// getStallTimeout returns how long a slow member may acknowledge few writes. An eviction would only
// pass on its own load, or the catching up that follows another eviction. Other evictions lengthen
// the timeout but never restart it, because the slow member itself can cause any number of them.
func (m membership) getStallTimeout(slow clustermap.Incarnation) time.Duration {
	followsEviction := slices.ContainsFunc(m.next.Members, func(member clustermap.Member) bool {
		evictedAt := m.getHistory(member.Incarnation).lastEvictedAt
		return member.Incarnation != slow && evictedAt != 0 && !m.hasLasted(evictedAt, overloadTimeout)
	})
	if followsEviction || m.getHistory(slow).slow.wasBusy {
		return overloadTimeout
	}
	return partialFailureDelay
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

// isHeldAsSlow reports whether a member that was evicted for slow links must stay down. It may have
// recovered long ago, so it makes way for later evictions, and returns if no other follower works.
func (m membership) isHeldAsSlow(member clustermap.Incarnation) bool {
	evictedAt := m.getHistory(member).slowEvictedAt
	if evictedAt == 0 || m.hasLasted(evictedAt, slowReadmissionDelay) {
		return false
	}
	laterCount, upCount := 0, m.countUp()
	for _, h := range m.histories {
		if h.slowEvictedAt > evictedAt {
			laterCount++
		}
	}
	return laterCount < m.getSlowMemberLimit() && (upCount > minUpCount || upCount == minUpCount && len(m.listSlowLinks()) == 0)
}

func (m membership) countUp() (count int) {
	for index := range m.next.Members {
		if m.next.Members[index].State == clustermap.Up {
			count++
		}
	}
	return count
}

type slowLink struct{ sender, receiver clustermap.Incarnation }

// listSlowLinks returns the slow links between members that are up, once for each end that reports one.
func (m membership) listSlowLinks() (links []slowLink) {
	for _, report := range m.supporters {
		for _, sender := range report.SlowFrom {
			links = append(links, slowLink{sender, report.Sender})
		}
		for _, receiver := range report.SlowTo {
			links = append(links, slowLink{report.Sender, receiver})
		}
	}
	return slices.DeleteFunc(links, func(l slowLink) bool { return !m.isUp(l.sender) || !m.isUp(l.receiver) })
}

// listSlowCulprits returns members without which no other has slow links to two peers, the worst
// first. A link counts more against its sender, which spares a healthy node with congested peers.
func (m membership) listSlowCulprits() (culprits []clustermap.Incarnation) {
	links := m.listSlowLinks()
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
		links = slices.DeleteFunc(links, func(l slowLink) bool { return l.sender == worst || l.receiver == worst })
		culprits = append(culprits, worst)
	}
	return culprits
}
