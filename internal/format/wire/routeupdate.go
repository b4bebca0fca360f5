package wire

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// ErrOtherBase reports an update that is the difference from other routes than those given.
var ErrOtherBase = errors.New("the update of the routes has another base")

// ComputeDigest returns the Digest of routes, which is never 0.
func ComputeDigest(routes *Routes) uint64 {
	const versionBytes = 8
	return xxhash.Sum64(AppendRoutes(nil, routes)[versionBytes:]) | 1
}

// AppendRouteUpdate appends routes as their difference from base, or whole if base is nil.
func AppendRouteUpdate(dst []byte, base, routes *Routes) []byte {
	if base == nil {
		base = &Routes{}
	}
	for _, number := range [...]uint64{routes.MapVersion, routes.Digest, base.Digest} {
		dst = codec.AppendUint64(dst, number)
	}
	if base.Digest == routes.Digest {
		return dst
	}
	baseIndexes := make([]int, len(routes.Nodes))
	dst = codec.AppendUvarint(dst, uint64(len(routes.Nodes)))
	for index, node := range routes.Nodes {
		baseIndexes[index] = slices.Index(base.Nodes, node)
		dst = appendNodeIndex(dst, baseIndexes[index])
		if baseIndexes[index] == NoNode {
			dst = codec.AppendBytes(codec.AppendBytes(dst, node.ID), node.Address)
		}
	}
	dst = codec.AppendUvarint(appendNodeIndex(dst, routes.Controller), uint64(len(routes.Owners)))
	skippedCount := 0
	for shard, inherited := range inheritOwners(base, baseIndexes, len(routes.Owners)) {
		owner := routes.Owners[shard]
		if owner == inherited && base.Digest != 0 {
			skippedCount++
			continue
		}
		dst = codec.AppendUvarint(dst, uint64(skippedCount*(len(routes.Nodes)+1)+owner+1))
		skippedCount = 0
	}
	return dst
}

// inheritOwners returns the owners of base, as indexes into the nodes that have baseIndexes in base.
func inheritOwners(base *Routes, baseIndexes []int, shardCount int) []int {
	newIndexes := make([]int, len(base.Nodes))
	for baseIndex := range newIndexes {
		newIndexes[baseIndex] = slices.Index(baseIndexes, baseIndex)
	}
	owners := slices.Repeat([]int{NoNode}, shardCount)
	for shard, owner := range base.Owners {
		if owner != NoNode {
			owners[shard] = newIndexes[owner]
		}
	}
	return owners
}

// ApplyRouteUpdate is the inverse of AppendRouteUpdate. It does not modify known, which may be the zero value.
// With ErrOtherBase, the result has only its MapVersion and Digest.
func ApplyRouteUpdate(known *Routes, update []byte) (*Routes, error) {
	d := codec.NewDecoder(update)
	routes := &Routes{MapVersion: d.ReadUint64(), Digest: d.ReadUint64()}
	switch baseDigest := d.ReadUint64(); {
	case baseDigest == 0:
		known = &Routes{}
	case baseDigest != known.Digest:
		return routes, ErrOtherBase
	case baseDigest == routes.Digest:
		routes.Nodes, routes.Controller, routes.Owners = known.Nodes, known.Controller, known.Owners
		return routes, d.Finish()
	}
	baseIndexes := make([]int, d.ReadCount())
	for index := range baseIndexes {
		baseIndexes[index] = readNodeIndex(&d, len(known.Nodes))
		if baseIndexes[index] == NoNode {
			routes.Nodes = append(routes.Nodes, RouteNode{ID: d.ReadString(), Address: d.ReadString()})
		} else {
			routes.Nodes = append(routes.Nodes, known.Nodes[baseIndexes[index]])
		}
	}
	routes.Controller = readNodeIndex(&d, len(routes.Nodes))
	shardCount := len(known.Owners)
	if shardCount == 0 {
		shardCount = d.ReadCount()
	} else if d.ReadUvarint() != uint64(shardCount) {
		d.Fail()
	}
	routes.Owners = inheritOwners(known, baseIndexes, shardCount)
	radix := uint64(len(routes.Nodes) + 1)
	for remaining := routes.Owners; d.Len() > 0 || shardCount == 0; {
		change := d.ReadUvarint()
		skippedCount := change / radix
		if skippedCount >= uint64(len(remaining)) {
			return nil, codec.ErrMalformed
		}
		remaining[skippedCount] = int(change%radix) - 1
		remaining = remaining[skippedCount+1:]
	}
	return routes, d.Finish()
}
