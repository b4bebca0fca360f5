package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Finalization is the result of ActionFinalizeUpgrade.
type Finalization struct {
	ClusterVersion int `json:"cluster_version"`
}

// NewFinalizationRefusal returns the error for an upgrade that the described processes hold up.
func NewFinalizationRefusal(olderProcesses []string) *record.Error {
	return record.Errorf(record.CodeInvalidArgument, "processes of an older release are not dead: %s; "+
		"upgrade or stop each one, resuming it first if it is paused, or declare it dead if it has certainly ended",
		strings.Join(olderProcesses, ", "))
}

// SplitByRelease returns the IDs of the nodes that are not dead, by whether they support the newest cluster version.
func (c *Cluster) SplitByRelease() (upgraded, older []string) {
	for index := range c.Nodes {
		node := &c.Nodes[index]
		switch _, supported := clusterversion.ParseBuild(node.Version); {
		case node.State == NodeDead:
		case supported >= clusterversion.Newest:
			upgraded = append(upgraded, node.ID)
		default:
			older = append(older, node.ID)
		}
	}
	return upgraded, older
}

// SetClusterVersion also appends the problem of an unfinished upgrade, which is the least urgent.
// Clients call it too, because an older controller does not know the newest version.
func (c *Cluster) SetClusterVersion(version clusterversion.Version) {
	c.ClusterVersion = int(version)
	upgraded, older := c.SplitByRelease()
	if version >= clusterversion.Newest || len(upgraded) == 0 {
		return
	}
	problem := Problem{
		Kind: KindUpgradeUnfinished, Severity: SeverityWarning,
		Summary: fmt.Sprintf("The upgrade to cluster version %d is not finalized. %d of %d nodes run the new release.",
			clusterversion.Newest, len(upgraded), len(upgraded)+len(older)),
		Action: "Run `qshard finalize-upgrade` to turn on the new formats. Only until then can a node go back.",
	}
	if len(older) > 0 {
		problem.Action = fmt.Sprintf("Upgrade the other nodes one at a time, such as %s. %s", older[0], problem.Action)
	}
	isReminder := func(other Problem) bool { return other.Kind == KindUpgradeUnfinished }
	c.Problems = append(slices.DeleteFunc(c.Problems, isReminder), problem)
	c.Health = c.Problems[0].Severity
}
