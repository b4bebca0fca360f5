package peer

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestClusterTimeCountsOneProcessOfEachNode(t *testing.T) {
	const errorMs = 1e9
	// A process with the node ID "" is outside the map. Those of node b have the right time.
	for _, nodeIDs := range [][]string{{"a", "a", "a", "b"}, {"", "", "a", "b"}} {
		f := newFixture(t)
		for index, nodeID := range nodeIDs {
			identity := clustermap.Identity{Incarnation: clustermap.Incarnation(10 + index), ID: nodeID}
			if nodeID != "" {
				f.table.current.Members = append(f.table.current.Members, clustermap.Member{Identity: identity})
			}
			message := heartbeat{mapVersion: 1, clockMs: errorMs}
			if nodeID == "b" {
				message.clockMs = 0
			}
			f.receive(f.table.HandleConnected(identity.Incarnation, &f.sender), message)
		}
		f.table.current.IndexMembers()
		if actual := f.table.GetClusterTimeMs(); actual != 0 {
			t.Errorf("with processes of the nodes %q the cluster time is %d ms, expected 0", nodeIDs, actual)
		}
	}
}
