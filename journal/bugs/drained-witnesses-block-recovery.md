# A drain takes the witnesses from a shard whose owner has just fallen silent

The rest of case [`stopped-witnesses-block-recovery`](stopped-witnesses-block-recovery.md), found by an independent model tester of the core.

**Symptom.** Among six nodes, a shard's owner, a follower and a witness pause while the other three restart cleanly. In 4 of 5 runs the shard went on waiting for the paused nodes.

**Cause.** The controller records the drains within 0.2 s, and the silence only after 1 s. In between, it gives the shard an active epoch with the same replicas
and no witnesses. The silent pair alone could commit in that epoch, so [P1 makes the shard wait](silent-replicas-block-shard.md).

**Fix.** A drain changes a shard's witnesses only once the controller has a report that arrived from the owner after that drain began.
A silent owner sends none, so the witnesses stop in its epoch and store their answers. The owner's failure, or an overdue handoff, ends the wait.
The case passed 7 of 7 runs, in 12.9 to 14.5 s from the restart. All running nodes restart in it, so 5 s of that is the cold start's wait for absent nodes.

**First version.** It guarded only a reduction. An independent model tester of that fix paused the one spare node too (case `drain-picks-silent-witness`), which then replaced the running witness.
The second version gave way to the repair of any failure. Another tester paused the follower 0.6 s before the others (`staggered-silence-drops-draining-witness`), with the same result.

**Cost.** A witness's drain takes up to one more report, 0.5 s, and can take more updates of the map. With PUTs of 2 s, a clean stop among six nodes took 17.2 s, against 14.9 s.

**What remains.** A pair that falls silent after that report gets the epoch without witnesses, and [its shard waits](silent-replicas-block-shard.md) as in any cluster of three.
Keeping the witnesses until they are dead was not built: each such stop would wait for its timeout, and the same window would follow it.

**Why no fix exists.** A shard loses its witnesses only when three nodes remain. It must then commit while any one follower is silent, without an update of the map, or one slow node would stop its writes, and for the whole of
an outage of the bucket. So the owner and one follower can hold the only copies of a write. If that pair falls silent, the run cannot be told from one in which it has died, as for [any silent holders](silent-replicas-block-shard.md).
Waiting for both followers would buy little: the pair's silence leaves one running node, which can acknowledge nothing until another starts.
It would also only move the case. One silent follower would then need an epoch with two replicas to keep the shard writable, and the silence of those two a second later blocks it as before. The case is therefore a part of that known issue, and no longer one of its own.

**Tests.** `TestShardWithoutWitnessesKeepsWriteOfSilentPair` is that run, is expected to fail on the wait, and reads the write after the pair's return. `TestScenarioDrainLeavesWitnessesToSilentPair`, `TestScenarioDrainReplacesNoWitnessOfSilentPair` and `TestScenarioRepairKeepsDrainingWitnessOfSilentOwner`.
