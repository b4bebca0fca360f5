# Partitioned consumers skipped writes after a switchover into more shards

**Found by** an independent model tester, with no fault: from 16 into 32 shards with 3 partitions, 47 of 300 writes reached no consumer.

**Cause.** A partition is the shard's index modulo the partition count. If that count does not divide the earlier shard count, more shards move accounts between partitions.
Each cursor's error named a time that covered only its own earlier accounts, so a lagging partition's accounts started at another partition's later time. Groups take the earliest time of all, and were right.

**Fix.** A cursor knows nothing of the others, so no node can name that time. The error now says that all partitions must start at the earliest of their times, and no longer offers its own as `since`.
It does so only if the cursor's length fits a shard count that moves accounts.

| Option | Why not |
|---|---|
| Always ask for the earliest time | Consumers would have to coordinate after every restore and switchover |
| Partition by the first cluster's shard count for good | It would need no coordination, but released clients compute partitions themselves |
| Put the shard count into the cursor | Released clients refuse such a cursor |

**Test.** `TestRestartTimesCoverEveryAccount`.
