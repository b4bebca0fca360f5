# A lagging group read at a fifth of the stream's rate

Case `lagging-group-reloads-history`, found by an independent model tester.

**Symptom.** One consumer of a group got 18 to 29% of the changes that a plain consumer got from the same history in the same time.

**Causes.**

1. An owner loaded one interval of a shard at a time, in about 0.45 s. A partition has 16 of the 256 shards, so 16 loads ran, and fewer towards its end. The nodes had memory for 78.
2. The end of one partition's backlog made the group look at all others: a poll that drew the finished partition probed them all, the refresh of cursors came after 10 s instead of 60,
   and the client checked for the end. Each look loaded intervals, which then kept their memory for 10 s. The consumer got one load at a time meanwhile.

**Fix.**

- While no load is queued, an owner reads up to eight intervals ahead for each shard of a request. Any requested load displaces those. A request for a few changes reads nothing ahead.
- A group that is behind tries its partitions in turn, and counts as behind until none has a change.
- A consumer that waits displaces the intervals that nobody has asked for in a second. That bounds the harm of the remaining refreshes, and of a change of partition.

The changes that the group's consumer had after 20 and 30 s. These are single runs on three CPUs, where the plain consumer had 8,400 to 15,600 after 20 s.

| Build | 20 s | 30 s |
|---|---|---|
| Before | 4,514 | 5,033 |
| Only the displacement | 4,436 | 6,362 |
| That, the partitions in turn and the client's check | 4,198 | 5,747 |
| Only reading ahead | 5,230 | 5,437 |
| That, the partitions in turn and the client's check | 7,973 | 8,563 |
| Those and the later refresh | 10,156 | 14,138 |
| All | 10,372 | 16,037 |

**Wrong guesses.** First reading ahead, and then the probes, were each taken for the whole cause. Either fix alone gains nearly nothing. A log of the loads showed both.

**Cost.** A consumer that stops leaves up to eight loads for each shard unused. While memory is short, one that pauses for over a second may have to load its intervals again.

**Tests.** `TestConsumerOfOneShardWaitsOnlyForItsFirstInterval`, `TestWaitingConsumerDisplacesAbandonedIntervals` and `TestLaggingGroupLoadsEachPartitionOnce`.
