# Slow PUTs delay the replacement of cut-off replicas

Case `slow-puts-even-partition`, found by an independent model tester of [the fix for returned replicas](returned-half-stays-down.md). It is older than that fix. **It is open.** No fix was attempted.

**Symptom.** PUTs took 2 s. A partition separated the three replicas of some shards from the other three nodes, which included the controller. Both sides reached the bucket, so no node was silent, and P5 applies. Those shards were writable again 19.5 to 22 s after the partition began, in five of five runs. Until they learn that they are down, the replicas can still acknowledge writes on their own side.

**Likely cause.** The recovery needs a sequence of map updates and answers through the bucket, and each PUT adds 2 s. In one log, the first update gave new epochs to the nine other shards. These three got theirs two updates and 8.6 s later.

**Test.** `TestCutOffReplicasAreReplacedInTimeWithSlowPuts` is expected to fail. It measures 17.6 to 20.1 s in 40 seeds.
