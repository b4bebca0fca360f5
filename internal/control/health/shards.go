package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// condition refines the state of a shard by its cause.
type condition uint8

const (
	conditionServing condition = iota
	conditionRecovering
	conditionOwnerSilent
	conditionAwaitingProcesses
	conditionTooFewNodes
	conditionRecoveryFailed
	conditionCount
)

var shardStates = [conditionCount]string{
	conditionServing: status.ShardServing, conditionRecovering: status.ShardRecovering,
	conditionOwnerSilent:       status.ShardRecovering,
	conditionAwaitingProcesses: status.ShardWaiting,
	conditionTooFewNodes:       status.ShardWaiting, conditionRecoveryFailed: status.ShardWaiting,
}

// classifyShard takes the owner's report about shard, which is nil if it has nothing to say.
func (v View) classifyShard(
	shard *clustermap.Shard, report *nodereport.Shard,
) (_ condition, awaited []clustermap.Incarnation) {
	config := shard.Current()
	switch {
	case config.Epoch == 0:
	case v.Map.GetState(config.Owner()) != clustermap.Up:
		if v.Reports.CanRecover(v.Map, shard.GetLastActive()) {
			return conditionRecovering, nil
		}
		awaited = v.filterMembers(shard.GetLastActive().Replicas[:], clustermap.Down)
		witnesses := v.filterMembers(shard.GetLastActive().Witnesses[:], clustermap.Down)
		if len(awaited) == 0 || v.Reports.CanRecover(v.Map, shard.GetLastActive(), witnesses...) {
			awaited = append(awaited, witnesses...)
		}
	case !v.IsReporting(config.Owner()):
		return conditionOwnerSilent, nil
	case v.Map.GetState(config.Replicas[1]) != clustermap.Up && v.Map.GetState(config.Replicas[2]) != clustermap.Up:
		awaited = v.filterMembers(config.Replicas[1:], clustermap.Down)
	case report != nil && report.Failure != "":
		return conditionRecoveryFailed, nil
	case report != nil && len(report.WaitingFor) > 0:
		awaited = report.WaitingFor
	// An owner that has adopted its epoch reports it until the map shows it as durable.
	case !config.IsActive, report != nil && report.IsRecovering, report == nil && shard.DurableEpoch < config.Epoch:
		return conditionRecovering, nil
	default:
		return conditionServing, nil
	}
	if len(awaited) == 0 {
		return conditionTooFewNodes, nil
	}
	return conditionAwaitingProcesses, awaited
}

// willWait is for a recovery that has just begun, and so has not named whom it waits for.
func (v View) willWait(shard *clustermap.Shard) bool {
	return slices.ContainsFunc(shard.ListUnsuperseded(), func(config clustermap.Config) bool {
		return config.IsActive && !v.Reports.CanRecover(v.Map, &config)
	})
}

func (v View) filterMembers(
	members []clustermap.Incarnation, state clustermap.MemberState,
) (matching []clustermap.Incarnation) {
	for _, member := range members {
		if member != 0 && v.Map.GetState(member) == state {
			matching = append(matching, member)
		}
	}
	return matching
}

func (v View) countHealthy(members []clustermap.Incarnation) (count int) {
	for _, member := range members {
		if v.isHealthy(member) {
			count++
		}
	}
	return count
}

// shardSummary counts the shards by what is wrong with them.
type shardSummary struct {
	status.ShardCounts
	conditionCounts [conditionCount]int
	awaitingCounts  map[clustermap.Incarnation]int
	// examples has the state of the first shard in each condition, where its owner gives one.
	examples [conditionCount]string
	// witnessCounts counts the serving shards by their number of healthy witnesses.
	witnessCounts [4]int
	// unsettledCount shards may need, for their next recovery, an earlier configuration that has lost a member.
	unsettledCount int
}

func (v View) summarizeShards() *shardSummary {
	s := &shardSummary{awaitingCounts: map[clustermap.Incarnation]int{}}
	s.Total, s.Misplaced = len(v.Map.Shards), placement.CountMisplaced(v.Map)
	isReadOnly := v.findReadOnlyShards()
	for index, report := range v.Reports.IndexShards(v.Map) {
		shard := &v.Map.Shards[index]
		condition, awaited := v.classifyShard(shard, report)
		s.conditionCounts[condition]++
		if report != nil && s.examples[condition] == "" && cmp.Or(report.Failure, report.Cause) != "" {
			s.examples[condition] = fmt.Sprintf(" Shard %d: %s.", index, cmp.Or(report.Failure, report.Cause))
		}
		for _, process := range awaited {
			s.awaitingCounts[process]++
		}
		if condition == conditionServing && isReadOnly[index] {
			s.ReadOnly++
		}
		v.countRedundancy(s, shard, report, condition == conditionServing)
	}
	s.Serving, s.Unknown = s.conditionCounts[conditionServing], s.conditionCounts[conditionOwnerSilent]
	s.Recovering = s.conditionCounts[conditionRecovering] + s.Unknown
	s.Waiting = s.Total - s.Serving - s.Recovering
	return s
}

