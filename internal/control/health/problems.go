package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxNamedCount bounds the nodes or objects that a summary names. The other members of status.Cluster have all.
const maxNamedCount = 8

// diagnosis collects the problems of one view.
type diagnosis struct {
	View
	cluster *status.Cluster
	shards  *shardSummary
	// failures leaves out those of evicted processes.
	failures []status.NodeFailure
	problems []status.Problem
}

// listProblems returns the problems, the most urgent first.
func listProblems(v View, cluster *status.Cluster, shards *shardSummary) []status.Problem {
	// What a process reports after its shards have left it endangers nothing, and shows only as its being down.
	v.Reports = slices.DeleteFunc(slices.Clone(v.Reports), func(report nodereport.Received) bool {
		return report.Sender != v.Self.Incarnation &&
			v.Map.GetState(report.Sender) == clustermap.Down && !v.Map.IsNeeded(report.Sender)
	})
	d := &diagnosis{View: v, cluster: cluster, shards: shards, problems: []status.Problem{}}
	d.failures, _ = v.listFailures()
	d.checkObjects()
	d.checkFlushes()
	d.checkBucketRequests()
	d.checkBucketLatency()
	d.checkJobs()
	d.checkErasures()
	d.checkRefusals()
	d.checkColdReads()
	d.checkCalls()
	d.checkController()
	d.checkAwaitedProcesses()
	d.checkNodes()
	d.checkLinks()
	d.checkAvailability()
	d.checkRedundancy()
	d.checkMoves()
	d.checkStandby()
	d.checkHandover()
	d.checkLosses()
	d.checkRetention()
	if v.Hold != nil {
		d.problems = v.Hold.extendProblems(d.problems, v.Now)
	}
	slices.SortStableFunc(d.problems, func(a, b status.Problem) int {
		return cmp.Or(slices.Index(status.Severities, a.Severity)-slices.Index(status.Severities, b.Severity),
			slices.Index(status.Kinds, a.Kind)-slices.Index(status.Kinds, b.Kind))
	})
	return d.problems
}

// rating is a problem's severity, and whether it blocks a stop.
type rating struct {
	severity   status.Severity
	blocksStop bool
}

var (
	blockingCritical = rating{status.SeverityCritical, true}
	blockingUnknown  = rating{status.SeverityUnknown, true}
	blockingWarning  = rating{status.SeverityWarning, true}
	critical         = rating{status.SeverityCritical, false}
	warning          = rating{status.SeverityWarning, false}
)

func (d *diagnosis) addProblem(kind status.Kind, rated rating, summary, action string) {
	d.problems = append(d.problems, status.Problem{
		Kind: kind, Severity: rated.severity, BlocksStop: rated.blocksStop, Summary: summary, Action: action,
	})
}

// listReporters returns the sorted node IDs of the reports that match.
func (d *diagnosis) listReporters(matches func(*nodereport.Report) bool) (ids []string) {
	for _, report := range d.Reports {
		if matches(report.Report) {
			ids = append(ids, d.getNodeID(report.Sender))
		}
	}
	return sortUnique(ids)
}

func (d *diagnosis) listNodesInState(state string) (ids []string) {
	for index := range d.cluster.Nodes {
		if node := &d.cluster.Nodes[index]; node.State == state {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

func formatNames(names []string) string {
	if len(names) > maxNamedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedCount], ", "), len(names)-maxNamedCount)
	}
	return strings.Join(names, ", ")
}

// formatShards returns the start of a sentence about count shards, with the verb in the right number.
func formatShards(count int, singularVerb, pluralVerb string) string {
	return english.Plural(count, "shard "+singularVerb, "shards "+pluralVerb)
}
