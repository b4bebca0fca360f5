package clustermap

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// NoNode marks an unused slot of an Assignment.
const NoNode = -1

// Target says which nodes hold each shard while all of them are up. It names node IDs, so it
// outlives restarts. The current configurations depart from it while a node is away.
type Target struct {
	// Nodes is sorted by ID.
	Nodes []Node
	// Shards is empty until the controller has planned a target.
	Shards []Assignment
}

// Node is a node ID with its failure domains.
type Node struct{ ID, Rack, Feed string }

// Assignment names the nodes of one shard by their indexes in Target.Nodes, in the order of
// Config.Participants.
type Assignment [6]int

// Equal reports whether t and other are the same.
func (t Target) Equal(other Target) bool {
	return slices.Equal(t.Nodes, other.Nodes) && slices.Equal(t.Shards, other.Shards)
}

// GetOwnerID returns the ID of the node that is meant to own shard, or "".
func (t Target) GetOwnerID(shard record.ShardID) string {
	if len(t.Shards) == 0 || t.Shards[shard][0] == NoNode {
		return ""
	}
	return t.Nodes[t.Shards[shard][0]].ID
}

// appendTarget writes each slot as its index in Nodes plus 1.
func appendTarget(dst []byte, target Target) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(target.Nodes)))
	for _, node := range target.Nodes {
		dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Rack), node.Feed)
	}
	dst = codec.AppendUvarint(dst, uint64(len(target.Shards)))
	for index := range target.Shards {
		for _, node := range &target.Shards[index] {
			dst = codec.AppendUvarint(dst, uint64(node+1))
		}
	}
	return dst
}

func readTarget(d *codec.Decoder, shardCount int) (target Target) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		target.Nodes = append(target.Nodes, Node{ID: d.ReadString(), Rack: d.ReadString(), Feed: d.ReadString()})
	}
	switch d.ReadCount() {
	case 0:
	case shardCount:
		target.Shards = make([]Assignment, shardCount)
	default:
		d.Fail()
	}
	for index := range target.Shards {
		for slot := range target.Shards[index] {
			reference := d.ReadUvarint()
			if reference > uint64(len(target.Nodes)) {
				d.Fail()
			}
			target.Shards[index][slot] = int(reference) - 1
		}
	}
	return target
}
