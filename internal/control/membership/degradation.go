package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A member that loses packets or lacks processor time stays responsive, but delays every request of the shards that it
// owns. Its successors take those over. It remains a follower, where witnesses hide its delays and heartbeats keep
// measuring them. See journal/decisions/degraded-nodes.md.

const (
	// The delayed links are sampled once a second. A member is degraded if it has some in all but one of
	// delaySampleCount samples, which a few stalls do not cause.
	delaySampleCount = 6
	// It must also have outlierFactor times as many for each peer as the others, and outlierMargin more, which
	// chance does not reach where the counts are low.
	outlierFactor = 4
	outlierMargin = 8
	// The others of a small cluster have few links, which can lack delays for seconds by chance. So their rate is at
	// least that of the last baselineSampleCount samples.
	baselineSampleCount = 30
	// One member in degradedBudgetDivisor may be degraded, since the others carry its load.
	degradedBudgetDivisor = 10
	// A member recovers after a probation without such delays. Its full load is then the last probe, so each
	// recurrence doubles the probation.
	minProbation = 30 * time.Second
	maxProbation = 32 * time.Minute
	// After 1/earlyProbationDivisor of that, it yields its share of the budget to a member that has delays now.
	earlyProbationDivisor = 4
)

// delaySample describes one second. It refers to no report and no map, which grow with the shard count.
type delaySample struct {
	takenAt time.Duration
	// links has the sender and the receiver of each link that has delayed a heartbeat.
	links [][2]clustermap.Incarnation
	// usages has every member, and is zero for one without a report.
	usages map[clustermap.Incarnation]usage
}

// usage has the cumulative counters of one report.
type usage struct {
	isReported   bool
	receivedAt   time.Duration
	requestCount uint64
	cpuSeconds   float64
}

func newUsage(report *nodereport.Received) usage {
	stats := &report.Stats
	return usage{true, report.ReceivedAt, stats.WriteCount + stats.ReadCount, stats.ProcessCPUSeconds}
}

func (s *delaySample) hasMember(member clustermap.Incarnation) bool {
	_, isMember := s.usages[member]
	return isMember
}

// probation is what the controller remembers of a member that is or was degraded.
type probation struct {
	duration, lastDelayedAt time.Duration
}

func (d *decider) reviewDegradations() {
	if d.Map.ClusterVersion < clusterversion.V5 || !d.maybeSampleDelays() {
		return
	}
	outliers := d.listDelayOutliers()
	for index := range d.next.Members {
		member := &d.next.Members[index]
		if !member.IsDegraded || member.State == clustermap.Dead {
			continue
		}
		p := &d.getHistory(member.Incarnation).probation
		if p.duration == 0 || slices.Contains(outliers, member.Incarnation) {
			*p = probation{max(p.duration, minProbation), d.Now}
		}
		if d.Now-p.lastDelayedAt >= p.duration {
			member.IsDegraded = false
			d.reasons[member.Incarnation] = cmp.Or(d.reasons[member.Incarnation], "it no longer delays its frames")
		}
	}
	upCount := d.countMembers((*clustermap.Member).IsAvailable)
	for _, outlier := range outliers {
		member, p := d.next.FindMember(outlier), &d.getHistory(outlier).probation
		degradedCount := d.countMembers(func(other *clustermap.Member) bool {
			return other.IsDegraded && other.IsAvailable()
		})
		isBudgetUsed := degradedCount >= max(upCount/degradedBudgetDivisor, 1)
		if member.IsDegraded || d.isDelayedByLoad(member) || isBudgetUsed && !d.maybeEndProbationEarly() {
			continue
		}
		// An update that was not stored is no recurrence, and neither is one after a long time.
		if idleTime := d.Now - p.lastDelayedAt; idleTime >= p.duration {
			isRecurrence := idleTime < p.duration+maxProbation
			p.duration = min(2*p.duration, maxProbation)
			if !isRecurrence || p.duration == 0 {
				p.duration = minProbation
			}
		}
		member.IsDegraded, p.lastDelayedAt = true, d.Now
		d.reasons[outlier] = "it is degraded: its frames are delayed far more often than those of others"
	}
}

