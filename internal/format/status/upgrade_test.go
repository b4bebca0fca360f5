package status

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestSetClusterVersionRemindsOfUnfinishedUpgrade(t *testing.T) {
	upgraded := Node{ID: "new", Version: clusterversion.TagBuild("v", clusterversion.Newest)}
	paused, stopped := Node{ID: "old", State: NodeDown}, Node{ID: "old", State: NodeDead}
	for name, test := range map[string]struct {
		version        clusterversion.Version
		nodes          []Node
		expectedAction string
	}{
		"not begun": {clusterversion.V2, []Node{paused}, ""},
		"mixed": {
			clusterversion.V2, []Node{upgraded, paused}, "Upgrade the other nodes one at a time, such as old",
		},
		"not finalized": {clusterversion.V2, []Node{upgraded, stopped}, "Run `qshard finalize-upgrade`"},
		"finalized":     {clusterversion.Newest, []Node{upgraded, stopped}, ""},
	} {
		cluster := Cluster{Nodes: test.nodes, Health: SeverityOK}
		cluster.SetClusterVersion(test.version)
		action := ""
		for _, problem := range cluster.Problems {
			action += problem.Action
		}
		if !strings.HasPrefix(action, test.expectedAction) ||
			(cluster.Health == SeverityOK) != (test.expectedAction == "") {
			t.Errorf("%s: the health is %s with the action %q, expected %q",
				name, cluster.Health, action, test.expectedAction)
		}
	}
}
