package controller

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/core/quorum"
)

const (
	// minInSyncNodeCount is three replicas and three witnesses.
	minInSyncNodeCount = 6
	// One round of rebalancing moves at most this share of the shards.
	moveBudgetDivisor = 32
	minMoveBudget     = 64
	// maxLossReportsPerShard bounds the map's size. The oldest report is dropped.
	maxLossReportsPerShard = 4
)

// update computes the shards of the next map. It runs in a task, and owns next.
type update struct {
	next    *clustermap.Map
	reports []receivedReport
	loads   []float64
	timeMs  int64

	initialNodeCount               int
	areNodesJoining, expectsReturn bool
	// mayMove allows rebalancing. mayTrim allows an update that only drops old configurations.
	mayMove, mayTrim bool
	// An urgent update races several swaps, and waits for no routine update.
	isUrgent bool

	hasChanges    bool
	newEpochCount int
}

func (u *update) plan() {
	shardReports := indexShardReports(u.next, u.reports)
	for _, report := range shardReports {
		if report != nil {
			u.applyShardReport(report)
		}
	}
	for _, report := range u.reports {
		u.applyNodeReport(report.Report)
	}
	t := newTopology(u.next)
	input := placement.Input{
		Nodes: t.nodes, Shards: make([]placement.Shard, len(u.next.Shards)), MayMoveWitnesses: true,
		UseWitnesses: u.next.IsInSync, ExpectsReturn: u.expectsReturn,
	}
	unsettledCount := 0
	for index := range input.Shards {
		shard := u.describeShard(t, &u.next.Shards[index], shardReports[index])
		shard.Load = u.loads[index]
		input.Shards[index] = shard
		if !shard.IsSettled && !shard.IsFrozen {
			unsettledCount++
		}
	}
	if budget := max(len(input.Shards)/moveBudgetDivisor, minMoveBudget); u.mayMove {
		input.MoveBudget = min(budget, max(3*budget-unsettledCount, 0))
	}
	for _, change := range placement.Plan(input) {
		u.beginEpoch(&u.next.Shards[change.Shard], t.toConfig(change.Assignment))
	}
}

func (u *update) applyNodeReport(report *Report) {
	for _, loss := range report.AcknowledgedLosses {
		if found := u.next.FindLossReport(loss.Shard, loss.Epoch); found != nil && !found.IsAcknowledged {
			found.IsAcknowledged, u.hasChanges = true, true
		}
	}
}

func (u *update) applyShardReport(report *nodereport.Shard) {
	shard := &u.next.Shards[report.Shard]
	if report.DurableEpoch > shard.DurableEpoch && report.DurableEpoch <= report.Epoch {
		shard.DurableEpoch, u.hasChanges = report.DurableEpoch, true
	}
	for len(shard.Configs) > 1 && shard.Configs[0].Epoch < min(report.CheckpointEpoch, shard.DurableEpoch) {
		shard.Configs, u.hasChanges = shard.Configs[1:], u.hasChanges || u.mayTrim
	}
	if !report.CanStart {
		return
	}
	if !shard.Current().IsActive {
		shard.Configs = slices.Clone(shard.Configs)
		shard.Current().IsActive, u.hasChanges = true, true
	}
	if report.LossAfter != nil {
		u.recordLoss(clustermap.LossReport{Shard: report.Shard, Epoch: report.Epoch, LastPosition: *report.LossAfter, TimeMs: u.timeMs})
	}
}

func (u *update) recordLoss(loss clustermap.LossReport) {
	index, found := slices.BinarySearchFunc(u.next.LossReports, loss, clustermap.CompareLossReports)
	if found {
		return
	}
	u.next.LossReports, u.hasChanges = slices.Insert(u.next.LossReports, index, loss), true
	if oldest := index - maxLossReportsPerShard; oldest >= 0 && u.next.LossReports[oldest].Shard == loss.Shard {
		u.next.LossReports = slices.Delete(u.next.LossReports, oldest, oldest+1)
	}
}

