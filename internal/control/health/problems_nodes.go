package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	resumeSilentNodes = "If a process is paused or cut off, resume or reconnect it: " +
		"that loses nothing. Do not kill or restart one that still exists: " +
		"its memory may hold the last copy of acknowledged writes. "
	waitForRepair = "Stop no node until this clears, which takes seconds once any other problem is resolved."
)

func (d *diagnosis) checkController() {
	controller := d.cluster.Controller
	switch self := d.Self.Incarnation; {
	case d.Collector != self:
		d.addProblem(status.KindNoController, blockingUnknown,
			fmt.Sprintf("%s did not answer, so this is the view of %s alone.", d.getNodeID(d.Collector), d.Self.ID),
			"Ask again in a few seconds. If this lasts, check the network between you and that node.")
	case d.Map.Controller != self:
		d.addProblem(status.KindNoController, blockingCritical,
			fmt.Sprintf("The controller %s is unavailable and %s has not taken over, so no shard can fail over.",
				controller, d.Self.ID),
			fmt.Sprintf("Keep the nodes running. A takeover needs the bucket and "+
				"most of the running nodes, so check that %s reaches them.", d.Self.ID))
	}
}

func (d *diagnosis) checkAwaitedProcesses() {
	var awaited, displaced, displacedNodes []string
	for _, process := range d.cluster.Awaited {
		description := fmt.Sprintf("%s at %s (%s)",
			process.Node, process.Address, english.Plural(process.ShardCount, "shard", ""))
		awaited = append(awaited, description)
		if process.NeedsDeclaration {
			displaced, displacedNodes = append(displaced, description), append(displacedNodes, process.Node)
		}
	}
	command, risk := "`qshard declare-dead NODE`", ""
	if len(d.Map.FindSilentMajority()) > 0 {
		command, risk = "`qshard declare-dead --force NODE`", ", and one that still runs could serve stale reads"
	}
	action := resumeSilentNodes +
		"If it has already exited, start it at the same address, or else run " + command + ". " +
		"Either gives up the unflushed writes that only the ended processes held."
	if len(displaced) > 0 {
		d.addProblem(status.KindDeclarationNeeded, blockingCritical,
			fmt.Sprintf("Shards wait for earlier processes whose node ID or address another process now has: %s. "+
				"That does not prove that they have ended. If they have, only a declaration of death can help.",
				formatNames(displaced)),
			fmt.Sprintf("If an earlier process still exists, resume or reconnect it: "+
				"that loses nothing. Once it has certainly ended, run "+
				"%s for %s, which leaves the new process running. "+
				"That gives up the unflushed writes that only the earlier processes held%s.",
				command, formatNames(sortUnique(displacedNodes)), risk))
	}
	if len(displaced) == len(awaited) {
		action = "Declare those processes dead once they have certainly ended. " +
			"Restarting the running nodes where they are does not help."
	}
	if count := d.shards.conditionCounts[conditionAwaitingProcesses]; count > 0 {
		d.addProblem(status.KindShardsWaiting, blockingCritical,
			fmt.Sprintf("%s all requests while waiting for %s.",
				formatShards(count, "refuses", "refuse"), formatNames(awaited)), action)
	}
}

// checkSilentMajority covers a majority that no shard waits for. Nothing but its return or a statement ends it.
func (d *diagnosis) checkSilentMajority() {
	if silent := d.Map.FindSilentMajority(); len(silent) > 0 && len(d.cluster.Awaited) == 0 {
		d.addProblem(status.KindNodeDown, warning,
			fmt.Sprintf("The silent processes of %s are a majority, and may still serve. Until that ends, a drain "+
				"does not retire them, --declare-dead-after does not apply, and a declaration needs --force.",
				formatNames(sortUnique(d.Map.GetNodeIDs(silent...)))),
			"Resume or reconnect them. For one that has certainly ended, run `qshard declare-dead --force NODE`, "+
				"and repeat that until this clears.")
	}
}

