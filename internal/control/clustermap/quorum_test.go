package clustermap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// quorumHistory has all versions of a map, and the version that each process has adopted.
type quorumHistory struct {
	maps    []*Map
	adopted map[Incarnation]uint64
}

func newQuorumHistory(version clusterversion.Version, memberCount int) *quorumHistory {
	h := &quorumHistory{maps: []*Map{{ClusterVersion: version}}, adopted: map[Incarnation]uint64{}}
	h.update(func(m *Map) { addMembers(m, memberCount) })
	return h
}

func addMembers(m *Map, count int) {
	for range count {
		process := Incarnation(len(m.Members) + 1)
		m.Members = append(m.Members, Member{Identity: Identity{Incarnation: process, ID: process.String()}})
	}
	m.IndexMembers()
}

func (h *quorumHistory) getCurrent() *Map { return h.maps[len(h.maps)-1] }

func (h *quorumHistory) update(change func(*Map)) (hasRetired bool) {
	previous := h.getCurrent()
	next := previous.Clone()
	next.Version++
	change(next)
	h.maps = append(h.maps, next)
	return next.UpdateEarlierQuorums(previous, func(process Incarnation) uint64 { return h.adopted[process] })
}

func (h *quorumHistory) setState(state MemberState, processes ...Incarnation) {
	h.update(func(m *Map) {
		for _, process := range processes {
			m.FindMember(process).State = state
		}
	})
}

// adopt gives the current map to processes, and stores the next one.
func (h *quorumHistory) adopt(processes ...Incarnation) (hasRetired bool) {
	for _, process := range processes {
		h.adopted[process] = h.getCurrent().Version
	}
	return h.update(func(*Map) {})
}

func TestDownMembersAreFencedOnceNoMajorityCanLackTheirMap(t *testing.T) {
	h := newQuorumHistory(clusterversion.V5, 4)
	h.setState(Down, 1, 2)
	if h.adopt(3) || h.getCurrent().FencesDownMembers() || h.getCurrent().FindSilentMajority() != nil {
		t.Errorf("with 3 of 4 voters behind, the earlier quorums are %v", h.getCurrent().EarlierQuorums)
	}
	if !h.adopt(4) || !h.getCurrent().FencesDownMembers() {
		t.Errorf("with 2 of 4 voters behind, the earlier quorums are %v", h.getCurrent().EarlierQuorums)
	}
}

func TestSilentMajorityOutlastsGrowthUntilOneIsDead(t *testing.T) {
	h := newQuorumHistory(clusterversion.V5, 3)
	h.update(func(m *Map) { addMembers(m, 6) })
	h.setState(Down, 1, 2)
	h.adopt(3, 4, 5, 6, 7, 8, 9)
	if silent := h.getCurrent().FindSilentMajority(); !slices.Equal(silent, []Incarnation{1, 2}) {
		t.Errorf("the silent majority is %v, expected members 1 and 2", silent)
	}
	h.setState(Dead, 1)
	if !h.getCurrent().FencesDownMembers() {
		t.Errorf("after a death, the earlier quorums are %v", h.getCurrent().EarlierQuorums)
	}
}

func TestFinalizationKeepsLastQuorumOfVersion4(t *testing.T) {
	h := newQuorumHistory(clusterversion.V4, 5)
	h.setState(Down, 1, 2, 3)
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		h.update(func(m *Map) { m.ClusterVersion = version })
		h.adopt(4, 5)
		if m := h.getCurrent(); m.FencesDownMembers() || len(m.FindSilentMajority()) != 3 {
			t.Errorf("at version %d the silent majority is %v, expected 3 members", version, m.FindSilentMajority())
		}
	}
}

// findRevalidatable returns an earlier map that shows process as up, and that a majority may not have left.
func (h *quorumHistory) findRevalidatable(process Incarnation) error {
	current, wasUp := h.getCurrent(), false
	for _, m := range slices.Backward(h.maps) {
		// A process also takes revalidations of maps from before it joined.
		wasUp = wasUp || m.GetState(process) == Up
		quorum, echoCount := m.GetQuorum(), 0
		for _, voter := range quorum.Voters {
			if current.GetState(voter) != Dead && h.adopted[voter] <= m.Version {
				echoCount++
			}
		}
		if wasUp && echoCount >= quorum.Majority {
			return fmt.Errorf("%d of %d voters can revalidate version %d", echoCount, len(quorum.Voters), m.Version)
		}
	}
	return nil
}

func TestNoMapRevalidatesFencedMemberInRandomHistories(t *testing.T) {
	fencedCount := 0
	for seed := range uint64(300) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newQuorumHistory(clusterversion.V5, 3)
		for range 60 {
			members := h.getCurrent().Members
			switch member := members[random.IntN(len(members))]; {
			case random.IntN(12) == 0:
				h.update(func(m *Map) { addMembers(m, 1+random.IntN(3)) })
			case member.State == Dead:
			case random.IntN(4) == 0:
				h.setState([]MemberState{Up, Up, Down, Down, Dead}[random.IntN(5)], member.Incarnation)
			case random.IntN(2) == 0:
				h.adopted[member.Incarnation] = h.getCurrent().Version
			default:
				h.adopt(member.Incarnation)
			}
			for _, member := range h.getCurrent().Members {
				if member.State == Down && h.getCurrent().FencesDownMembers() {
					fencedCount++
					if err := h.findRevalidatable(member.Incarnation); err != nil {
						t.Fatalf("seed %d: member %v counts as fenced, but %v", seed, member.Incarnation, err)
					}
				}
			}
		}
	}
	if fencedCount < 1000 {
		t.Errorf("only %d members counted as fenced, expected at least 1000", fencedCount)
	}
}
