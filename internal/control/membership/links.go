package membership

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

const (
	// evictionDelay is how long a member must account for bad links. Shorter breaks do not end that
	// period, because backpressure makes a queue rise and fall.
	evictionDelay = 4 * time.Second
	// stallEvictionDelay is shorter, because a stall has lasted before it is reported. It covers the spread
	// of the times at which members notice the start, or the end, of an outage of the bucket.
	stallEvictionDelay = evictionDelay / 2
	// Slow links count only if one member in slowBudgetDivisor accounts for all of them. Otherwise
	// the cluster is overloaded, and fewer nodes would make that worse.
	slowBudgetDivisor = 20
	// A member that acknowledges saturatedWritesPerSecond has slow links from its load, as its successor would.
	// A takeover counts as takeoverWriteCount writes. Its shard acknowledges none, and an eviction would repeat it.
	saturatedWritesPerSecond = 1000
	takeoverWriteCount       = 100
)

// linkHistory is what the eviction rule remembers of a member.
type linkHistory struct {
	faulty       Timer
	lastFaultyAt time.Duration
	wasEvicted   bool
	// isSaturated is from the write rate until sampledAt, when the member had acknowledged writeCount
	// and was recovering recoveringCount shards.
	isSaturated     bool
	recoveringCount int
	writeCount      uint64
	sampledAt       time.Duration
}

// isSaturatedAt lets a sample expire, because a slow link also delays the report that would replace it.
func (h *linkHistory) isSaturatedAt(now time.Duration) bool {
	return h.isSaturated && now-h.sampledAt < evictionDelay
}

func (h *linkHistory) sampleWriteRate(report nodereport.Received) {
	elapsed := report.ReceivedAt - h.sampledAt
	if elapsed < time.Second {
		return
	}
	recoveringCount := 0
	for index := range report.Shards {
		if report.Shards[index].IsRecovering {
			recoveringCount++
		}
	}
	takeoverCount := max(recoveringCount-h.recoveringCount, h.recoveringCount-recoveringCount)
	// The count of writes can fall, because reports are reordered across reconnections.
	writeCount := float64(report.Stats.WriteCount) - float64(h.writeCount) + float64(takeoverWriteCount*takeoverCount)
	h.isSaturated = h.sampledAt != 0 && writeCount/elapsed.Seconds() >= saturatedWritesPerSecond
	h.writeCount, h.recoveringCount, h.sampledAt = report.Stats.WriteCount, recoveringCount, report.ReceivedAt
}

// linkGraph has the peers to which each member has a bad link. The value says whether the member's own frames
// are affected.
type linkGraph map[clustermap.Incarnation]map[clustermap.Incarnation]bool

func (g linkGraph) addLink(sender, receiver clustermap.Incarnation) {
	for _, end := range []clustermap.Incarnation{sender, receiver} {
		if g[end] == nil {
			g[end] = map[clustermap.Incarnation]bool{}
		}
	}
	g[sender][receiver] = true
	if !g[receiver][sender] {
		g[receiver][sender] = false
	}
}

func (g linkGraph) removeMember(member clustermap.Incarnation) {
	for peer := range g[member] {
		delete(g[peer], member)
	}
	delete(g, member)
}