func (d *diagnosis) checkNodes() {
	d.checkSilentMajority()
	d.checkDegradedNodes()
	if nodes := d.listNodesInState(status.NodeUnknown); len(nodes) > 0 && d.Collector == d.Self.Incarnation {
		action := resumeSilentNodes + "Shards fail over within seconds, but only while the bucket works."
		if len(d.Reports) == 1 {
			action = fmt.Sprintf("Ask another node too: %s hears none, so it may be the one that is cut off. %s",
				d.Self.ID, action)
		}
		d.addProblem(status.KindNodeSilent, blockingUnknown,
			fmt.Sprintf("No report from %s: the unflushed writes there, and the state of %s, are unknown.",
				formatNames(nodes), english.Plural(d.shards.Unknown, "shard", "")), action)
	}
	if nodes := d.listNodesInState(status.NodeDown); len(nodes) > 0 {
		summary := fmt.Sprintf("Nodes are down: %s.", formatNames(nodes))
		index := slices.IndexFunc(d.cluster.Failures, func(failure status.NodeFailure) bool {
			return slices.Contains(nodes, failure.Node)
		})
		if index >= 0 {
			summary += fmt.Sprintf(" %s still runs, and returns by itself once this is resolved: %s",
				d.cluster.Failures[index].Node, d.cluster.Failures[index].Message)
		}
		d.addProblem(status.KindNodeDown, warning, summary,
			resumeSilentNodes+"If it has already exited, start it at the same address. "+
				"Run `qshard drain NODE` for a node that will not return.")
	}
	stopped := slices.DeleteFunc(d.listNodesInState(status.NodeDead), func(id string) bool {
		return d.Map.FindNode(id).IsDecommissioned
	})
	if len(stopped) > 0 {
		d.addProblem(status.KindNodeStopped, warning,
			fmt.Sprintf("Nodes are stopped, which leaves less capacity and fewer witnesses: %s.", formatNames(stopped)),
			"Start them again, which risks nothing. Run `qshard drain NODE` for a node that will not return.")
	}
}

func (d *diagnosis) checkDegradedNodes() {
	nodes := slices.DeleteFunc(d.listNodesInState(status.NodeUp), func(id string) bool {
		return !d.Map.FindNode(id).IsDegraded
	})
	if len(nodes) > 0 {
		d.addProblem(status.KindNodeDegraded, warning,
			fmt.Sprintf("Frames to and from %s are often delayed, so other replicas own the shards there, "+
				"unless that would leave writes on one feed.", formatNames(nodes)),
			"Check the machine for packet loss and a lack of processor time, or run `qshard drain NODE`. "+
				"The shards return once the delays have ended.")
	}
}

func (d *diagnosis) isQuarantined(id string) bool { return d.Map.FindNode(id).IsQuarantined }

// checkLinks finds the faults between nodes that both report, which a failover between them would meet.
func (d *diagnosis) checkLinks() {
	var links []string
	for _, report := range d.Reports {
		for _, peer := range slices.Concat(report.Suspected, report.SlowFrom) {
			if d.isHealthy(report.Sender) && d.isHealthy(peer) {
				from, to := d.getNodeID(peer), d.getNodeID(report.Sender)
				links = append(links, min(from, to)+" and "+max(from, to))
			}
		}
	}
	if len(links) > 0 {
		d.addProblem(status.KindLinksBroken, blockingWarning,
			fmt.Sprintf("Links are broken or take over a second between %s.", formatNames(sortUnique(links))),
			"Check the network and the load of those nodes, and stop none meanwhile. "+
				"The controller moves shards off a node whose links stay bad.")
	}
}

func (d *diagnosis) checkAvailability() {
	counts := &d.shards.conditionCounts
	if count := counts[conditionTooFewNodes]; count > 0 {
		d.addProblem(status.KindShardsWaiting, blockingCritical,
			formatShards(count, "refuses", "refuse")+" all requests, because too few nodes are up.",
			"Start more nodes.")
	}
	if count := counts[conditionRecoveryFailed]; count > 0 {
		d.addProblem(status.KindShardsWaiting, blockingCritical,
			formatShards(count, "refuses", "refuse")+" all requests, because recovery fails."+
				d.shards.examples[conditionRecoveryFailed],
			"Remove the cause, which `GET /v1/shards` gives for each shard. "+
				"Recovery is retried by itself, and needs no restart.")
	}
	if count := counts[conditionRecovering]; count > 0 {
		d.addProblem(status.KindShardsRecovering, blockingWarning,
			formatShards(count, "is", "are")+" recovering, and requests wait or fail meanwhile."+
				d.shards.examples[conditionRecovering], waitForRepair)
	}
}

