# Polls for changes took a node far beyond its memory limit

Case `change-polls-exceed-memory`, found by an independent model tester of the clients. The nodes had 256 MiB.

| Trigger | Cause | Fix | Peak before | After |
|---|---|---|---|---|
| 64 first polls with `since`, on 4,096 shards | A goroutine and a call for each shard of each poll | A client has at most 4,096, and waiting checks share the next result | 1,508 MiB | 129 MiB |
| 128 consumers catch up | A page was charged only once it was complete | A poll waits for one change, and collects a page only with one of a few slots | 410 MiB | 166 MiB |
| 8 consumers read batches of 1,000 deletes | An operation of 8 bytes decodes to 96 | Pages and budgets count that | 376 MiB | 101 MiB |

The peaks before are the tester's, and those after are from one run. Taking the slot first would let idle long polls hold all of them.

**Cost.** An HTTP poll with several changes asks the owners twice. One that gets no slot returns a small page, with `has_more`; its wait for one
was [a bug](lagging-consumers-delay-live-consumer.md).
Pages of very small operations are shorter.

**Tests.** `TestConcurrentChecksOfTimeShareTheirQueries`, `TestPollCollectsFullPageOnlyWithSlot`, `TestPageOfChangesCountsDecodedOperations`.
