package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	// partialFailureDelay is how long a fault that only some nodes see must last before a node is
	// taken out for it.
	partialFailureDelay = 3 * time.Second
	// The delay before a node is taken back doubles with each recent eviction.
	initialReadmissionDelay = 500 * time.Millisecond
	maxReadmissionDelay     = 4 * time.Second
	evictionWindow          = time.Minute
)

// history is what the controller remembers of a member beyond the map. A new controller starts
// without it, which only restarts delays. Each time is 0 while its condition does not hold.
type history struct {
	brokenSince, commonEndSince, stalledSince, healthySince, downSince time.Duration
	lastEvictedAt, readmissionDelay                                    time.Duration
	slowEvictedAt                                                      time.Duration
	slow                                                               slowPeriod

	isSealed, isCollected bool
	isStreamBusy          bool
	nextStreamCheckAt     time.Duration
}

func (c *Controller) getHistory(member clustermap.Incarnation) *history {
	if c.histories[member] == nil {
		c.histories[member] = &history{}
	}
	return c.histories[member]
}

// membership is one decision about the members of the next map.
type membership struct {
	*Controller
	next       *clustermap.Map
	supporters []receivedReport
}

// decideMembers returns the members of the next map, and whether they differ from the current ones.
func (c *Controller) decideMembers(supporters []receivedReport) (members []clustermap.Member, hasChanges bool) {
	m := membership{c, &clustermap.Map{Members: slices.Clone(c.current.Members)}, supporters}
	m.next.IndexMembers()
	m.evictSuspected()
	m.evictPartiallyFailed()
	m.evictStalled()
	m.applyRequests()
	m.reviewDownMembers()
	m.evictCommonEnd()
	m.evictSlow()
	m.admitJoiners()
	m.removeCollected()
	maps.DeleteFunc(c.histories, func(member clustermap.Incarnation, _ *history) bool { return c.current.FindMember(member) == nil })
	return m.next.Members, !slices.Equal(m.next.Members, c.current.Members)
}

func (m membership) isUp(member clustermap.Incarnation) bool {
	return m.next.GetState(member) == clustermap.Up
}

func (m membership) isSupporter(member clustermap.Incarnation) bool {
	return findReport(m.supporters, member) != nil
}

func (m membership) setState(incarnation clustermap.Incarnation, state clustermap.MemberState, reason string) {
	member := m.next.FindMember(incarnation)
	if member == nil || member.State == clustermap.Dead || member.State == state {
		return
	}
	member.State = state
	m.config.Logger.Info("changing a member's state", "member", member.ID, "incarnation", incarnation, "state", state, "reason", reason)
	if h := m.getHistory(incarnation); state == clustermap.Down {
		if !m.hasLasted(h.lastEvictedAt, 0) || m.hasLasted(h.lastEvictedAt, evictionWindow) {
			h.readmissionDelay = 0
		}
		h.lastEvictedAt, h.healthySince = m.executor.Now(), 0
		h.readmissionDelay = min(max(2*h.readmissionDelay, initialReadmissionDelay), maxReadmissionDelay)
	}
}

// evictSuspected marks down each member that most of its reporting peers suspect.
func (m membership) evictSuspected() {
	if !slices.ContainsFunc(m.supporters, func(report receivedReport) bool { return slices.ContainsFunc(report.Suspected, m.isUp) }) {
		return
	}
	balance := map[clustermap.Incarnation]int{}
	for _, report := range m.supporters {
		if m.next.GetState(report.Sender) == clustermap.Down && report.Sender != m.config.Self {
			continue
		}
		for _, member := range report.Suspected {
			balance[member]++
		}
		for _, member := range report.Reachable {
			balance[member]--
		}
	}
	for _, member := range m.next.Members {
		if balance[member.Incarnation] > 0 && member.Incarnation != m.config.Self {
			m.setState(member.Incarnation, clustermap.Down, "most of its peers suspect it")
		}
	}
}

