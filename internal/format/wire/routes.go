package wire

import "github.com/wuhollow/qshard/internal/format/codec"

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
	Nodes      []RouteNode
	// Controller is an index into Nodes, or NoNode.
	Controller int
	// Owners has, for each shard, an index into Nodes, or NoNode.
	Owners []int
}

// AppendRoutes appends the encoding of routes.
func AppendRoutes(dst []byte, routes *Routes) []byte {
	dst = codec.AppendUvarint(codec.AppendUint64(dst, routes.MapVersion), uint64(len(routes.Nodes)))
	for _, node := range routes.Nodes {
		dst = codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Address)
	}
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(routes.Controller+1)), uint64(len(routes.Owners)))
	for _, owner := range routes.Owners {
		dst = codec.AppendUvarint(dst, uint64(owner+1))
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
	readNodeIndex := func() int {
		value := d.ReadUvarint()
		if value > uint64(len(routes.Nodes)) {
			d.Fail()
		}
		return int(value) - 1
	}
	routes.Controller = readNodeIndex()
	routes.Owners = make([]int, d.ReadCount())
	for shard := range routes.Owners {
		routes.Owners[shard] = readNodeIndex()
	}
	if len(routes.Owners) == 0 {
		d.Fail()
	}
	return routes, d.Finish()
}
