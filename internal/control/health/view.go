// Package health derives all that the cluster says about itself from the map and the nodes' reports.
// Status, /readyz, the status page, the metrics and the alerts only present its result. What a silent
// process would report is unknown, and never assumed to be good. The package performs no I/O of its own.
package health

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/status"
)

// View is what one process knows. It shares nothing mutable but Hold, so its methods can run in a task.
type View struct {
	Map *clustermap.Map
	// Reports has this process's own report, and those that others have recently sent to it.
	Reports nodereport.Set
	Self    clustermap.Identity
	// Collector is the process to which Self reports: the controller, or the one that should succeed it.
	Collector clustermap.Incarnation
	// IsBucketReachable says that the bucket has just answered a PUT and a GET, as a failover requires.
	IsBucketReachable bool
	// Hold, unless nil, is common to all views of Self. Now is the time of this one.
	Hold *BucketProblemHold
	Now  time.Duration
}

// IsReporting reports whether the view has a report of process.
func (v View) IsReporting(process clustermap.Incarnation) bool { return v.Reports.Find(process) != nil }

func (v View) isHealthy(process clustermap.Incarnation) bool {
	return v.Map.GetState(process) == clustermap.Up && v.IsReporting(process)
}

// ListNodesAwaitingProbe returns the nodes that could be given shards, but are not known to reach the bucket.
func (v View) ListNodesAwaitingProbe() (ids []string) {
	if !v.IsBucketReachable {
		ids = append(ids, v.Self.ID)
	}
	for _, report := range v.Reports {
		if report.IsBucketUnconfirmed && report.Sender != v.Self.Incarnation && v.isHealthy(report.Sender) {
			ids = append(ids, v.getNodeID(report.Sender))
		}
	}
	return sortUnique(ids)
}

// getNodeID also knows the processes that are still asking to join.
func (v View) getNodeID(process clustermap.Incarnation) string {
	if report := v.Reports.Find(process); report != nil && report.Join != nil {
		return report.Join.ID
	}
	if process == v.Self.Incarnation {
		return v.Self.ID
	}
	return strings.Join(v.Map.GetNodeIDs(process), "")
}

func (v View) getOrigin() status.Origin {
	origin := status.Origin{ReportedBy: v.Self.ID}
	if collector := v.Map.FindMember(v.Collector); collector != nil && v.Collector != v.Self.Incarnation {
		origin.Redirect = collector.Address
	}
	return origin
}

// GetCluster describes the cluster.
func (v View) GetCluster() status.Cluster {
	m, shards := v.Map, v.summarizeShards()
	cluster := status.Cluster{
		ClusterID: m.ClusterID, Controller: v.getNodeID(m.Controller),
		MapVersion: m.Version, CommitPolicy: "quorum", Origin: v.getOrigin(),
		Health: status.SeverityOK, Shards: shards.ShardCounts, Nodes: v.listNodes(),
		LossReports:     describeLosses(selectLosses(m.LossReports), m.Timelines),
		LossReportCount: len(m.LossReports),
		Awaited:         v.listAwaited(shards.awaitingCounts),
	}
	if m.IsInSync {
		cluster.CommitPolicy = "in-sync"
	}
	if m.Settings.IsSet() {
		cluster.Settings, cluster.SettingsRevision = m.Settings.Format(), m.Settings.Revision
	}
	cluster.Standby = v.describeStandby()
	cluster.Stop = v.describeStop()
	cluster.Failures, cluster.FailureCount = v.listFailures()
	cluster.Problems = listProblems(v, &cluster, shards)
	cluster.Ready = !slices.ContainsFunc(cluster.Problems, blocksStop)
	if len(cluster.Problems) > 0 {
		cluster.Health = cluster.Problems[0].Severity
	}
	cluster.SetClusterVersion(m.ClusterVersion)
	return cluster
}

func (v View) listNodes() []status.Node {
	ownedCounts, replicaCounts := map[clustermap.Incarnation]int{}, map[clustermap.Incarnation]int{}
	for index := range v.Map.Shards {
		config := v.Map.Shards[index].Current()
		ownedCounts[config.Owner()]++
		for _, replica := range config.Replicas {
			replicaCounts[replica]++
		}
	}
	nodes := []status.Node{}
	for index := range v.Map.Members {
		member := &v.Map.Members[index]
		if !v.Map.IsNewest(index) || member.IsRestore() {
			continue
		}
		node := status.Node{
			ID: member.ID, Rack: member.Rack, Feed: member.Feed, State: v.getNodeState(member), Address: member.Address,
			Incarnation: member.Incarnation.String(), Version: member.Version, IsSilent: true,
			OwnedShards: ownedCounts[member.Incarnation], ReplicaCount: replicaCounts[member.Incarnation],
		}
		if targetNode := v.Map.Target.FindNode(member.ID); targetNode != clustermap.NoNode {
			node.Weight = float64(v.Map.Target.Nodes[targetNode].Weight) / clustermap.TypicalWeight
		}
		if report := v.Reports.Find(member.Incarnation); report != nil {
			node.Figures, node.IsSilent = report.Stats, false
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func (v View) getNodeState(member *clustermap.Member) string {
	switch {
	case member.State == clustermap.Dead:
		return status.NodeDead
	case member.State == clustermap.Down:
		return status.NodeDown
	case member.IsDraining && !v.Map.IsNeeded(member.Incarnation):
		return status.NodeDrained
	case !v.IsReporting(member.Incarnation):
		return status.NodeUnknown
	case member.IsDraining:
		return status.NodeDraining
	}
	return status.NodeUp
}

func (v View) listFailures() (failures []status.NodeFailure, failureCount int) {
	failures = []status.NodeFailure{}
	for _, report := range v.Reports {
		failureCount += report.FailureCount
		for _, failure := range report.Failures {
			failures = append(failures, status.NodeFailure{Node: v.getNodeID(report.Sender), Failure: failure})
		}
	}
	slices.SortStableFunc(failures, func(a, b status.NodeFailure) int { return strings.Compare(a.Node, b.Node) })
	return failures, failureCount
}

// listAwaited puts the process that most shards wait for first.
func (v View) listAwaited(shardCounts map[clustermap.Incarnation]int) []status.AwaitedProcess {
	awaited := []status.AwaitedProcess{}
	for index := range v.Map.Members {
		if member := &v.Map.Members[index]; shardCounts[member.Incarnation] > 0 {
			awaited = append(awaited, status.AwaitedProcess{
				Node: member.ID, Incarnation: member.Incarnation.String(), Address: member.Address,
				ShardCount: shardCounts[member.Incarnation], NeedsDeclaration: v.isDisplaced(member),
			})
		}
	}
	slices.SortStableFunc(awaited, func(a, b status.AwaitedProcess) int { return b.ShardCount - a.ShardCount })
	return awaited
}

// isDisplaced reports whether member is silent, and a running process has either its node ID or its
// endpoint. Only one that has both proves its death.
func (v View) isDisplaced(member *clustermap.Member) bool {
	return !v.IsReporting(member.Incarnation) && slices.ContainsFunc(v.Reports, func(report nodereport.Received) bool {
		identity := report.Join
		if running := v.Map.FindMember(report.Sender); running != nil {
			identity = &running.Identity
		}
		return identity != nil && (identity.ID == member.ID) != (identity.Endpoint == member.Endpoint)
	})
}
