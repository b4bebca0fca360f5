# A queue with random keys made lists slow

Case `random-key-queue-slows-lists`.

**Symptom.** A worker added 500 jobs under random keys, listed them and deleted them. After 200,000 jobs the list took 142 ms instead of 4, on a busy machine.

**Cause.** Lists remember ranges of tombstones. Each put split a range for good, and an account had 128 of them, so every round lost what the last had learnt.

| Change | The last lists |
|---|---|
| A recorded range reaches the records on both sides, a record's deletion joins its neighbors, and an account has 1 MiB of ranges | 32 ms: a seek in every run for each job |
| **A lone key between two ranges is looked up in the memtables** | 4.6 and 6.2 ms, against 4.9 and 5.2 at first |

With thousands of ranges, seeking past each would slow lists of dense records, whose puts have left ranges without any tombstone. So a scan now seeks only after it has met eight tombstones.

**Rejected.** A merge on behalf of reads: only one of all runs drops tombstones, which takes minutes on a large shard.

**Cost.** A delete in an account that has ranges searches them. Jobs that have reached a table still cost a seek each. Beyond about 3,500 live jobs among tombstones, ranges are lost and recorded again.

**Tests.** `TestListOfQueueWithRandomKeysSkipsFinishedJobs`, `TestListsAmongEmptyRangesMatchModel`.
