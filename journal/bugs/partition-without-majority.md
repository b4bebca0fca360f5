# partition-without-majority

**Found by** an independent model tester of replication and recovery.

**Symptom.** Six nodes were split into three pairs, or two halves. Every node reached the bucket, yet shards had no owner for as long as
the partition lasted.

**Cause.** A controller without a majority started no epoch for a shard that needs the other side's answers, because that side might be
the larger one, or only paused. But only a new epoch makes that side answer through the bucket.

**Fix.** Such a controller now reads the registrations of the members that are down. One that renews its own runs, reaches the bucket, and
has left this controller's map in place. It counts as a member that will answer. Shards of paused or dead members keep their configuration, as before.

**Cost.** While the controller lacks a majority, it sends one PUT a second, and one GET for each member that is down.

**Test.** `TestScenarioPartitionWithoutMajorityLeavesNoShardWaiting` in `internal/testing/sim`.