// maybeEndProbationEarly frees capacity in the budget for a member that has delays now, at the expense of one that may
// have none. A recurrence still doubles that one's probation, so members that are slow only as owners trade ever less
// often.
func (d *decider) maybeEndProbationEarly() (isEnded bool) {
	for index := range d.next.Members {
		member := &d.next.Members[index]
		if !member.IsDegraded || !member.IsAvailable() {
			continue
		}
		if p := &d.getHistory(member.Incarnation).probation; d.Now-p.lastDelayedAt >= p.duration/earlyProbationDivisor {
			member.IsDegraded, p.lastDelayedAt = false, d.Now-p.duration
			const reason = "another member delays its frames more"
			d.reasons[member.Incarnation] = cmp.Or(d.reasons[member.Incarnation], reason)
			return true
		}
	}
	return false
}

// maybeSampleDelays reports whether it has taken a sample. A controller that has paused starts again.
func (d *decider) maybeSampleDelays() bool {
	if count := len(d.delaySamples); count > 0 {
		elapsed := d.Now - d.delaySamples[count-1].takenAt
		if elapsed < time.Second {
			return false
		}
		if elapsed > delaySampleCount*time.Second {
			d.delaySamples, d.baselineLinks = nil, nil
		}
	}
	sample := delaySample{takenAt: d.Now, usages: map[clustermap.Incarnation]usage{}}
	for index := range d.Map.Members {
		member := d.Map.Members[index].Incarnation
		sample.usages[member] = usage{}
		if report := d.Supporters.Find(member); report != nil {
			sample.usages[member] = newUsage(report)
		}
	}
	for _, report := range d.Supporters {
		for _, sender := range report.DelayedFrom {
			sample.links = append(sample.links, [2]clustermap.Incarnation{sender, report.Sender})
		}
	}
	d.delaySamples = append(d.delaySamples[max(len(d.delaySamples)+1-delaySampleCount, 0):], sample)
	d.baselineLinks = append(d.baselineLinks[max(len(d.baselineLinks)+1-baselineSampleCount, 0):], sample.links)
	return true
}

// delayCounts describes the links of one member.
type delayCounts struct {
	// delayCount sums the delayed links of all samples.
	delayCount int
	samples    map[int]bool
	// peers has all of them, and says for each whether a link with it was delayed.
	peers map[clustermap.Incarnation]bool
}

func (c *delayCounts) isLasting() bool {
	peerCount := 0
	for _, isDelayed := range c.peers {
		if isDelayed {
			peerCount++
		}
	}
	// The two ends of a single link look alike.
	return len(c.samples) >= delaySampleCount-1 && peerCount >= 2
}

// compareRates divides by the peers, since the controller has far more than others.
func (c *delayCounts) compareRates(other *delayCounts) int {
	return c.delayCount*len(other.peers) - other.delayCount*len(c.peers)
}

// countDelays omits the links of the excluded members, of those that are not up, and of those that have joined
// since the first sample. Their links had less time to show delays, and would make the others look like outliers.
func (d *decider) countDelays(excluded []clustermap.Incarnation) map[clustermap.Incarnation]*delayCounts {
	counts := map[clustermap.Incarnation]*delayCounts{}
	visitEnds := func(link [2]clustermap.Incarnation, visit func(c *delayCounts, peer clustermap.Incarnation)) {
		if slices.ContainsFunc(link[:], func(member clustermap.Incarnation) bool {
			return !d.isUp(member) || slices.Contains(excluded, member) ||
				!d.delaySamples[0].hasMember(member)
		}) {
			return
		}
		for end, member := range link {
			if counts[member] == nil {
				counts[member] = &delayCounts{samples: map[int]bool{}, peers: map[clustermap.Incarnation]bool{}}
			}
			visit(counts[member], link[1-end])
		}
	}
	for _, report := range d.Supporters {
		for _, reached := range report.Reachable {
			visitEnds([2]clustermap.Incarnation{reached, report.Sender},
				func(c *delayCounts, peer clustermap.Incarnation) { c.peers[peer] = false })
		}
	}
	for index, sample := range d.delaySamples {
		for _, link := range sample.links {
			visitEnds(link, func(c *delayCounts, peer clustermap.Incarnation) {
				c.delayCount, c.samples[index], c.peers[peer] = c.delayCount+1, true, true
			})
		}
	}
	return counts
}

