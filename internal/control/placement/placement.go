// Package placement decides which nodes hold each shard's replicas and witnesses.
//
// Plan is a pure function of its input: it keeps no state between calls, so any
// controller continues exactly where its predecessor stopped.
//
// The current assignment is the only memory. Shards with the same replica set form
// a copyset, and there are about four copysets per node, because few distinct sets
// make it unlikely that several deaths take all replicas of some shard. Every
// optional move lowers a cost that later calls compute in the same way, which is
// why repeated calls converge.
package placement

// NoNode marks an unused slot of an Assignment.
const NoNode = -1

// NodeState is what the planner may do with a node.
type NodeState uint8

const (
	// Available nodes may keep and receive any role.
	Available NodeState = iota
	// Draining nodes are alive and have their data. They must be relieved of
	// their roles and receive no new shard.
	Draining
	// Unavailable nodes are silent or dead.
	Unavailable
)

// Node is one member of the cluster.
type Node struct {
	ID, Rack, Feed string
	State          NodeState
}

// Assignment names the nodes of one shard by their indexes in Input.Nodes.
type Assignment struct {
	// Replicas[0] is the owner. NoNode pads the end.
	Replicas [3]int
	// Witnesses is all NoNode, or three distinct nodes that are not replicas.
	Witnesses [3]int
}

// Unassigned returns the assignment of a shard in a new cluster.
func Unassigned() Assignment {
	return Assignment{Replicas: [3]int{NoNode, NoNode, NoNode}, Witnesses: [3]int{NoNode, NoNode, NoNode}}
}

// Shard is the current assignment and condition of one shard.
type Shard struct {
	Assignment
	// IsEmpty is true for each slot of Replicas whose node restarted and lost
	// its memory. The node may keep a slot, but the shard needs a Change.
	IsEmpty [3]bool
	// NeedsChange asks for a Change even if the assignment stays the same.
	NeedsChange bool
	// IsFrozen forbids any Change.
	IsFrozen bool
	// IsSettled means that all replicas are current, which allows drains, promotions
	// and optional moves.
	IsSettled bool
	// Load is the smoothed number of requests a second.
	Load float64
}

// Input is everything that Plan knows about the cluster.
type Input struct {
	// Nodes is sorted by ID and has one entry per ID.
	Nodes        []Node
	Shards       []Shard
	UseWitnesses bool
	// MayMoveWitnesses lets optional moves replace valid witnesses, to spread their
	// duty and keep one set of them per copyset. Repairs and drains never do. It is
	// off by default because it costs extra epochs. Turn it on for a cluster that
	// grows or sees many failures: see "Witnesses" in journal/placement.md.
	MayMoveWitnesses bool
	// ExpectsReturn says that an Unavailable node may soon be back, which would undo
	// any balance reached without it. Optional moves then only restore the spread
	// of replicas and change owners.
	ExpectsReturn bool
	// MoveBudget is the largest number of shards that optional moves may change
	// in this call. Repairs and drains do not count against it, and it does not limit
	// the promotion of a member that is alone on its feed.
	MoveBudget int
}

// Change is the next assignment of the shard at index Shard in Input.Shards.
type Change struct {
	Shard int
	Assignment
}
