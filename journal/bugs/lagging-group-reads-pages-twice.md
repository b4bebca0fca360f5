# A lagging group read its pages twice, and a consumer timed out

Found by an independent model tester, on idle nodes with a backlog of 8 KB records. It follows [an earlier fix](lagging-group-reloads-history.md).

**Symptom.** At 96 MiB a group was 5 to 18 times slower than the plain stream, and one of three consumers ended with `unavailable` after 20 s without a change.

**Causes.** Such a node holds one interval of history. A read that goes back waits a second until the later interval may be displaced. A log of loads, reads and leases showed four ways of going back.

1. With its overhead a full page exceeds 4 MiB, which is the whole budget for results of a node with 128 MiB or less. So every page was dropped and read again, the second time in 1.4 s instead of 0.3 s.
   Larger nodes did so whenever the budget was short.
2. A poll read 32 KiB, and then the whole page from the same cursor.
3. A lease follows the read, so several polls read one partition at different positions. The losers began again until their timeout.
4. An idle `CatchUpGroup` checked for the end by reading from the cursor that another consumer had passed.

**Fix.**

- A page grows in place once it has a slot, and keeps that slot until it has its budget. No result needs more than the whole budget, which also spares full lists their second read.
- A poll claims a partition with a backlog before it reads. The claim is a record of its own that nothing depends on. It needs cluster version 6.
- A poll that loses its lease after its wait replies with `has_more`.
- The check for the end reads no leased partition, and is rare while another poll reads a backlog.

The tester's script, in single runs with four nodes, 16 shards and three partitions. The earlier runs at 256 and 1,024 MiB are the tester's, on six CPUs, and the others had four.

| Memory | Changes | Plain stream | One consumer, before | After | Three consumers, before | After |
|---|---|---|---|---|---|---|
| 96 MiB | 15,400 | 6 s | 10,464 in 40 s | 17 s | 4,825 in 40 s, and one failed | 17 s |
| 256 MiB | 50,000 | 3 s | 18 s | 14 s | 17 s | 8 s |
| 1,024 MiB | 50,000 | 1 s | 12 s | 13 s | 6 s | 6 s |

The last row [has another cause](group-consumer-reads-no-page-ahead.md).

**Wrong guesses.** The changes of partition were suspected, and are rare. Without the claim, a poll that lost a lease only gave up its preference for the partition. One consumer then took 10 s for 9,737 changes,
but three got only 6,749 in 20 s, since they still chose the same partitions. With the claim they took 8 to 9 s. A claim in the lease's mark was rejected, because a restart sets marks without a lease.

**Cost.** A page after one with `has_more` takes one more read and one more write, for which it waits at most 100 ms. A node that fails during such a read delays the partition by up to 5 s.
The first page of a backlog has no claim, so several polls may still read it.

**Tests.** `TestPollReadsEachChangeOnce`, `TestResultAboveSmallestBudgetIsReadOnce`, `TestConsumersOfLaggingGroupReadEachPageOnce`, `TestClaimKeepsOnlyOtherNodesFromOnePage`,
`TestPollThatLosesEveryLeaseRepliesAfterItsWait` and `TestIdleGroupConsumerDoesNotReadBehindAnotherOne`.