// evictForBadLinks is the rule for faults that most peers do not see, such as an owner that is cut
// off from just its followers. It finds few members without which no link is broken and no member
// has two slow ones, and marks down each that stays among them for evictionDelay, even this process.
// It returns the members with a broken link to the bucket or to a member that is up or returning.
// See journal/decisions/slow-links.md.
func (d *decider) evictForBadLinks() (cutOff map[clustermap.Incarnation]bool) {
	broken, slow, stalled := d.buildLinkGraphs()
	undialable := d.listUndialable()
	faulty := append(d.coverLinks(broken, 1), undialable...)
	brokenCover := slices.Clone(faulty)
	if !d.mayEvictStalled(stalled) {
		d.stallsIgnoredUntil = d.Now + stallEvictionDelay
	}
	if d.Now < d.stallsIgnoredUntil {
		stalled = nil
	}
	faulty = append(faulty, stalled...)
	for _, member := range faulty {
		slow.removeMember(member)
	}
	for _, member := range d.listSlowMembers(slow) {
		if d.isSlowFromLoad(member) {
			d.getHistory(member).links.faulty = Timer{}
		}
		faulty = append(faulty, member)
	}
	for _, member := range faulty {
		h := &d.getHistory(member).links
		if d.Now-h.lastFaultyAt >= evictionDelay {
			h.faulty = Timer{}
		}
		h.faulty.Update(d.Now, d.isUp(member))
		h.lastFaultyAt = d.Now
		isStalled := slices.Contains(stalled, member)
		if h.faulty.HasLasted(d.Now, evictionDelay) && (!isStalled || slices.Contains(brokenCover, member)) ||
			h.faulty.HasLasted(d.Now, stallEvictionDelay) && isStalled && !d.IsBucketUnconfirmed {
			h.wasEvicted, d.next.FindMember(member).IsQuarantined = true, true
			d.setState(member, clustermap.Down, "its links to peers or to the bucket are broken or slow")
		}
	}
	cutOff = map[clustermap.Incarnation]bool{}
	for _, member := range undialable {
		cutOff[member] = true
	}
	// Among members that are down and suspect each other, only those outside the cover return.
	isUpOrReturning := func(member clustermap.Incarnation) bool {
		return d.isUp(member) || d.next.GetState(member) == clustermap.Down && d.Supporters.Find(member) != nil &&
			!d.Supporters.Find(member).IsBucketStalled && !slices.Contains(brokenCover, member)
	}
	for _, report := range d.Supporters {
		for _, suspect := range report.Suspected {
			cutOff[suspect] = cutOff[suspect] || isUpOrReturning(report.Sender)
		}
		if report.IsBucketStalled || slices.ContainsFunc(report.Suspected, isUpOrReturning) {
			cutOff[report.Sender] = true
		}
	}
	return cutOff
}

// listSlowMembers returns the members to which the slow links are due, unless the cluster is overloaded.
func (d *decider) listSlowMembers(slow linkGraph) []clustermap.Incarnation {
	// A commit can do without one follower or witness, so a single slow link needs no eviction.
	cover := d.coverLinks(slow, 2)
	if len(cover) <= max(len(d.Supporters)/slowBudgetDivisor, 1) {
		return cover
	}
	// A blocked link is as bad as a broken one, provided that half of the members have no slow link among themselves.
	cover = append(cover, d.coverLinks(slow, 1)...)
	upCount := d.countMembers(func(member *clustermap.Member) bool { return member.State == clustermap.Up })
	if 2*len(cover) > upCount {
		return nil
	}
	return slices.DeleteFunc(cover, func(member clustermap.Incarnation) bool {
		return !slices.ContainsFunc(d.Supporters, func(report nodereport.Received) bool {
			return slices.Contains(report.BlockedFrom, member) || report.Sender == member && len(report.BlockedFrom) > 0
		})
	})
}

// isSlowFromLoad rates a busy member by the shards that its slow links delay, since no others load those links.
func (d *decider) isSlowFromLoad(member clustermap.Incarnation) bool {
	report, links := d.Supporters.Find(member), &d.getHistory(member).links
	// An eviction would repeat the recoveries. Without any, this exemption alone would outlast the failover deadline.
	if report != nil && report.IsSaturatedInFailover && links.recoveringCount > 0 {
		return true
	}
	hasFaultyLinks := report != nil && report.SlowShardWriteRate != nil &&
		*report.SlowShardWriteRate < saturatedWritesPerSecond
	return links.isSaturatedAt(d.Now) && !hasFaultyLinks
}

// mayEvictStalled needs two members that can replace the stalled ones. If most members are slow, the bucket is
// overloaded, and would stall their successors too. Load does not explain those whose probes fail while this
// process's succeed.
func (d *decider) mayEvictStalled(stalled []clustermap.Incarnation) bool {
	slowCount := 0
	for _, member := range stalled {
		if d.IsBucketUnconfirmed || !d.Supporters.Find(member).IsBucketUnreachable {
			slowCount++
		}
	}
	return d.Supporters.CountMembers(d.Map)-len(stalled) >= max(slowCount, 2)
}