func (d *diagnosis) checkRedundancy() {
	s := d.shards
	if s.Misplaced > 0 {
		d.addProblem(status.KindShardsMisplaced, warning,
			formatShards(s.Misplaced, "has", "have")+" replicas that share a rack or a power feed.",
			"Bring up nodes on the racks or feeds that have none or few. Replicas then move by themselves.")
	}
	d.checkBalance()
	if d.Collector != d.Self.Incarnation {
		return
	}
	if s.UnderReplicated > 0 {
		d.addProblem(status.KindShardsUnderReplicated, blockingWarning,
			formatShards(s.UnderReplicated, "has", "have")+" fewer than three current replicas.",
			d.describeReplicaRepair())
	}
	if s.unsettledCount > 0 {
		d.addProblem(status.KindShardsExposed, blockingWarning,
			formatShards(s.unsettledCount, "has", "have")+
				" yet to flush after losing a node, so another failure could cause a wait.", waitForRepair)
	}
	if d.Map.IsInSync && len(d.listNodesInState(status.NodeUnknown)) == 0 {
		d.checkWitnesses()
	}
}

func (d *diagnosis) describeReplicaRepair() string {
	drained := slices.DeleteFunc(
		slices.Concat(d.listNodesInState(status.NodeDraining), d.listNodesInState(status.NodeDrained)),
		func(id string) bool { return !d.Map.FindNode(id).IsDecommissioned })
	switch {
	case len(drained) > 0 && len(d.listNodesInState(status.NodeUp)) < 3:
		return fmt.Sprintf("Start more nodes, or run `qshard undrain NODE` for some of %s.", formatNames(drained))
	case len(d.cluster.Nodes) < 3:
		return "Start at least three nodes."
	}
	return waitForRepair
}

func (d *diagnosis) checkBalance() {
	var nodes []string
	for _, node := range placement.ListOverloaded(d.Map.Target) {
		nodes = append(nodes, fmt.Sprintf("%s (rack %s, feed %s)", node.ID, node.Rack, node.Feed))
	}
	if len(nodes) > 0 {
		d.addProblem(status.KindShardsUnbalanced, warning,
			fmt.Sprintf("Nodes have over twice their share, to keep shards on separate racks and feeds: %s.",
				formatNames(nodes)),
			"Add nodes on those racks or feeds, or on a further one.")
	}
}

// checkWitnesses blocks a stop only while the controller can still add witnesses. One failure needs none.
func (d *diagnosis) checkWitnesses() {
	usable := slices.DeleteFunc(d.listNodesInState(status.NodeUp), d.isQuarantined)
	possibleCount, lackingCount := placement.GetWitnessCount(len(usable)), 0
	for _, shardCount := range d.shards.witnessCounts[:possibleCount] {
		lackingCount += shardCount
	}
	if lackingCount > 0 {
		d.addProblem(status.KindShardsExposed, blockingWarning,
			formatShards(lackingCount, "lacks", "lack")+" witnesses, so two failures at once could cause a wait.",
			waitForRepair)
	} else if count := d.shards.witnessCounts[0]; count > 0 && placement.GetWitnessCount(len(d.cluster.Nodes)) > 0 {
		d.addProblem(status.KindShardsExposed, warning,
			formatShards(count, "has", "have")+
				" no witness because too few nodes are up, so two failures at once would cause a wait.",
			"Bring the other nodes back, or add nodes.")
	}
}

// checkMoves keeps a rolling restart from starting on the next node before the last one is done.
func (d *diagnosis) checkMoves() {
	stopping := d.listReporters(func(report *nodereport.Report) bool { return report.IsStopping && !report.IsStopped })
	if nodes := sortUnique(append(stopping, d.listNodesInState(status.NodeDraining)...)); len(nodes) > 0 {
		d.addProblem(status.KindShardsMoving, blockingWarning, fmt.Sprintf("Shards are moving off %s.",
			formatNames(nodes)), "Let the drain finish before you stop a node.")
	}
	nodes := slices.DeleteFunc(d.listNodesInState(status.NodeUp), func(id string) bool { return !d.isQuarantined(id) })
	if len(nodes) > 0 {
		d.addProblem(status.KindShardsMoving, warning, fmt.Sprintf(
			"Shards are kept off %s for some seconds, after repeated crashes or bad links.", formatNames(nodes)),
			"If this recurs, read the node's log and check its network, or run `qshard drain NODE`.")
	}
	if count := placement.CountPendingReturns(d.Map); count > 0 {
		d.addProblem(status.KindShardsMoving, blockingWarning,
			formatShards(count, "is", "are")+" moving back to nodes that have returned.", waitForRepair)
	}
}
