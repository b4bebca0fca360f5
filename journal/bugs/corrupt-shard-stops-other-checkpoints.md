# A corrupt shard stops its owner's other checkpoints

Case `corrupt-shard-stops-other-checkpoints`, found by an independent model tester of the storage engine.

**Symptom.** The bucket lost the manifest of a shard with 17 MiB in its next checkpoint. Its owner then made no checkpoint by age, and no erasure, for any shard.

**Cause.** The job waited for the repair with its share of the node's limits on paced checkpoints and merges.

**Fix.** A job returns that share once its commit waits for a repair, a retry or a failing swap. It keeps it during an ordinary commit, so that the checkpoints after a
failover stay paced. No cost is known.

**Test.** `TestCorruptShardDelaysNoOtherCheckpoint`.
