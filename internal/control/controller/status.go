package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// View is a snapshot from which status is computed. It shares nothing mutable, so the computation
// can run in a task.
type View struct {
	current *clustermap.Map
	// reports holds every node's report on the controller, and little or nothing elsewhere.
	reports  []receivedReport
	isActing bool
}

// GetView returns what this node knows of the cluster.
func (c *Controller) GetView() View { return View{c.current.Map, c.listSupporters(), c.IsActing()} }

// IsReporting reports whether the controller hears from member.
func (v View) IsReporting(member clustermap.Incarnation) bool {
	return findReport(v.reports, member) != nil
}

// ListShards describes every shard.
func (v View) ListShards() []status.Shard {
	shards := make([]status.Shard, len(v.current.Shards))
	for index, report := range indexShardReports(v.current, v.reports) {
		shards[index] = v.describeShard(record.ShardID(index), report)
	}
	return shards
}

// GetShard describes one shard.
func (v View) GetShard(id record.ShardID) status.Shard {
	return v.describeShard(id, indexShardReports(v.current, v.reports)[id])
}

func (v View) describeShard(id record.ShardID, report *replica.ShardReport) status.Shard {
	m := v.current
	config := m.Shards[id].Current()
	state, waitingFor := v.getShardState(&m.Shards[id], report)
	described := status.Shard{
		Shard: int(id), Epoch: uint32(config.Epoch), Owner: strings.Join(m.GetNodeIDs(config.Owner()), ""),
		Followers: m.GetNodeIDs(config.Replicas[1:]...), Witnesses: m.GetNodeIDs(config.Witnesses[:]...),
		State: state, WaitingFor: m.GetNodeIDs(waitingFor...),
	}
	if report != nil {
		described.Error = report.Failure
	}
	return described
}

func (v View) getShardState(shard *clustermap.Shard, report *replica.ShardReport) (state string, waitingFor []clustermap.Incarnation) {
	m, config := v.current, shard.Current()
	switch {
	case config.Epoch == 0:
		return status.ShardWaiting, nil
	case m.GetState(config.Owner()) != clustermap.Up:
		if quorum.IsSufficient(shard.LastActive(), expectedEvidence{m, v.reports}) {
			return status.ShardRecovering, nil
		}
		return status.ShardWaiting, v.filterMembers(shard.LastActive().Replicas[:], clustermap.Down)
	case len(v.filterMembers(config.Replicas[1:], clustermap.Up)) == 0:
		return status.ShardWaiting, v.filterMembers(config.Replicas[1:], clustermap.Down)
	case report != nil && (len(report.WaitingFor) > 0 || report.Failure != ""):
		return status.ShardWaiting, report.WaitingFor
	case !config.IsActive, report != nil && report.IsRecovering, v.isActing && !v.hasOwnerReported(shard, report):
		return status.ShardRecovering, nil
	}
	return status.ShardServing, nil
}

// hasOwnerReported reports whether the owner is heard and is known to have adopted its epoch. It
// sends a shard report until the map shows that epoch as durable.
func (v View) hasOwnerReported(shard *clustermap.Shard, report *replica.ShardReport) bool {
	config := shard.Current()
	return v.IsReporting(config.Owner()) && (report != nil || shard.DurableEpoch >= config.Epoch)
}

func (v View) filterMembers(members []clustermap.Incarnation, state clustermap.MemberState) (matching []clustermap.Incarnation) {
	for _, member := range members {
		if member != 0 && v.current.GetState(member) == state {
			matching = append(matching, member)
		}
	}
	return matching
}

// countHealthy counts the members that are up, are not leaving, and report to the controller.
func (v View) countHealthy(t *topology, members [3]clustermap.Incarnation) (count int) {
	for _, incarnation := range members {
		if member := t.members[incarnation].Member; member != nil && member.IsAvailable() && (!v.isActing || v.IsReporting(incarnation)) {
			count++
		}
	}
	return count
}

// GetCluster describes the cluster.
func (v View) GetCluster() status.Cluster {
	m, t := v.current, newTopology(v.current)
	cluster := status.Cluster{
		ClusterID: m.ClusterID, Controller: strings.Join(m.GetNodeIDs(m.Controller), ""), MapVersion: m.Version, CommitPolicy: "quorum",
		Ready: v.isActing, Nodes: v.listNodes(t), Shards: status.ShardCounts{Total: len(m.Shards)}, LossReports: []status.LossReport{},
	}
	if m.IsInSync {
		cluster.CommitPolicy = "in-sync"
	}
	var awaited, failures []string
	for index, report := range indexShardReports(m, v.reports) {
		waitingFor := v.countShard(&cluster, t, &m.Shards[index], report)
		awaited = append(awaited, m.GetNodeIDs(waitingFor...)...)
		if report != nil && report.Failure != "" {
			failures = append(failures, report.Failure)
		}
	}
	for _, loss := range m.LossReports {
		cluster.LossReports = append(cluster.LossReports, status.LossReport{
			Shard: int(loss.Shard), Epoch: uint32(loss.Epoch), LastRevision: loss.LastPosition.String(), Time: time.UnixMilli(loss.TimeMs).UTC(),
		})
	}
	slices.Sort(awaited)
	cluster.Problems = v.listProblems(&cluster, slices.Compact(awaited), failures)
	return cluster
}