// describeShard translates a shard's incarnations into the planner's nodes.
func (u *update) describeShard(t *topology, shard *clustermap.Shard, report *nodereport.Shard) placement.Shard {
	config := shard.Current()
	described := placement.Shard{Assignment: t.toAssignment(config)}
	if config.Epoch == 0 {
		described.IsFrozen = t.usableCount < u.initialNodeCount || u.initialNodeCount == 0 && u.areNodesJoining
		return described
	}
	upCount, replicaCount, isDraining, lacksNode := 0, 0, false, false
	for slot, participant := range config.Participants() {
		if participant == 0 {
			continue
		}
		member, newest := t.resolve(participant)
		lacksNode, isDraining = lacksNode || newest.State != clustermap.Up, isDraining || member.IsDraining
		if slot >= len(config.Replicas) {
			described.NeedsChange = described.NeedsChange || member != newest
			continue
		}
		described.IsEmpty[slot] = member != newest
		replicaCount++
		if member.State == clustermap.Up {
			upCount++
		}
	}
	if slot := u.findNewFollower(shard, report); slot > 0 {
		described.IsEmpty[slot] = true
	}
	described.NeedsChange = described.NeedsChange || config.IsInSync() && !u.next.IsInSync
	// A follower with a gap would make a slow owner, but a drain cannot wait for checkpoints.
	described.IsSettled = isCurrent(shard, report) && findReport(u.reports, config.Owner()) != nil &&
		(report == nil || !report.HasFollowerGap() || isDraining)
	// A new epoch would start a recovery again from nothing. An owner without a follower needs one to finish.
	isRecovering := upCount == replicaCount && (!config.IsActive || replicaCount > 1 && report != nil && report.IsRecovering)
	isColdStart := upCount == 0 && lacksNode && u.areNodesJoining
	needsEvidence := upCount < replicaCount || !config.IsActive
	described.IsFrozen = isRecovering || isColdStart || needsEvidence && !quorum.IsSufficient(shard.LastActive(), expectedEvidence{u.next, u.reports})
	return described
}

// findNewFollower returns the slot of a follower that should not succeed a failed owner, or 0. One that
// joined after the last checkpoint may lack most of the log, while the other follower has all of it.
func (u *update) findNewFollower(shard *clustermap.Shard, report *nodereport.Shard) int {
	replicas := shard.Current().Replicas
	if u.next.GetState(replicas[0]) == clustermap.Up || u.next.GetState(replicas[1]) != clustermap.Up || u.next.GetState(replicas[2]) != clustermap.Up {
		return 0
	}
	switch {
	case report == nil:
	case report.GapBytes[0] > report.GapBytes[1]:
		return 1
	case report.GapBytes[1] > report.GapBytes[0]:
		return 2
	}
	for _, config := range slices.Backward(shard.Configs) {
		switch hasFirst, hasSecond := config.HasReplica(replicas[1]), config.HasReplica(replicas[2]); {
		case hasFirst && !hasSecond:
			return 2
		case hasSecond && !hasFirst:
			return 1
		}
	}
	return 0
}

// isCurrent reports whether the shard's current epoch is durable and its followers keep up.
func isCurrent(shard *clustermap.Shard, report *nodereport.Shard) bool {
	config := shard.Current()
	return config.Epoch > 0 && shard.DurableEpoch == config.Epoch && (report == nil || !report.IsRecovering && !report.HasLaggingFollower)
}

// beginEpoch appends config. It starts active if its recovery is expected to need nobody else.
func (u *update) beginEpoch(shard *clustermap.Shard, config clustermap.Config) {
	previous := shard.LastActive()
	keptCount := 0
	for _, replica := range config.Replicas {
		if replica != 0 && previous.HasReplica(replica) {
			keptCount++
		}
	}
	config.Epoch = shard.Current().Epoch + 1
	config.IsActive = config.Epoch == 1 || keptCount >= 2 || config.Owner() == previous.Owner()
	// An inactive configuration can never become active now, and holds no entries.
	configs := slices.DeleteFunc(slices.Clone(shard.Configs), func(earlier clustermap.Config) bool { return !earlier.IsActive })
	shard.Configs, u.hasChanges = append(configs, config), true
	u.newEpochCount++
}
