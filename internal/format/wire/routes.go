package wire

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// NoNode is the index of an absent owner or controller.
const NoNode = -1

// RouteNode is a node that clients may contact.
type RouteNode struct {
	ID      string
	Address string
}

// Routes is the part of the cluster map that clients need. It lists only nodes that are up.
type Routes struct {
	MapVersion uint64
	// Digest identifies the fields below in an update. It is 0 in the result of ParseRoutes.
	Digest uint64
	Nodes  []RouteNode
	// Controller is an index into Nodes, or NoNode.
	Controller int
	// Owners has, for each shard, an index into Nodes, or NoNode.
	Owners []int
	// Timelines is not encoded with the routes. Each connection has its own FrameTimelines.
	Timelines record.Timelines
}

// AppendRoutes appends the encoding of routes.
func AppendRoutes(dst []byte, routes *Routes) []byte {
	dst = codec.AppendUvarint(codec.AppendUint64(dst, routes.MapVersion), uint64(len(routes.Nodes)))
	for _, node := range routes.Nodes {
		dst = codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Address)
	}
	dst = codec.AppendUvarint(appendNodeIndex(dst, routes.Controller), uint64(len(routes.Owners)))
	for _, owner := range routes.Owners {
		dst = appendNodeIndex(dst, owner)
	}
	return dst
}

// ParseRoutes is the inverse of AppendRoutes.
func ParseRoutes(encoded []byte) (*Routes, error) {
	d := codec.NewDecoder(encoded)
	routes := &Routes{MapVersion: d.ReadUint64(), Nodes: make([]RouteNode, d.ReadCount())}
	for index := range routes.Nodes {
		routes.Nodes[index] = RouteNode{ID: d.ReadString(), Address: d.ReadString()}
	}
	routes.Controller = readNodeIndex(&d, len(routes.Nodes))
	routes.Owners = make([]int, d.ReadCount())
	for shard := range routes.Owners {
		routes.Owners[shard] = readNodeIndex(&d, len(routes.Nodes))
	}
	if len(routes.Owners) == 0 {
		d.Fail()
	}
	return routes, d.Finish()
}

func appendNodeIndex(dst []byte, index int) []byte { return codec.AppendUvarint(dst, uint64(index+1)) }

func readNodeIndex(d *codec.Decoder, nodeCount int) int {
	value := d.ReadUvarint()
	if value > uint64(nodeCount) {
		d.Fail()
		return NoNode
	}
	return int(value) - 1
}
