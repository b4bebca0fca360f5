# Slow PUTs delay the replacement of cut-off replicas

Case `slow-puts-even-partition`, found by an independent model tester of [the fix for returned replicas](returned-half-stays-down.md). It is older than that fix.

**Symptom.** PUTs took 2 s. A partition separated the three replicas of some shards from the other three nodes, which included the controller. Both sides reached the bucket, so no node was silent, and P5 applies. Those shards were writable again 19.5 to 22 s after the partition began, in five of five runs. Until they learn that they are down, the replicas can still acknowledge writes on their own side.

**Likely cause.** The recovery needs a sequence of map updates and answers through the bucket, and each PUT adds 2 s. In one log, the first update gave new epochs to the nine other shards. These three got theirs two updates and 8.6 s later.

**Fixed.** A controller without a majority began those epochs only after it had read two renewals of the replicas' registrations. One with exactly half of the nodes now begins them at once, since no larger side exists.
`TestCutOffReplicasAreReplacedInTimeWithSlowPuts` took 17.6 to 20.1 s in 40 seeds before, and 8.9 to 11.4 s in 24 after.
