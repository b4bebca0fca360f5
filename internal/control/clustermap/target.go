package clustermap

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// NoNode marks an unused slot of a Copyset.
const NoNode = -1

// Target says which nodes hold each shard while all of them are up. It names node IDs, so it
// outlives restarts. The current configurations depart from it while a node is away. It is empty
// until the controller has planned one.
type Target struct {
	// Nodes is sorted by ID.
	Nodes []Node
	// Copysets has one entry for each node, which is its first replica. From cluster version 3 on,
	// variants of those may follow.
	Copysets []Copyset
	Shards   []Assignment
}

// Node is a node ID with its failure domains.
type Node struct {
	ID, Rack, Feed string
	// Weight is proportional to the node's share of the shards. It is TypicalWeight before V5.
	Weight int
}

// Copyset is a set of nodes that hold shards together. It has indexes in Target.Nodes.
type Copyset struct{ Replicas, Witnesses [3]int }

// Assignment has the indexes of a shard's copyset, and of the node in it that owns the shard.
type Assignment struct{ Copyset, Owner int }

// Equal reports whether t and other are the same.
func (t Target) Equal(other Target) bool {
	return slices.Equal(t.Nodes, other.Nodes) &&
		slices.Equal(t.Copysets, other.Copysets) && slices.Equal(t.Shards, other.Shards)
}

// FindNode returns the index of the node with the given ID, or NoNode.
func (t Target) FindNode(id string) int {
	index, isFound := slices.BinarySearchFunc(t.Nodes, id, func(node Node, id string) int {
		return strings.Compare(node.ID, id)
	})
	if isFound {
		return index
	}
	return NoNode
}

// GetOwnerID returns the ID of the node that is meant to own shard, or "".
func (t Target) GetOwnerID(shard record.ShardID) string {
	if len(t.Shards) == 0 {
		return ""
	}
	return t.Nodes[t.Shards[shard].Owner].ID
}

// appendCopyset writes each slot as its index in Target.Nodes plus 1.
func appendCopyset(dst []byte, copyset Copyset) []byte {
	for slot, replica := range copyset.Replicas {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(replica+1)), uint64(copyset.Witnesses[slot]+1))
	}
	return dst
}

// appendTarget writes the last part of a body. The variants extend to its end.
func (m *Map) appendTarget(dst []byte) []byte {
	target := m.Target
	dst = codec.AppendUvarint(dst, uint64(len(target.Nodes)))
	for index, node := range target.Nodes {
		dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Rack), node.Feed)
		if m.ClusterVersion >= clusterversion.V5 {
			dst = codec.AppendUvarint(dst, uint64(node.Weight))
		}
		dst = appendCopyset(dst, target.Copysets[index])
	}
	for _, assignment := range target.Shards {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(assignment.Copyset)), uint64(assignment.Owner))
	}
	for _, variant := range target.Copysets[len(target.Nodes):] {
		dst = appendCopyset(dst, variant)
	}
	return dst
}

func readTarget(d *decoder, shardCount int) (target Target) {
	nodeCount := d.ReadCount()
	readIndex := func(limit int) int {
		index := d.ReadUvarint()
		if index >= uint64(limit) {
			d.Fail()
		}
		return int(index)
	}
	readCopyset := func() (copyset Copyset) {
		for slot := range copyset.Replicas {
			copyset.Replicas[slot], copyset.Witnesses[slot] = readIndex(nodeCount+1)-1, readIndex(nodeCount+1)-1
		}
		return copyset
	}
	capacity := min(nodeCount, maxPreallocatedCount)
	target.Nodes, target.Copysets = slices.Grow(target.Nodes, capacity), slices.Grow(target.Copysets, capacity)
	for len(target.Nodes) < nodeCount && !d.Failed() {
		node := Node{ID: d.ReadString(), Rack: d.ReadString(), Feed: d.ReadString(), Weight: TypicalWeight}
		if clusterversion.Version(d.version) >= clusterversion.V5 {
			node.Weight = readWeight(&d.Decoder, 1)
		}
		target.Nodes, target.Copysets = append(target.Nodes, node), append(target.Copysets, readCopyset())
	}
	for nodeCount > 0 && len(target.Shards) < shardCount {
		target.Shards = append(target.Shards,
			Assignment{Copyset: readIndex(2 * nodeCount), Owner: readIndex(nodeCount)})
	}
	for len(target.Copysets) < 2*nodeCount && d.Len() > 0 && !d.Failed() {
		target.Copysets = append(target.Copysets, readCopyset())
	}
	if slices.ContainsFunc(target.Shards, func(a Assignment) bool { return a.Copyset >= len(target.Copysets) }) {
		d.Fail()
	}
	return target
}
