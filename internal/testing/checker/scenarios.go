package checker

import (
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// Scenario is a named sequence of faults with the bounds that must hold through them.
type Scenario struct {
	Name, Summary string
	// cutsLinks routes all traffic to nodes through proxies.
	cutsLinks bool
	// filtersFrames lets those proxies drop and replay the frames between nodes.
	filtersFrames bool
	// isPlanned permits no failed background call.
	isPlanned bool
	configure func(*Config)
	run       func(*harness)
	// runPair replaces run in a scenario with a standby.
	runPair        func(*pair)
	destroysSource bool
}

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{
		Name: "backlog", Summary: "2 s PUTs, a bucket outage, and one flooding account", configure: limitBuffers,
		run: runBacklog,
	},
	{
		Name: "brownout", Summary: "PUTs take 2 to 3 s, an owner dies, and then PUTs fail and take 3 to 6 s",
		configure: expectHeldWrites, run: runBrownout,
	},
	{Name: "correlated-loss", Summary: "two racks on one feed die silently", run: runCorrelatedLoss},
	{
		Name: "correlated-loss-two-feeds", Summary: "the same with two feeds",
		configure: func(c *Config) { c.FeedCount = 2 }, run: runCorrelatedLoss,
	},
	{
		Name: "recovery-storm", run: runRecoveryStorm,
		Summary: "five nodes and the controller die, the bucket is limited, and an old owner wakes",
	},
	{Name: "last-holder", Summary: "an owner and a follower die, and the third replica 5 s later", run: runLastHolder},
	{
		Name: "isolated-owner", Summary: "an owner loses only the bucket, its followers, or the controller",
		cutsLinks: true, run: runIsolatedOwner,
	},
	{
		Name: "slow-links", Summary: "a node's links carry less than its traffic, but are never silent",
		cutsLinks: true, run: runSlowLinks,
	},
	{
		Name: "cache-faults", Summary: "a corrupt, full or unwritable cache disk", configure: checkpointOften,
		run: runCacheFaults,
	},
	{
		Name: "successor-caches", Summary: "a successor's cache is damaged, stale, or has an account that is erased",
		configure: checkpointAndEraseOften, run: runSuccessorCaches,
	},
	{
		Name: "erasure-deadline", Summary: "accounts are deleted under load, which outlasts a short erasure deadline",
		configure: configureErasureProbes, run: runErasureDeadline,
	},
	{Name: "false-death", Summary: "paused nodes are declared dead and resume", run: runFalseDeath},
	{Name: "pair-death", Summary: "trials: an owner and a follower die silently", run: runPairDeath},
	{
		Name: "pair-return", Summary: "trials: an owner and a follower are paused or cut off, and return",
		cutsLinks: true, run: runPairReturn,
	},
	{Name: "five-deaths", Summary: "trials: five random nodes die silently", run: runFiveDeaths},
	{Name: "repeated-storms", Summary: "trials: five nodes are paused, return, and so on", run: runRepeatedStorms},
	{Name: "follower-fault", Summary: "trials: one follower is paused or killed", run: runFollowerFault},
	{
		Name: "dead-witnesses", Summary: "trials: a shard's witnesses die, and then a follower is paused",
		run: runDeadWitnesses,
	},
	newWitnessScenario("lagging-survivor", "an owner and a follower die while the other is slowed, new or paused",
		runLaggingSurvivor),
	{
		Name: "isolated-minority", Summary: "trials: a minority of the nodes reaches only the bucket", cutsLinks: true,
		run: runIsolatedMinority,
	},
	{
		Name: "successive-deaths", Summary: "trials: a shard's replicas die 2 to 20 s apart, also after a feed's loss",
		run: runSuccessiveDeaths,
	},
	newWitnessScenario("hedge-on-three",
		"a follower is cut off from its owner, then the other two replicas fall silent", hedgeOnThree.run),
	newWitnessScenario("hedge-on-two", "the same, with one witness cut off from the owner too", hedgeOnTwo.run),
	newWitnessScenario("hedge-on-one", "the same, with two witnesses cut off, and the third falls silent too",
		hedgeOnOne.run),
	newWitnessScenario("hedge-on-none", "the same, with all witnesses cut off", hedgeOnNone.run),
	newWitnessScenario("replaced-witness", "one of the two witnesses that hold a write is replaced, and returns",
		replacedWitness.run),
	newWitnessScenario("late-hedge-reply", "a witness's replies to earlier hedges arrive during a new one",
		lateHedgeReply.run),
	newWitnessScenario("late-follower-reply", "a lagging follower confirms an earlier write, but lacks the last",
		lateFollowerReply.run),
	newWitnessScenario("hedge-in-next-epoch", "a follower lags while witnesses keep a run of the epoch before",
		hedgeInNextEpoch.run),
	newWitnessScenario("stale-pair", "a replaced owner and follower keep their clients, and then reach the witnesses",
		runStalePair),
	newFrameScenario("stale-pair-without-map", "the same, and every map that is sent to the pair is dropped",
		runStalePairWithoutMap),
	newFrameScenario("late-hedge", "copies of earlier hedges reach the witnesses after a new one", lateHedge.run),
	newRestartScenario("rolling-restart", "each node is stopped and started in turn", rollingRestart),
	newRestartScenario("rolling-kill", "a node is killed and restarted every 3 s, each in turn", rollingKill),
	newRestartScenario("saturated-kills", "the same once for each node, with few processors", saturatedKills),
	newRestartScenario("crash-loop", "the same node is killed and restarted every 3 s", crashLoop),
	newRestartScenario("absence", "one node in 13 is killed, and returns after 20 s", absence),
	newRestartScenario("drain", "a node is drained, stopped and started", drain),
	newRestartScenario("growth", "a quarter more nodes join", growth),
	newRestartScenario("cold-start", "all nodes stop; three start, and the others 6 s later", coldStart),
	newRestartScenario("swapped-addresses", "all nodes are killed, and start at each other's address",
		swappedAddresses),
	{
		Name: "bucket-flood", Summary: "some accounts ask for four times the bucket's GETs",
		configure: shrinkCaches, run: runBucketFlood,
	},
	{
		Name: "processor-overload", Summary: "three times the rate that the nodes' processors sustain",
		configure: limitProcessors, run: runProcessorOverload,
	},
	{
		Name: "lasting-overload", Summary: "twice that rate for two minutes",
		configure: limitProcessors, run: runLastingOverload,
	},
	{
		Name: "many-clients", Summary: "one node is paused under 2,000 Go clients, with few processors",
		configure: reduceLoad, run: runManyClients,
	},
	{Name: "switchover", Summary: "a standby with twice the shards takes over under load", runPair: runSwitchover},
	{
		Name: "switchover-without-bucket", Summary: "the same, forced, while the source's bucket is down",
		runPair: runSwitchoverWithoutBucket,
	},
	{
		Name: "disturbed-switchover", Summary: "the command is killed, and a node of each cluster killed or paused",
		runPair: runDisturbedSwitchover,
	},
	{
		Name: "promotion", Summary: "the source and its bucket fall silent, and the standby is promoted",
		runPair: runPromotion, destroysSource: true,
	},
	{Name: "no-fault", Summary: "only the load", isPlanned: true, run: func(h *harness) { h.Sleep(h.config.Duration) }},
	{
		Name: "policy-change", Summary: "the commit policy changes and changes back, each time with a rolling restart",
		run: runPolicyChange,
	},
	{
		Name: "random", Summary: "seeded random faults for a given duration", cutsLinks: true,
		configure: checkpointOften, run: runRandom,
	},
}

