package clustermap

import (
	"slices"
	"strings"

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
	// Copysets has one entry for each node, which is its first replica.
	Copysets []Copyset
	Shards   []Assignment
}

// Node is a node ID with its failure domains.
type Node struct{ ID, Rack, Feed string }

// Copyset is a set of nodes that hold shards together. It has indexes in Target.Nodes.
type Copyset struct{ Replicas, Witnesses [3]int }

// Assignment has the indexes of a shard's copyset, and of the node in it that owns the shard.
type Assignment struct{ Copyset, Owner int }

// Equal reports whether t and other are the same.
func (t Target) Equal(other Target) bool {
	return slices.Equal(t.Nodes, other.Nodes) && slices.Equal(t.Copysets, other.Copysets) && slices.Equal(t.Shards, other.Shards)
}

// FindNode returns the index of the node with the given ID, or NoNode.
func (t Target) FindNode(id string) int {
	if index, isFound := slices.BinarySearchFunc(t.Nodes, id, func(node Node, id string) int { return strings.Compare(node.ID, id) }); isFound {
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

// appendTarget writes each slot of a copyset as its index in Nodes plus 1.
func appendTarget(dst []byte, target Target) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(target.Nodes)))
	for index, node := range target.Nodes {
		dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Rack), node.Feed)
		copyset := &target.Copysets[index]
		for slot := range copyset.Replicas {
			dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(copyset.Replicas[slot]+1)), uint64(copyset.Witnesses[slot]+1))
		}
	}
	for _, assignment := range target.Shards {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(assignment.Copyset)), uint64(assignment.Owner))
	}
	return dst
}

func readTarget(d *codec.Decoder, shardCount int) (target Target) {
	nodeCount := d.ReadCount()
	readIndex := func(limit int) int {
		index := d.ReadUvarint()
		if index >= uint64(limit) {
			d.Fail()
		}
		return int(index)
	}
	capacity := min(nodeCount, maxPreallocatedCount)
	target.Nodes, target.Copysets = slices.Grow(target.Nodes, capacity), slices.Grow(target.Copysets, capacity)
	for len(target.Nodes) < nodeCount && !d.Failed() {
		target.Nodes = append(target.Nodes, Node{ID: d.ReadString(), Rack: d.ReadString(), Feed: d.ReadString()})
		var copyset Copyset
		for slot := range copyset.Replicas {
			copyset.Replicas[slot], copyset.Witnesses[slot] = readIndex(nodeCount+1)-1, readIndex(nodeCount+1)-1
		}
		target.Copysets = append(target.Copysets, copyset)
	}
	for nodeCount > 0 && len(target.Shards) < shardCount {
		target.Shards = append(target.Shards, Assignment{Copyset: readIndex(nodeCount), Owner: readIndex(nodeCount)})
	}
	return target
}
