# A drain takes the witnesses from a shard whose owner has just fallen silent

**Open.** The rest of case [`stopped-witnesses-block-recovery`](stopped-witnesses-block-recovery.md), found by an independent model tester of the core.

**Symptom.** Among six nodes, a shard's owner, a follower and a witness pause while the other three restart cleanly. In 4 of 5 runs the shard went on waiting for the paused nodes.

**Cause.** The controller records the drains within 0.2 s, and the silence only after 1 s. In between, it gives the shard an active epoch with the same replicas
and no witnesses. The silent pair alone could commit in that epoch, so [P1 makes the shard wait](silent-replicas-block-shard.md).

**Possible fix, not tried.** Placement keeps a draining witness that no node can replace until it is dead, or until the owner has reported after the drain began.
The first makes such a stop wait for its timeout. The second delays it by a report, and leaves a shorter window.

**Test.** `TestShardIsWritableAfterWitnessesDrainBesideSilentPair` in the simulator, expected to fail.