// newWitnessScenario overrides the commit policy, because only in-sync has witnesses.
func newWitnessScenario(name, summary string, run func(*harness)) Scenario {
	return Scenario{
		Name: name, Summary: "trials: " + summary, cutsLinks: true,
		configure: func(c *Config) { c.CommitPolicy = testcluster.PolicyInSync }, run: run,
	}
}

func newFrameScenario(name, summary string, run func(*harness)) Scenario {
	scenario := newWitnessScenario(name, summary, run)
	scenario.filtersFrames = true
	return scenario
}

// prependArguments lets the user's arguments override the scenario's.
func (c *Config) prependArguments(arguments ...string) {
	c.NodeArguments = slices.Concat(arguments, c.NodeArguments)
}

// checkpointOften makes checkpoints, cached tables and garbage collection part of a short run.
func checkpointOften(c *Config) { c.prependArguments("--checkpoint-age=10s") }

// limitBuffers leaves capacity for four times the data of one flush deadline, which one account can fill.
func limitBuffers(c *Config) {
	const replicaCount, minBufferBytes = 3, 32 << 20
	nodeBytesPerSecond := c.Load.Rate * float64(c.Load.ValueBytes*replicaCount) / float64(max(c.NodeCount, 1))
	c.prependArguments(fmt.Sprintf("--buffer-limit=%.0f",
		max(4*nodeBytesPerSecond*guarantee.FlushDeadline.Seconds(), minBufferBytes)))
}
