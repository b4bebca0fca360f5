package checker

import (
	"fmt"
	"slices"
)

// Scenario is a named sequence of faults with the bounds that must hold through them.
type Scenario struct {
	Name, Summary string
	// cutsLinks routes all traffic to nodes through proxies.
	cutsLinks bool
	// filtersFrames lets those proxies drop and replay the frames between nodes.
	filtersFrames bool
	configure     func(*Config)
	play          func(*harness)
}

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{Name: "backlog", Summary: "2 s PUTs, a bucket outage, and one flooding account", configure: limitBuffers, play: playBacklog},
	{Name: "correlated-loss", Summary: "two racks on one feed die silently", play: playCorrelatedLoss},
	{
		Name: "correlated-loss-two-feeds", Summary: "the same with two feeds",
		configure: func(c *Config) { c.FeedCount = 2 }, play: playCorrelatedLoss,
	},
	{Name: "recovery-storm", Summary: "five nodes and the controller die, the bucket is limited, and an old owner wakes", play: playRecoveryStorm},
	{Name: "last-holder", Summary: "an owner and a follower die, and the third replica 5 s later", play: playLastHolder},
	{Name: "isolated-owner", Summary: "an owner loses only the bucket, its followers, or the controller", cutsLinks: true, play: playIsolatedOwner},
	{Name: "slow-links", Summary: "a node's links carry less than its traffic, but are never silent", cutsLinks: true, play: playSlowLinks},
	{Name: "cache-faults", Summary: "a corrupt, full or unwritable cache disk", configure: checkpointOften, play: playCacheFaults},
	{Name: "false-death", Summary: "paused nodes are declared dead and resume", play: playFalseDeath},
	{Name: "pair-death", Summary: "trials: an owner and a follower die silently", play: playPairDeath},
	{Name: "pair-return", Summary: "trials: an owner and a follower are paused or cut off, and return", cutsLinks: true, play: playPairReturn},
	{Name: "five-deaths", Summary: "trials: five random nodes die silently", play: playFiveDeaths},
	{Name: "follower-fault", Summary: "trials: one follower is paused or killed", play: playFollowerFault},
	{Name: "dead-witnesses", Summary: "trials: a shard's witnesses die, and then a follower is paused", play: playDeadWitnesses},
	newWitnessScenario("lagging-survivor", "an owner and a follower die while the other is slowed, new or paused", playLaggingSurvivor),
	{Name: "isolated-minority", Summary: "trials: a minority of the nodes reaches only the bucket", cutsLinks: true, play: playIsolatedMinority},
	{Name: "successive-deaths", Summary: "trials: a shard's replicas die 2 to 20 s apart, also after a feed's loss", play: playSuccessiveDeaths},
	newWitnessScenario("hedge-on-three", "a follower is cut off from its owner, then the other two replicas fall silent", hedgeOnThree.play),
	newWitnessScenario("hedge-on-two", "the same, with one witness cut off from the owner too", hedgeOnTwo.play),
	newWitnessScenario("hedge-on-one", "the same, with two witnesses cut off, and the third falls silent too", hedgeOnOne.play),
	newWitnessScenario("hedge-on-none", "the same, with all witnesses cut off", hedgeOnNone.play),
	newWitnessScenario("replaced-witness", "one of the two witnesses that hold a write is replaced, and returns", replacedWitness.play),
	newWitnessScenario("late-hedge-reply", "a witness's replies to earlier hedges arrive during a new one", lateHedgeReply.play),
	newWitnessScenario("late-follower-reply", "a lagging follower confirms an earlier write, but lacks the last", lateFollowerReply.play),
	newWitnessScenario("hedge-in-next-epoch", "a follower lags while witnesses keep a run of the epoch before", hedgeInNextEpoch.play),
	newWitnessScenario("stale-pair", "a replaced owner and follower keep their clients, and then reach the witnesses", playStalePair),
	newFrameScenario("stale-pair-without-map", "the same, and every map that is sent to the pair is dropped", playStalePairWithoutMap),
	newFrameScenario("late-hedge", "copies of earlier hedges reach the witnesses after a new one", lateHedge.play),
	{Name: "policy-change", Summary: "rolling restarts change the commit policy and change it back", play: playPolicyChange},
	{Name: "random", Summary: "seeded random faults for a given duration", cutsLinks: true, configure: checkpointOften, play: playRandom},
}

// newWitnessScenario overrides the commit policy, because only in-sync has witnesses.
func newWitnessScenario(name, summary string, play func(*harness)) Scenario {
	return Scenario{
		Name: name, Summary: "trials: " + summary, cutsLinks: true,
		configure: func(c *Config) { c.CommitPolicy = PolicyInSync }, play: play,
	}
}

func newFrameScenario(name, summary string, play func(*harness)) Scenario {
	scenario := newWitnessScenario(name, summary, play)
	scenario.filtersFrames = true
	return scenario
}

// prependArguments lets the user's arguments override the scenario's.
func (c *Config) prependArguments(arguments ...string) {
	c.NodeArguments = slices.Concat(arguments, c.NodeArguments)
}

// checkpointOften makes checkpoints, cached tables and garbage collection part of a short run.
func checkpointOften(c *Config) { c.prependArguments("--checkpoint-age=10s") }

// limitBuffers leaves room for four times the data of one flush deadline, which one account can fill.
func limitBuffers(c *Config) {
	const replicaCount, minBufferBytes = 3, 32 << 20
	nodeBytesPerSecond := c.Load.Rate * float64(c.Load.ValueBytes*replicaCount) / float64(max(c.NodeCount, 1))
	c.prependArguments(fmt.Sprintf("--buffer-limit=%.0f", max(4*nodeBytesPerSecond*flushDeadline.Seconds(), minBufferBytes)))
}