// listUndialable returns the members that clients cannot reach, by the probes of this process or of two others.
// If those are half of the members, the fault is the prober's or the name service's.
func (d *decider) listUndialable() (undialable []clustermap.Incarnation) {
	var reported []clustermap.Incarnation
	for _, report := range d.Supporters {
		for _, member := range report.Undialable {
			if (report.Sender == d.self || slices.Contains(reported, member)) && !slices.Contains(undialable, member) {
				undialable = append(undialable, member)
			}
			reported = append(reported, member)
		}
	}
	if 2*len(undialable) >= d.Supporters.CountMembers(d.Map) {
		return nil
	}
	// Clients do reach a saturated member, which may be slow to accept a connection.
	return slices.DeleteFunc(undialable, func(member clustermap.Incarnation) bool {
		return d.getHistory(member).links.isSaturatedAt(d.Now)
	})
}

// buildLinkGraphs includes the broken links of members that are down but run. Otherwise the healthy
// ends of one member's broken links could be evicted one by one.
func (d *decider) buildLinkGraphs() (broken, slow linkGraph, stalled []clustermap.Incarnation) {
	broken, slow = linkGraph{}, linkGraph{}
	var redirected []clustermap.Incarnation
	for _, report := range d.Supporters {
		redirected = append(redirected, report.Redirected...)
	}
	isRunning := func(member clustermap.Incarnation) bool {
		state := d.next.GetState(member)
		return state == clustermap.Up ||
			state == clustermap.Down && (d.Supporters.Find(member) != nil || slices.Contains(redirected, member))
	}
	// A quarantined member's links matter only while it fills a role that no other member can.
	cachedHasRoles := map[clustermap.Incarnation]bool{}
	hasRoles := func(member clustermap.Incarnation) bool {
		if _, isCached := cachedHasRoles[member]; !isCached {
			cachedHasRoles[member] = d.isUp(member) &&
				(!d.next.FindMember(member).IsQuarantined || d.Map.IsNeeded(member))
		}
		return cachedHasRoles[member]
	}
	add := func(graph linkGraph, counts func(clustermap.Incarnation) bool, sender, receiver clustermap.Incarnation) {
		if counts(sender) && counts(receiver) {
			graph.addLink(sender, receiver)
		}
	}
	for _, report := range d.Supporters {
		for _, suspect := range report.Suspected {
			add(broken, isRunning, suspect, report.Sender)
		}
		for _, sender := range report.SlowFrom {
			add(slow, hasRoles, sender, report.Sender)
		}
		for _, receiver := range report.SlowTo {
			add(slow, hasRoles, report.Sender, receiver)
		}
		d.getHistory(report.Sender).links.sampleWriteRate(report)
		if report.IsBucketStalled && d.Map.FindMember(report.Sender) != nil {
			stalled = append(stalled, report.Sender)
		}
	}
	return broken, slow, stalled
}

// coverLinks removes members from graph until none has minLinkCount links, and returns them. The one
// with the most links goes first. Among equals it is one that is down already, then one that is not
// this process, then the sender.
func (d *decider) coverLinks(graph linkGraph, minLinkCount int) (cover []clustermap.Incarnation) {
	for {
		var worst clustermap.Incarnation
		var worstScore [5]uint64
		for member, links := range graph {
			score := [5]uint64{uint64(len(links)), uint64(d.next.GetState(member)), 1, 0, uint64(member)}
			if member == d.self {
				score[2] = 0
			}
			for _, isSender := range links {
				if isSender {
					score[3]++
				}
			}
			if slices.Compare(score[:], worstScore[:]) > 0 {
				worst, worstScore = member, score
			}
		}
		if len(graph[worst]) < minLinkCount {
			return cover
		}
		graph.removeMember(worst)
		cover = append(cover, worst)
	}
}