func (v View) countRedundancy(s *shardSummary, shard *clustermap.Shard, report *nodereport.Shard, isServing bool) {
	config := shard.Current()
	isReplicated := v.countHealthy(config.Replicas[:]) == len(config.Replicas) &&
		(report == nil || !report.HasLaggingFollower)
	witnessCount, isSettled := v.countHealthy(config.Witnesses[:]), true
	for _, earlier := range shard.ListUnsuperseded() {
		participants := earlier.Participants()
		isSettled = isSettled && (earlier.Epoch == config.Epoch ||
			v.countHealthy(participants[:]) == len(earlier.Replicas)+earlier.CountWitnesses())
	}
	if isServing {
		s.witnessCounts[witnessCount]++
	}
	if !isReplicated {
		s.UnderReplicated++
	} else if !isSettled && isServing {
		s.unsettledCount++
	}
	if !isReplicated || !isSettled || witnessCount < max(config.CountWitnesses(), 1) {
		s.Exposed++
	}
}

// refusesAllWrites reports whether a process accepts no write for any shard.
func refusesAllWrites(report *nodereport.Report) bool {
	return report.IsFlushOverdue || report.IsFlushTooSlow ||
		slices.ContainsFunc(report.Failures, func(failure status.Failure) bool {
			return failure.RefusesWrites && failure.Shard == status.NoShard
		})
}

func (v View) findReadOnlyShards() []bool {
	isReadOnly, refusingOwners := make([]bool, len(v.Map.Shards)), map[clustermap.Incarnation]bool{}
	for _, report := range v.Reports {
		refusingOwners[report.Sender] = refusesAllWrites(report.Report)
		for _, shard := range report.ReadOnlyShards {
			if int(shard) < len(isReadOnly) && v.Map.Shards[shard].Current().Owner() == report.Sender {
				isReadOnly[shard] = true
			}
		}
	}
	for shard := range isReadOnly {
		isReadOnly[shard] = isReadOnly[shard] || refusingOwners[v.Map.Shards[shard].Current().Owner()]
	}
	return isReadOnly
}

// ListShards describes every shard.
func (v View) ListShards() status.Shards {
	shards := make([]status.Shard, len(v.Map.Shards))
	for index, report := range v.Reports.IndexShards(v.Map) {
		shards[index] = v.describeShard(record.ShardID(index), report)
	}
	return status.Shards{Origin: v.getOrigin(), Shards: shards}
}

// GetShard describes one shard.
func (v View) GetShard(id record.ShardID) status.Shard {
	shard := v.describeShard(id, v.Reports.IndexShards(v.Map)[id])
	shard.LossReports = describeLosses(selectLosses(v.listShardLosses(id)), v.Map.Timelines)
	if origin := &v.Map.Origin; origin.ClusterID != "" {
		shard.Restore = &status.Restore{
			SourceClusterID: origin.ClusterID, Time: time.UnixMilli(origin.TimeMs).UTC(),
			LastRevision: v.Map.Timelines.GetRevision(origin.LogEnds[id]).String(),
		}
	}
	return shard
}

func (v View) describeShard(id record.ShardID, report *nodereport.Shard) status.Shard {
	m := v.Map
	config := m.Shards[id].Current()
	condition, awaited := v.classifyShard(&m.Shards[id], report)
	described := status.Shard{
		Shard: int(id), Epoch: uint32(config.Epoch), Owner: v.getNodeID(config.Owner()),
		Followers: m.GetNodeIDs(config.Replicas[1:]...), Witnesses: m.GetNodeIDs(config.Witnesses[:]...),
		State: shardStates[condition], WaitingFor: m.GetNodeIDs(awaited...),
	}
	if report != nil {
		described.Cause = report.Cause
	}
	switch owner := v.Reports.Find(config.Owner()); {
	case condition == conditionOwnerSilent:
		described.Error = "the state is unknown, because the owner does not report to " + v.Self.ID
	case condition == conditionRecoveryFailed:
		described.Error = report.Failure
	case owner != nil:
		index := slices.IndexFunc(owner.Failures, func(failure status.Failure) bool { return failure.Shard == int(id) })
		if index >= 0 {
			described.Error = owner.Failures[index].Message
		}
	}
	return described
}

// GetImpact describes what draining members, or declaring them dead, would affect. They are incarnations of node.
func (v View) GetImpact(node string, members []*clustermap.Member) status.Impact {
	impact := status.Impact{Node: node, ShardsAtRisk: []int{}}
	hasMember := func(incarnations []clustermap.Incarnation) bool {
		return slices.ContainsFunc(members, func(member *clustermap.Member) bool {
			return slices.Contains(incarnations, member.Incarnation)
		})
	}
	for index, report := range v.Reports.IndexShards(v.Map) {
		shard := &v.Map.Shards[index]
		if hasMember(shard.Current().Replicas[:]) {
			impact.ShardCount++
		}
		// A recovery names whom it waits for one configuration at a time, but may need all of them.
		condition, awaited := v.classifyShard(shard, report)
		mayWait := shardStates[condition] == status.ShardWaiting || condition == conditionOwnerSilent ||
			condition == conditionRecovering && v.willWait(shard)
		if hasMember(awaited) || mayWait &&
			slices.ContainsFunc(shard.ListUnsuperseded(), func(config clustermap.Config) bool {
				participants := config.Participants()
				return hasMember(slices.DeleteFunc(participants[:], func(process clustermap.Incarnation) bool {
					return process == 0 || v.isHealthy(process) || v.Map.GetState(process) == clustermap.Dead
				}))
			}) {
			impact.ShardsAtRisk = append(impact.ShardsAtRisk, index)
		}
	}
	return impact
}