// listDelayOutliers returns the few members, the worst first, without which the others have hardly any delays.
func (d *decider) listDelayOutliers() []clustermap.Incarnation {
	if !slices.ContainsFunc(d.delaySamples, func(sample delaySample) bool { return len(sample.links) > 0 }) {
		return nil
	}
	upCount := d.countMembers(func(member *clustermap.Member) bool { return member.State == clustermap.Up })
	var suspects []clustermap.Incarnation
	var suspectCounts []*delayCounts
	counts := d.countDelays(nil)
	// One beyond the budget keeps a further fault from ending a probation.
	for len(suspects) <= max(upCount/degradedBudgetDivisor, 1) && 2*len(suspects) < upCount-1 {
		lasting := slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(member clustermap.Incarnation) bool {
			return !counts[member].isLasting()
		})
		if len(lasting) == 0 {
			break
		}
		worst := slices.MaxFunc(lasting, func(a, b clustermap.Incarnation) int {
			return counts[a].compareRates(counts[b])
		})
		suspects, suspectCounts = append(suspects, worst), append(suspectCounts, counts[worst])
		counts = d.countDelays(suspects)
	}
	otherDelayCount, otherPeerCount := 0, 0
	for _, c := range counts {
		otherDelayCount, otherPeerCount = otherDelayCount+c.delayCount, otherPeerCount+len(c.peers)
	}
	otherDelayCount = max(otherDelayCount, d.countBaselineDelays(suspects))
	var outliers []clustermap.Incarnation
	for index, c := range suspectCounts {
		if (c.delayCount-outlierMargin)*otherPeerCount > outlierFactor*otherDelayCount*len(c.peers) {
			outliers = append(outliers, suspects[index])
		}
	}
	return outliers
}

// countBaselineDelays returns what countDelays would sum to at the baseline's rate, without the links of suspects and
// of members whose delays are explained.
func (d *decider) countBaselineDelays(suspects []clustermap.Incarnation) int {
	isExcluded := func(member clustermap.Incarnation) bool {
		return !d.isUp(member) || slices.Contains(suspects, member) || d.next.FindMember(member).IsDegraded
	}
	endCount := 0
	for _, links := range d.baselineLinks {
		for _, link := range links {
			if !slices.ContainsFunc(link[:], isExcluded) {
				endCount += len(link)
			}
		}
	}
	return endCount * len(d.delaySamples) / len(d.baselineLinks)
}

// isDelayedByLoad reports whether a saturated member has far more requests than the median one, or does get its
// processors. Its load would then delay its successors alike.
func (d *decider) isDelayedByLoad(member *clustermap.Member) bool {
	first := d.delaySamples[0].usages
	var requestCounts []uint64
	countRequests := func(report *nodereport.Received, earlier usage) uint64 {
		return max(newUsage(report).requestCount, earlier.requestCount) - earlier.requestCount
	}
	for _, report := range d.Supporters {
		if earlier := first[report.Sender]; earlier.isReported {
			requestCounts = append(requestCounts, countRequests(&report, earlier))
		}
	}
	report, earlier := d.Supporters.Find(member.Incarnation), first[member.Incarnation]
	if report == nil || !earlier.isReported || !report.IsSaturated {
		return false
	}
	slices.Sort(requestCounts)
	usedSeconds := report.Stats.ProcessCPUSeconds - earlier.cpuSeconds
	totalSeconds := float64(member.Capacity.ProcessorCount) * (report.ReceivedAt - earlier.receivedAt).Seconds()
	return 2*countRequests(report, earlier) > 3*requestCounts[len(requestCounts)/2] || 4*usedSeconds > totalSeconds
}
