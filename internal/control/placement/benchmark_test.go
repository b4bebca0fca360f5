package placement

import (
	"fmt"
	"testing"
)

func BenchmarkPlan(b *testing.B) {
	scenarios := []struct {
		name    string
		prepare func(*cluster)
	}{
		{"idle-without-budget", func(c *cluster) { c.MoveBudget = 0 }},
		{"idle", func(*cluster) {}},
		{"dead-node", func(c *cluster) { c.Nodes[c.Shards[0].Replicas[0]].State = Unavailable }},
		{"added-node", func(c *cluster) { c.addNodes(newNode(len(c.Nodes), 6, 3)) }},
		{"new-cluster", func(c *cluster) { *c = *newCluster(c, c.Nodes, len(c.Shards)) }},
	}
	for _, size := range []struct{ nodeCount, shardCount int }{{6, 2}, {60, 4096}, {600, 4096}} {
		for _, scenario := range scenarios {
			b.Run(fmt.Sprintf("nodes=%d/%s", size.nodeCount, scenario.name), func(b *testing.B) {
				c := newConvergedCluster(b, newNodes(size.nodeCount, 6, 3), size.shardCount)
				scenario.prepare(c)
				b.ReportAllocs()
				for b.Loop() {
					Plan(c.Input)
				}
			})
		}
	}
}
