# A backup silently omitted a write that only a running witness held

Case `backup-omits-running-witness-write`, found by an independent model tester of the operator's tools.

**Symptom.** A write committed on the owner, a follower and a witness. The first two were killed, and the other follower stopped. The restore
of a backup from 30 s later had the old value, and no loss report.

**Cause.** A backup took whatever a running process holds in memory for too recent. A witness never flushes, so its entries can have any age.

**First attempt.** A running witness counts only while a replica of its configuration runs. That gave the restore a loss report, but not the write.

**Fix.** From cluster version 4, a running witness stores its answer for a shard once it has held entries for as long as a follower waits to flush, and the map
shows their owner as down or dead. The restore now has the write. It keeps the loss report if no new epoch has begun.

- The answer has the epoch that the witness has adopted, so it does not cover an epoch in which the witness may still acknowledge.
- Entries that the owner has announced as durable are not stored, since they may have been erased. After a pause, the witness first reads the map.
- It rewrites or deletes the object when a shard recovers or its owner returns. The check of an erasure reads that object.
- If the witness fails too, the controller keeps the answer for as long as the witness would have.

**Limit.** Nothing is stored while no controller records the owner's failure.

**Cost.** In a failover that takes over 3 s, a witness with such entries flushes its logs, and takes a PUT or DELETE for each change of those shards.

**Tests.** `TestRunningWitnessStoresOverdueEntriesOfFailedOwner`, `TestRunningWitnessStoresNoDurableEntry`, `TestRestoreHasWhatARecoveryFindsOrALossReport`.
