package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// An auxiliary run draws faults that need a cluster of their own: they depend on how it was created, or leave one that
// the checkers cannot follow. It has its own random source, so it changes no other phase of its seed.

const (
	// auxiliaryPeriod seeds have each auxiliary run once. It is coprime to the periods of drawSettings.
	auxiliaryPeriod = 53
	// maxAuxiliaryLatency bounds Settings.BucketLatency, from which the deadlines of these runs follow.
	maxAuxiliaryLatency = 100 * time.Millisecond
	// longRetention exceeds the default, and any simulated downtime.
	longRetention = 1000 * time.Hour
)

// auxiliaryRun is one kind of such a run. configure adjusts the drawn settings before the cluster starts.
type auxiliaryRun struct {
	name      string
	configure func(*Settings, *rand.Rand)
	run       func(*run)
}

var auxiliaryRuns = []auxiliaryRun{
	{"forked history", keepSettings, (*run).forkHistory},
	{"node of other clusters", keepSettings, (*run).startWithForeignRecords},
	{"cursor of an earlier release", useOldestVersion, (*run).resumeEarlierCursor},
	{"delayed maps", configureSpareNodes, (*run).delayMapsOfOneProcess},
	{"rollback at a commit", keepSettings, (*run).rollBackAtCommit},
	{"rollback with damaged streams", configureShortLogs, (*run).rollBackAndDamageStreams},
	{"rollback to a copy", useOldestVersion, (*run).rollBackUncopiedRoot},
	{"lost number", configureSpareNodes, (*run).loseNumberOfLateCommit},
	{"differing flags", configureFinalization, (*run).finalizeWithDifferingFlags},
	{"changing retention", configureNoRetention, (*run).changeRetentionDuringCheckpoints},
	{"backfill", configureAnyVersion, (*run).queryChangedKeys},
	{"unsafe store", configureAnyVersion, (*run).reportUnsafeStore},
	{"first settings without a member", configureAnyVersion, (*run).stopOnlyProcessBeforeFirstSettings},
	{"pause in a check of the streams", configureLongLogs, (*run).pauseDuringStreamCheck},
	{"lost winner of a refused commit", configureSpareNodes, (*run).loseWinnerOfRefusedCommit},
	{"brief pause of the controller", keepSettings, (*run).replaceNodesDuringBriefPause},
	{"delayed listing of tables", configureLongLogs, func(r *run) { r.delayTableListing() }},
	{"large accounts", configureLargeAccounts, (*run).rewriteLargeAccounts},
	{"account recreated during its erasure", configureSlowErasure, (*run).recreateAccountDuringErasure},
	{"heads of an earlier release", configureLargeAccounts, (*run).startOnStoredHeads},
	{"lost table list", configureTableLists, (*run).loseTableList},
	{"exchanged table lists", configureTableLists, (*run).exchangeTableLists},
	{"standby", keepSettings, (*run).followSource},
	{"pull ahead of the owner", keepSettings, (*run).pullAheadOfOwner},
	{"deletion during a standby's copy", configureQuickErasure, (*run).deleteAccountDuringCopy},
	{"retry after a catch-up from tables", configureQuickErasure, (*run).retryWriteFromTables},
	{"pull beyond the retention", configureShortRetention, (*run).pullBeyondRetention},
	{"switchover", keepSettings, (*run).switchOver},
	{"forced switchover", keepSettings, (*run).forceSwitchover},
	{"promotion", keepSettings, (*run).promoteWithoutSource},
	{"one wrong clock", configureOwnClocks, (*run).expireUnderOneWrongClock},
	{"failing owner in a brownout", configureBrownout, (*run).failOwnerPutsInBrownout},
	{"outdated activation", configureSpareNodes, runWhenSettled(faultSequence.outdateActivation)},
	{"clean seal after a preview", configureWitnesses, runWhenSettled(faultSequence.sealPreviewedSlotCleanly)},
	{"expiry under wrong clocks", keepSettings, (*run).expireUnderWrongClocks},
	{"many versions", configureManyVersions, (*run).readAmongManyVersions},
	{"appends to imported keys", configureUncachedTables, (*run).appendToImportedKeys},
	{"retry of checkpointed adds", configureErasedSums, (*run).retryCheckpointedAdds},
	{"uncommitted long log", configureShortSegments, (*run).recoverUncommittedLongLog},
	{"stopped long log", configureUncheckpointedLog, (*run).recoverStoppedLongLog},
	{"starved owner of a lone feed", configureLoneFeed, (*run).starveLoneOwner},
	{"move without a table list", configureTableLists, (*run).moveShardWithoutTableList},
	{"lost manifest and streams", configureEarlyCheckpoint, (*run).loseManifestAndStreams},
	{"divergent log", configureWitnesses, runWhenSettled(faultSequence.divergeLog)},
	{"fetch from cut-off replicas", configureSpareNodes, runWhenSettled(faultSequence.cutOffFetchSources)},
	{"collected stream", configureQuickCollection, runWhenSettled(faultSequence.collectStreamDuringRecovery)},
	{"isolated owner with a bucket", configureDeclarations, runWhenSettled(faultSequence.isolateOwnerFromPeers)},
	{"promotion after a skip of epochs", keepSettings, (*run).promoteOvertakenStandby},
	{"late heartbeat", keepSettings, (*run).awaitHeartbeatAfterPowerCut},
	{"race of two standbys", keepSettings, (*run).loseRaceToOtherStandby},
	{"promotion without leases", keepSettings, (*run).promoteWhileLeasesAreExpired},
	{"lasting brownout", configureBrownout, (*run).runLastingBrownout},
	{"failing owner beside slow followers", configureBrownout, (*run).failOwnerPutsBesideSlowFollowers},
}

