# A poll with `since` waits for a shard that does not serve

Case `stalled-partition-blocks-time-checks`, found by an independent model tester of the fixes to the change stream. It is a regression from `bfcf4f5`.

**Symptom.** Other such polls and rollbacks through that node or client get `unavailable`.

**Cause, from reading.** Since the [bound on polls' memory](change-polls-exceed-memory.md), `readCommonRange` holds its slots until its deadline, and a check of all shards needs all slots of a FIFO semaphore.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestStalledPartitionDelaysNoOtherCheckOfTime` is expected to fail.
