package election

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

// ListSuccession returns the members in the order in which they would become the controller.
func ListSuccession(m *clustermap.Map) []*clustermap.Member {
	getRank := func(member *clustermap.Member) int {
		switch {
		case member.Incarnation == m.Controller && member.State != clustermap.Dead:
			return 0
		case member.IsAvailable() && !member.IsQuarantined:
			return 1
		}
		return 2 + int(member.State)
	}
	order := make([]*clustermap.Member, len(m.Members))
	for index := range m.Members {
		order[index] = &m.Members[index]
	}
	// Incarnations are random, so restarts in the order of the node IDs do not hit each new controller in turn.
	slices.SortFunc(order, func(a, b *clustermap.Member) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	// The controller candidates must not fail with the controller, because each further round of dials costs a silence
	// timeout.
	interleaveDomains(order, func(member *clustermap.Member) string { return member.Rack })
	interleaveDomains(order, func(member *clustermap.Member) string { return member.Feed })
	sortByKey(order, getRank)
	return order
}

func sortByKey(members []*clustermap.Member, getKey func(*clustermap.Member) int) {
	slices.SortStableFunc(members, func(a, b *clustermap.Member) int { return getKey(a) - getKey(b) })
}

// interleaveDomains moves the first member of each failure domain to the front, then the second of each, and so on.
func interleaveDomains(members []*clustermap.Member, getDomain func(*clustermap.Member) string) {
	domainSizes, rounds := map[string]int{}, make(map[*clustermap.Member]int, len(members))
	for _, member := range members {
		rounds[member] = domainSizes[getDomain(member)]
		domainSizes[getDomain(member)]++
	}
	sortByKey(members, func(member *clustermap.Member) int { return rounds[member] })
}

// ChooseController returns the controller of next, which self will store. A process passes the role on before it
// leaves, to a supporter that reaches the bucket.
func ChooseController(
	self clustermap.Incarnation, next *clustermap.Map, supporters nodereport.Set,
) clustermap.Incarnation {
	if own := next.FindMember(self); own == nil || !own.IsAvailable() {
		for _, member := range ListSuccession(next) {
			report := supporters.Find(member.Incarnation)
			if member.IsAvailable() && report != nil && !report.IsBucketStalled {
				return member.Incarnation
			}
		}
	}
	return self
}
