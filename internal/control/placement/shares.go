package placement

import (
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	// maxSharePercent bounds a node's roles, relative to its share, where racks and feeds leave a choice.
	maxSharePercent = 125
	// overloadPercent bounds them even at the cost of a wider spread over racks and feeds. Otherwise the first
	// or last node of a feed would get every shard, and fail too.
	overloadPercent = 175
)

// shares divides roles among nodes in proportion to their weights.
type shares struct {
	// weights is indexed by node. totalWeight and nodeCount omit those that carry no load now.
	weights                []int
	totalWeight, nodeCount int
}

func newShares(nodes []clustermap.Node) (s shares) {
	for _, node := range nodes {
		s.weights, s.totalWeight = append(s.weights, node.Weight), s.totalWeight+node.Weight
	}
	s.nodeCount = len(nodes)
	return s
}

// scale returns the load that a node of the mean weight would have at the same utilization. It measures
// halfway through the addition, so that an idle small node is not the first choice for a large load.
func (s shares) scale(node, load, addedLoad int) int {
	return ((2*load+addedLoad)*s.totalWeight/(s.weights[node]*s.nodeCount) - addedLoad) / 2
}

// roleLimits has counts of roles from which a node is a worse choice, by increasing importance. At
// surplus the next substitute is preferred. Each one adds a copyset, and so risk, while it lasts.
type roleLimits struct{ surplus, excess, overload int }

// usagePenalties says whether one more role would exceed each of the roleLimits. Only surplus says by
// how much, so a role moves only to a node that stays within the limit, and cannot move back.
type usagePenalties struct{ overload, excess, surplus int }

// listLimits returns each node's limits for roleCount roles in all.
func (s shares) listLimits(roleCount int) []roleLimits {
	limits := make([]roleLimits, len(s.weights))
	for node, weight := range s.weights {
		getLimit := func(percent int) int {
			return max(roleCount*weight*percent/100, roleCount*weight+s.totalWeight-1) / s.totalWeight
		}
		limits[node] = roleLimits{
			getLimit((100 + maxSharePercent) / 2), getLimit(maxSharePercent), getLimit(overloadPercent) + 1,
		}
	}
	return limits
}

func (l roleLimits) classify(count int) usagePenalties {
	return usagePenalties{toPenalty(count >= l.overload), toPenalty(count >= l.excess), getExcess(count, l.surplus)}
}

// getExcess returns by how much one more role would take count beyond limit.
func getExcess(count, limit int) int { return max(count+1-limit, 0) }

// ListNodes returns the nodes of members with their weights. Unless an operator has set it, a weight follows the
// node's scarcest resource, relative to the median node's. See journal/decisions/weights.md.
func ListNodes(members []*clustermap.Member) (nodes []clustermap.Node) {
	var sorted [clustermap.ResourceCount][]int64
	for resource := range sorted {
		for _, member := range members {
			if member.Capacity.IsKnown() {
				sorted[resource] = append(sorted[resource], member.Capacity.ListResources()[resource])
			}
		}
		slices.Sort(sorted[resource])
	}
	for _, member := range members {
		node, ratio := member.GetNode(), math.Inf(1)
		if member.Capacity.Weight > 0 {
			node.Weight = member.Capacity.Weight
		} else if member.Capacity.IsKnown() {
			for resource, amount := range member.Capacity.ListResources() {
				if median := sorted[resource][(len(sorted[resource])-1)/2]; median > 0 {
					ratio = min(ratio, float64(amount)/float64(median))
				}
			}
			node.Weight = roundWeight(ratio)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// roundWeight rounds to a power of the square root of 2, so that slightly different machines get equal shares.
func roundWeight(ratio float64) int {
	weight := math.Round(clustermap.TypicalWeight * math.Exp2(math.Round(2*math.Log2(ratio))/2))
	return int(min(max(weight, 1), clustermap.MaxWeight))
}
