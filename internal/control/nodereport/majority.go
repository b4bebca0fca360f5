package nodereport

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// VoteCount compares the senders of a Set with the members that are up, which are the quorum of the map.
type VoteCount struct {
	// VoterCount counts the senders that stand for a node of the map: its members, and the new processes of nodes
	// whose last one has ended or is down.
	VoterCount int
	// NonVoterCount counts the members that are up, and that have neither sent a report nor ended.
	NonVoterCount int
	// Lead is positive for a majority, and 0 for half. It omits a voter that is down and has a broken link to another
	// such voter, since only one of them would be readmitted. Otherwise each of two sides could outvote the members
	// that the other leaves up.
	Lead int
}

// CountVotes returns the votes of s under m, in which the abstaining members are not in NonVoterCount.
func (s Set) CountVotes(m *clustermap.Map, abstaining ...clustermap.Incarnation) (votes VoteCount) {
	ended := s.listEnded()
	isLiveMember := func(member *clustermap.Member) bool {
		return member.State == clustermap.Up && !slices.Contains(ended, member.Incarnation)
	}
	for index := range m.Members {
		member := &m.Members[index]
		if isLiveMember(member) && s.Find(member.Incarnation) == nil &&
			!slices.Contains(abstaining, member.Incarnation) {
			votes.NonVoterCount++
		}
	}
	votes.Lead = -votes.NonVoterCount
	var returning []Received
	for _, report := range s {
		member := m.FindMember(report.Sender)
		if member == nil && (report.Join == nil || m.FindNode(report.Join.ID) == nil ||
			isLiveMember(m.FindNode(report.Join.ID))) {
			continue
		}
		votes.VoterCount++
		if member == nil || member.State != clustermap.Down {
			votes.Lead++
		} else if !slices.ContainsFunc(returning, report.hasBrokenLink) {
			votes.Lead, returning = votes.Lead+1, append(returning, report)
		}
	}
	return votes
}

func (r Received) hasBrokenLink(other Received) bool {
	return slices.Contains(r.Suspected, other.Sender) || slices.Contains(other.Suspected, r.Sender)
}

// HasEnded reports whether m shows process as dead, or a report in s proves or states its end.
func (s Set) HasEnded(m *clustermap.Map, process clustermap.Incarnation) bool {
	return m.GetState(process) == clustermap.Dead || slices.Contains(s.listEnded(), process)
}

func (s Set) listEnded() (ended []clustermap.Incarnation) {
	for _, report := range s {
		ended = append(ended, slices.Concat(report.Replaces, report.Displaces, report.DeclareDead)...)
	}
	return ended
}

// GetNodeLead compares the members in s with all other nodes of the target: it is positive for a majority, and 0 for
// half. Unlike VoteCount.Lead, it does not rise when the small side of a partition marks the large one down.
func (s Set) GetNodeLead(m *clustermap.Map) int { return 2*s.CountMembers(m) - len(m.Target.Nodes) }