// listBrokenLinks returns each pair of a reporting member and a member that it suspects.
func (m membership) listBrokenLinks() (links [][2]clustermap.Incarnation) {
	for _, report := range m.supporters {
		for _, suspect := range report.Suspected {
			links = append(links, [2]clustermap.Incarnation{report.Sender, suspect})
		}
	}
	return links
}

// evictPartiallyFailed marks down one end of every link that stays broken, the member with the
// most such links first. Otherwise an owner cut off from just its two followers would stay owner.
func (m membership) evictPartiallyFailed() {
	for links := m.listBrokenLinks(); ; {
		links = slices.DeleteFunc(links, func(link [2]clustermap.Incarnation) bool { return !m.isUp(link[0]) || !m.isUp(link[1]) })
		scores := map[clustermap.Incarnation]int{}
		for _, link := range links {
			scores[link[0]]++
			scores[link[1]] += 2
		}
		var worst clustermap.Incarnation
		for _, member := range m.next.Members {
			id := member.Incarnation
			m.trackCondition(&m.getHistory(id).brokenSince, scores[id] > 0)
			if scores[id] > scores[worst] && id != m.config.Self {
				worst = id
			}
		}
		if worst == 0 || !m.hasLasted(m.getHistory(worst).brokenSince, partialFailureDelay) {
			return
		}
		m.setState(worst, clustermap.Down, "some of its peers cannot reach it")
	}
}

// evictCommonEnd marks down a member, even this process, that cannot reach several running members
// which each reach more of the cluster than it does. The rules above see only links between members
// that are up and spare the controller, so they can evict the healthy ends one by one. A shard then
// waits for two running processes.
func (m membership) evictCommonEnd() {
	isRunning := func(member clustermap.Incarnation) bool {
		return m.isSupporter(member) || slices.ContainsFunc(m.supporters, func(report receivedReport) bool { return slices.Contains(report.Redirected, member) })
	}
	unreachable := map[clustermap.Incarnation][]clustermap.Incarnation{}
	running := map[clustermap.Incarnation]bool{}
	for _, link := range m.listBrokenLinks() {
		if _, isKnown := running[link[1]]; !isKnown {
			running[link[1]] = m.next.GetState(link[1]) != clustermap.Dead && isRunning(link[1])
		}
		if running[link[1]] && !slices.Contains(unreachable[link[0]], link[1]) {
			unreachable[link[0]], unreachable[link[1]] = append(unreachable[link[0]], link[1]), append(unreachable[link[1]], link[0])
		}
	}
	for _, member := range m.next.Members {
		id, h := member.Incarnation, m.getHistory(member.Incarnation)
		brokenCount := len(unreachable[id])
		hasMostBroken := !slices.ContainsFunc(unreachable[id], func(other clustermap.Incarnation) bool { return len(unreachable[other]) >= brokenCount })
		m.trackCondition(&h.commonEndSince, member.State == clustermap.Up && brokenCount >= 2 && hasMostBroken)
		if m.hasLasted(h.commonEndSince, partialFailureDelay) {
			m.setState(id, clustermap.Down, "it cannot reach several running peers")
		}
	}
}

// evictStalled marks down the members that cannot flush, unless that is the bucket's fault.
func (m membership) evictStalled() {
	stalledCount := 0
	for _, report := range m.supporters {
		if report.IsBucketStalled {
			stalledCount++
		}
	}
	for _, report := range m.supporters {
		h := m.getHistory(report.Sender)
		m.trackCondition(&h.stalledSince, report.IsBucketStalled && 2*stalledCount < len(m.supporters))
		if m.hasLasted(h.stalledSince, partialFailureDelay) && report.Sender != m.config.Self {
			m.setState(report.Sender, clustermap.Down, "it cannot write to the bucket")
		}
	}
}

