package placement

import "slices"

// replicaCount is the number of replicas, and of witnesses, of a complete assignment.
const replicaCount = 3

// nodeSet holds up to three node indexes, with NoNode in the unused slots.
type nodeSet [replicaCount]int

var emptySet = nodeSet{NoNode, NoNode, NoNode}

func (s nodeSet) contains(node int) bool {
	return s[0] == node || s[1] == node || s[2] == node
}

func (s nodeSet) count() int {
	count := 0
	for _, node := range s {
		if node != NoNode {
			count++
		}
	}
	return count
}

// replace returns s with the first occurrence of previous set to next. With
// NoNode as previous it adds a node, and with NoNode as next it removes one.
func (s nodeSet) replace(previous, next int) nodeSet {
	switch previous {
	case s[0]:
		s[0] = next
	case s[1]:
		s[1] = next
	case s[2]:
		s[2] = next
	}
	return s
}

// sort returns the canonical form of s: ascending, with NoNode last.
func (s nodeSet) sort() nodeSet {
	for _, i := range [...]int{0, 1, 0} {
		if uint(s[i]) > uint(s[i+1]) {
			s[i], s[i+1] = s[i+1], s[i]
		}
	}
	return s
}

// compact moves NoNode to the end and keeps the order of the nodes.
func (s nodeSet) compact() nodeSet {
	compacted := emptySet
	for _, node := range s {
		if node != NoNode {
			compacted = compacted.replace(NoNode, node)
		}
	}
	return compacted
}

// topology numbers the racks and feeds, so that comparisons need no strings.
type topology struct {
	racks, feeds []int // by node index
	// usableFeedCount is the number of feeds with an Available node, at most replicaCount.
	usableFeedCount int
}

func newTopology(nodes []Node) topology {
	t := topology{
		racks: numberLabels(nodes, func(n Node) string { return n.Rack }),
		feeds: numberLabels(nodes, func(n Node) string { return n.Feed }),
	}
	usableFeeds := emptySet
	for i, node := range nodes {
		if node.State == Available && t.usableFeedCount < replicaCount && !usableFeeds.contains(t.feeds[i]) {
			usableFeeds[t.usableFeedCount] = t.feeds[i]
			t.usableFeedCount++
		}
	}
	return t
}

// numberLabels maps each node to the index of the first node with the same label.
func numberLabels(nodes []Node, getLabel func(Node) string) []int {
	numbers := make([]int, len(nodes))
	firstIndexes := map[string]int{}
	for i, node := range nodes {
		label := getLabel(node)
		first, isKnown := firstIndexes[label]
		if !isKnown {
			first = i
			firstIndexes[label] = i
		}
		numbers[i] = first
	}
	return numbers
}

// countSharing returns the number of other nodes in set with the label of node.
func countSharing(labels []int, set nodeSet, node int) int {
	count := 0
	for _, other := range set {
		if other != NoNode && other != node && labels[other] == labels[node] {
			count++
		}
	}
	return count
}

// countRepeats returns the size of set minus its number of distinct labels.
func countRepeats(labels []int, set nodeSet) int {
	// An unused slot gets a negative label of its own.
	found := [replicaCount]int{-1, -2, -3}
	for slot, node := range set {
		if node != NoNode {
			found[slot] = labels[node]
		}
	}
	repeats := 0
	if found[1] == found[0] {
		repeats++
	}
	if found[2] == found[0] || found[2] == found[1] {
		repeats++
	}
	return repeats
}

// getViolation ranks how badly a replica set is spread; 0 is ideal. One repeated
// rack outweighs any number of repeated feeds.
func (t *topology) getViolation(set nodeSet) int {
	unavoidableFeedRepeats := max(0, set.count()-t.usableFeedCount)
	return replicaCount*countRepeats(t.racks, set) + max(0, countRepeats(t.feeds, set)-unavoidableFeedRepeats)
}

// getEligibleOwners returns the members of set that share a feed with no other
// member, or all of set if there is none. In a set that spans two feeds, exactly
// one member is eligible.
func (t *topology) getEligibleOwners(set nodeSet) nodeSet {
	if countRepeats(t.feeds, set) != 1 || set.count() < replicaCount {
		return set
	}
	eligible := set
	for slot, node := range set {
		if node != NoNode && countSharing(t.feeds, set, node) > 0 {
			eligible[slot] = NoNode
		}
	}
	return eligible
}

// hasLoneMember reports whether one of candidates is in set and shares its feed with no other member.
func (t *topology) hasLoneMember(set, candidates nodeSet) bool {
	return slices.ContainsFunc(candidates[:], func(node int) bool {
		return node != NoNode && set.contains(node) && countSharing(t.feeds, set, node) == 0
	})
}

// IsMisplaced reports whether two replicas of a share a rack although nodes spans
// several racks, or its owner shares a feed with a follower although nodes spans
// several feeds. Nodes count in every state, so an outage is reported.
func IsMisplaced(nodes []Node, a Assignment) bool {
	for slot, first := range a.Replicas {
		for _, second := range a.Replicas[slot+1:] {
			if first == NoNode || second == NoNode {
				continue
			}
			rack, feed := nodes[first].Rack, nodes[first].Feed
			if rack == nodes[second].Rack && slices.ContainsFunc(nodes, func(n Node) bool { return n.Rack != rack }) {
				return true
			}
			if slot == 0 && feed == nodes[second].Feed && slices.ContainsFunc(nodes, func(n Node) bool { return n.Feed != feed }) {
				return true
			}
		}
	}
	return false
}
