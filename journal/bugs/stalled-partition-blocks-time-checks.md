# A poll with `since` waits for a shard that does not serve

Case `stalled-partition-blocks-time-checks`, found by an independent model tester of the fixes to the change stream. It was a regression from `bfcf4f5`.

**Symptom.** Other such polls and rollbacks through that node or client get `unavailable`.

**Cause, from reading.** Since the [bound on polls' memory](change-polls-exceed-memory.md), `readCommonRange` holds its slots until its deadline, and a check of all shards needs all slots of a FIFO semaphore.

**Fix.** A check that has no reply after 1 s releases its slots, and waits for 8 random shards without any. It queries all shards again once one
of those answers, or after 10 s. It does not give up, since the zero range would accept any time.

**Cost.** Each stalled partition can still delay another check by 1 s. On a link with a round trip over 1 s, a check takes a second and a round trip longer.

**Test.** `TestStalledPartitionDelaysNoOtherCheckOfTime`.