func (m membership) applyRequests() {
	for _, report := range m.supporters {
		for _, replaced := range report.Replaces {
			m.setState(replaced, clustermap.Dead, "a new process holds its node ID and endpoint")
		}
		for _, declared := range report.DeclareDead {
			if !m.isUp(declared) && !m.isSupporter(declared) {
				m.setState(declared, clustermap.Dead, "an operator declared it dead")
			}
		}
		for _, drained := range report.Drain {
			if member := m.next.FindMember(drained); member != nil {
				member.IsDraining, member.IsDecommissioned = true, true
			}
		}
		if member := m.next.FindMember(report.Sender); member != nil && report.IsStopping {
			member.IsDraining = true
		}
		if report.IsStopped {
			m.setState(report.Sender, clustermap.Dead, "it stopped cleanly")
		}
	}
}

// reviewDownMembers marks up those that have been healthy for their readmission delay, and marks
// others dead where that is safe or configured.
func (m membership) reviewDownMembers() {
	links := m.listBrokenLinks()
	for index, member := range m.next.Members {
		id, h := member.Incarnation, m.getHistory(member.Incarnation)
		m.trackCondition(&h.downSince, member.State == clustermap.Down)
		if member.State != clustermap.Down {
			continue
		}
		report := findReport(m.supporters, id)
		isCutOff := slices.ContainsFunc(links, func(link [2]clustermap.Incarnation) bool {
			return link[0] == id && m.isUp(link[1]) || link[1] == id && m.isUp(link[0])
		})
		m.trackCondition(&h.healthySince, report != nil && !report.IsBucketStalled && !isCutOff && m.next.IsNewest(index))
		switch {
		case h.isSealed:
			m.setState(id, clustermap.Dead, "its log stream is sealed")
		case id == m.config.Self && m.next.IsNewest(index) || m.hasLasted(h.healthySince, max(h.readmissionDelay, initialReadmissionDelay)) && !m.isHeldAsSlow(id):
			m.setState(id, clustermap.Up, "it is reachable again")
		case h.isCollected && (!m.next.IsNewest(index) || member.IsDecommissioned) && !m.current.IsReferenced(id):
			m.setState(id, clustermap.Dead, "it was replaced or drained, and no shard needs it")
		case m.config.DeclareDeadAfter > 0 && report == nil && m.hasLasted(h.downSince, m.config.DeclareDeadAfter) && len(m.supporters) > 1:
			// A process that hears nobody is probably the one that is cut off, and could serve no shard alone.
			m.setState(id, clustermap.Dead, "it was silent for longer than --declare-dead-after")
		}
	}
}

// admitJoiners adds new processes. One whose node ID belongs to a member that is up is not added.
func (m membership) admitJoiners() {
	for _, report := range m.supporters {
		if report.Join == nil || report.Join.Incarnation != report.Sender || report.IsStopping || m.next.FindMember(report.Sender) != nil {
			continue
		}
		if previous := m.next.FindNode(report.Join.ID); previous != nil && previous.State == clustermap.Up {
			continue
		}
		index := slices.IndexFunc(m.next.Members, func(member clustermap.Member) bool { return member.ID > report.Join.ID })
		if index < 0 {
			index = len(m.next.Members)
		}
		m.next.Members = slices.Insert(m.next.Members, index, clustermap.Member{Identity: *report.Join})
		m.next.IndexMembers()
		m.lastJoinAt = m.executor.Now()
	}
}

// removeCollected drops dead members that nothing refers to. A node's last incarnation stays, so
// that status shows it, until the node is drained.
func (m membership) removeCollected() {
	kept := make([]clustermap.Member, 0, len(m.next.Members))
	for index, member := range m.next.Members {
		if member.State == clustermap.Dead && m.current.GetState(member.Incarnation) == clustermap.Dead {
			member.IsCollected = member.IsCollected || m.getHistory(member.Incarnation).isCollected && m.getHistory(member.Incarnation).isSealed
		}
		if !member.IsCollected || m.next.IsNewest(index) && !member.IsDecommissioned {
			kept = append(kept, member)
		}
	}
	m.next.Members = kept
}