// runWhenSettled gives a sequence a cluster of its own, where no load or small limit changes its course.
func runWhenSettled(sequence func(faultSequence)) func(*run) {
	return func(r *run) {
		if r.waitUntilSettled() {
			sequence(faultSequence{r})
		}
	}
}

func keepSettings(*Settings, *rand.Rand) {}

func useOldestVersion(s *Settings, _ *rand.Rand) { s.ClusterVersion = clusterversion.Oldest }

func configureAnyVersion(s *Settings, random *rand.Rand) {
	s.ClusterVersion = drawOne(random, clusterversion.Oldest, clusterversion.Newest)
}

// configureSpareNodes leaves a majority without the replicas of a shard.
func configureSpareNodes(s *Settings, random *rand.Rand) {
	s.NodeCount, s.InSyncRatio = max(s.NodeCount, 7+random.IntN(3)), 0
}

// configureWitnesses leaves a majority without the replicas and the witnesses of a shard, once the former restart.
func configureWitnesses(s *Settings, random *rand.Rand) {
	configureLongLogs(s, random)
	s.NodeCount, s.InSyncRatio = 8+random.IntN(2), 1
	s.InitialNodeCount = s.NodeCount
}

func (r *run) maybeStartAuxiliaryRun() {
	index := r.Settings.Seed % auxiliaryPeriod
	if index >= uint64(len(auxiliaryRuns)) {
		return
	}
	auxiliary := auxiliaryRuns[index]
	r.tracef("auxiliary run: %s", auxiliary.name)
	other := auxiliary.execute(r.Settings.Seed, r.trace.output)
	r.violation = other.violation
	r.Coverage.Add(&other.Coverage)
	r.hashEvent(r.processes[0], other.GetTraceHash())
}

// execute returns the cluster after its end.
func (a auxiliaryRun) execute(seed uint64, traceOutput io.Writer) *Cluster {
	const stream = 0x617578
	random := rand.New(rand.NewPCG(seed, stream))
	settings := drawSettings(random.Uint64N(FirstBiasedSeed))
	settings.ClusterVersion, settings.Storage.HistoryRetention = clusterversion.Newest, longRetention
	settings.BucketLatency, settings.ShardCount = min(settings.BucketLatency, maxAuxiliaryLatency), 1+random.IntN(3)
	settings.DeclareDeadAfter, settings.OutlivesDeclarations = 0, false
	a.configure(&settings, random)
	r := newIdleRun(settings, traceOutput)
	defer r.Close()
	a.run(r)
	return r.Cluster
}

// newIdleRun returns a run without load, supervisor or operator.
func newIdleRun(settings Settings, traceOutput io.Writer) *run {
	c := NewCluster(settings, traceOutput)
	c.tracef("settings %+v", c.Settings)
	return &run{Cluster: c, load: &workload{Cluster: c}}
}

// waitUntilSettled reports whether every shard has accepted a write, and the map is stable.
func (r *run) waitUntilSettled() bool {
	r.RequireWritable()
	return r.RequireReady() && r.pollUntil(settleTimeout, r.areAllNodesSettled)
}

// stopAllNodes returns once no request of the processes is in flight.
func (r *run) stopAllNodes() {
	for _, n := range r.Nodes {
		n.Process.Stop()
	}
	for _, n := range r.Nodes {
		if !r.RunUntil(readyTimeout, n.Process.IsEnded) {
			r.failf("P5", "%v is still running %v after it was asked to stop", n.Process, readyTimeout)
		}
	}
	r.RunFor(time.Second)
}

func (r *run) restartAllNodes() {
	for _, n := range r.Nodes {
		n.Restart()
	}
}

func (r *run) applyToRequests(action Action, matches func(*BucketRequest) bool) *Rule {
	return r.InterceptRequests(func(request *BucketRequest) Action {
		if matches(request) {
			return action
		}
		return Pass
	})
}

func (r *run) drawShard() record.ShardID { return record.ShardID(r.random.IntN(r.Settings.ShardCount)) }