func (v View) countShard(cluster *status.Cluster, t *topology, shard *clustermap.Shard, report *replica.ShardReport) []clustermap.Incarnation {
	config, counts := shard.Current(), &cluster.Shards
	state, waitingFor := v.getShardState(shard, report)
	switch state {
	case status.ShardServing:
		counts.Serving++
	case status.ShardRecovering:
		counts.Recovering++
	default:
		counts.Waiting++
	}
	isReplicated := isCurrent(shard, report) && v.countHealthy(t, config.Replicas) == len(config.Replicas)
	hasWitnesses := v.countHealthy(t, config.Witnesses) == len(config.Witnesses)
	if !isReplicated {
		counts.UnderReplicated++
	}
	if !isReplicated || !hasWitnesses {
		counts.Exposed++
	}
	if config.Epoch > 0 && placement.IsMisplaced(t.nodes, t.toAssignment(config)) {
		counts.Misplaced++
	}
	needsWitnesses := v.current.IsInSync && t.usableCount >= minInSyncNodeCount
	cluster.Ready = cluster.Ready && isReplicated && (hasWitnesses || !needsWitnesses)
	return waitingFor
}

func (v View) listNodes(t *topology) []status.Node {
	nodes := make([]status.Node, len(t.newest))
	for index, member := range t.newest {
		nodes[index] = status.Node{
			ID: member.ID, Rack: member.Rack, Feed: member.Feed, State: v.getNodeState(member), Address: member.Address,
			Incarnation: member.Incarnation.String(), Version: member.Version,
		}
		if report := findReport(v.reports, member.Incarnation); report != nil {
			nodes[index].Figures = report.Figures
		}
	}
	for index := range v.current.Shards {
		for slot, replica := range v.current.Shards[index].Current().Replicas {
			if member, ok := t.members[replica]; ok && member.Member == t.newest[member.node] {
				nodes[member.node].ReplicaCount++
				if slot == 0 {
					nodes[member.node].OwnedShards++
				}
			}
		}
	}
	return nodes
}

func (v View) getNodeState(member *clustermap.Member) string {
	switch {
	case member.State == clustermap.Dead:
		return status.NodeDead
	case member.State == clustermap.Down:
		return status.NodeDown
	case !member.IsDraining:
		return status.NodeUp
	case IsNeeded(v.current, member.Incarnation):
		return status.NodeDraining
	}
	return status.NodeDrained
}

func (v View) listProblems(cluster *status.Cluster, awaited, failures []string) []status.Problem {
	problems := []status.Problem{}
	add := func(holds bool, action, format string, arguments ...any) {
		if holds {
			problems = append(problems, status.Problem{Summary: fmt.Sprintf(format, arguments...), Action: action})
		}
	}
	listNodes := func(matches func(status.Node) bool) (ids []string) {
		for _, node := range cluster.Nodes {
			if matches(node) {
				ids = append(ids, node.ID)
			}
		}
		return ids
	}
	down := listNodes(func(node status.Node) bool { return node.State == status.NodeDown })
	late := listNodes(func(node status.Node) bool { return node.UnflushedAgeMs > logstream.MaxUnflushedAge.Milliseconds() })
	counts := cluster.Shards
	add(!v.isActing, "Wait a few seconds for another node to take over. If none does, check the network and the bucket.",
		"The controller %s did not answer, so this is one node's view, without the other nodes' figures.", cluster.Controller)
	add(len(awaited) > 0, "Bring the nodes back. If their processes have certainly ended, run `qshard declare-dead` for each.",
		"%d shards are unavailable and wait for %s.", counts.Waiting, strings.Join(awaited, ", "))
	add(len(failures) > 0, "Run `qshard verify`, and restore the objects that it names.",
		"%d shards cannot recover: %s", len(failures), strings.Join(failures[:min(len(failures), 1)], ""))
	add(counts.Waiting > 0 && len(awaited) == 0 && len(failures) == 0, "Start more nodes.",
		"%d shards are unavailable because too few nodes are up.", counts.Waiting)
	add(len(late) > 0, "Check the bucket's latency and errors. Do not stop these nodes until they have flushed.",
		"Writes are refused on %s, whose unflushed data is older than %v.", strings.Join(late, ", "), logstream.MaxUnflushedAge)
	add(len(down) > 0, "Restart the nodes or repair their network. Run `qshard drain` for one that will not return.",
		"Nodes are down: %s.", strings.Join(down, ", "))
	add(counts.UnderReplicated > counts.Waiting, "Stop no node until this clears, which takes seconds if at least three nodes are up.",
		"%d shards have fewer than three current replicas.", counts.UnderReplicated)
	add(counts.Misplaced > 0, "Bring up nodes on the missing racks or feeds. Replicas then move by themselves.",
		"%d shards have replicas that share a rack or a power feed.", counts.Misplaced)
	add(len(cluster.LossReports) > 0, "Check the application's writes after each report's last revision; see the runbook.",
		"%d recoveries may have lost unflushed writes, because both holders had died.", len(cluster.LossReports))
	return problems
}

// GetImpact describes what draining members, or declaring them dead, would affect. They are one or
// more incarnations of one node.
func (v View) GetImpact(members []*clustermap.Member) status.Impact {
	impact := status.Impact{Node: members[0].ID, ShardsAtRisk: []int{}}
	hasMember := func(incarnations []clustermap.Incarnation) bool {
		return slices.ContainsFunc(members, func(member *clustermap.Member) bool { return slices.Contains(incarnations, member.Incarnation) })
	}
	for index, report := range indexShardReports(v.current, v.reports) {
		shard := &v.current.Shards[index]
		if hasMember(shard.Current().Replicas[:]) {
			impact.ShardCount++
		}
		// A recovery names whom it waits for one configuration at a time, but may need all of them.
		state, _ := v.getShardState(shard, report)
		if state == status.ShardWaiting && slices.ContainsFunc(shard.Unsuperseded(), func(config clustermap.Config) bool {
			return hasMember(v.filterMembers(config.Replicas[:], clustermap.Down))
		}) {
			impact.ShardsAtRisk = append(impact.ShardsAtRisk, index)
		}
	}
	return impact
}
