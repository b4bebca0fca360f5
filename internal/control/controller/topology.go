package controller

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/placement"
)

// topology translates between the map, which names incarnations, and the planner, which names nodes.
type topology struct {
	nodes []placement.Node
	// newest has the newest incarnation of each node.
	newest      []*clustermap.Member
	members     map[clustermap.Incarnation]topologyMember
	usableCount int
}

type topologyMember struct {
	*clustermap.Member
	node int
}

func newTopology(m *clustermap.Map) *topology {
	t := &topology{members: make(map[clustermap.Incarnation]topologyMember, len(m.Members))}
	for index := range m.Members {
		member := &m.Members[index]
		t.members[member.Incarnation] = topologyMember{member, len(t.nodes)}
		if !m.IsNewest(index) {
			continue
		}
		node := placement.Node{ID: member.ID, Rack: member.Rack, Feed: member.Feed, State: placement.Unavailable}
		switch {
		case member.IsAvailable():
			node.State = placement.Available
			t.usableCount++
		case member.State == clustermap.Up:
			node.State = placement.Draining
		}
		t.nodes, t.newest = append(t.nodes, node), append(t.newest, member)
	}
	return t
}

// resolve returns a configuration's participant and the newest incarnation of its node.
func (t *topology) resolve(participant clustermap.Incarnation) (member, newest *clustermap.Member) {
	found := t.members[participant]
	return found.Member, t.newest[found.node]
}

func (t *topology) toAssignment(config *clustermap.Config) placement.Assignment {
	assignment := placement.Unassigned()
	for slot := range config.Replicas {
		if replica := config.Replicas[slot]; replica != 0 {
			assignment.Replicas[slot] = t.members[replica].node
		}
		if witness := config.Witnesses[slot]; witness != 0 {
			assignment.Witnesses[slot] = t.members[witness].node
		}
	}
	return assignment
}

func (t *topology) toConfig(assignment placement.Assignment) (config clustermap.Config) {
	for slot := range assignment.Replicas {
		if node := assignment.Replicas[slot]; node != placement.NoNode {
			config.Replicas[slot] = t.newest[node].Incarnation
		}
		if node := assignment.Witnesses[slot]; node != placement.NoNode {
			config.Witnesses[slot] = t.newest[node].Incarnation
		}
	}
	return config
}
