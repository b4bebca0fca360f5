# Before `finalize-upgrade`, a backup omits a write that only a running witness holds

Case `unfinalized-backup-omits-witness-write`, from a lead of an independent model tester. **Open**, but no longer silent.

**Symptom.** That of the [bug at cluster version 4](backup-omits-running-witness-write.md). The backup called itself complete and exited with 0.
If the other follower ran, its restore had no loss report either.

**Cause.** A running witness stores overdue entries only from cluster version 4, and the backup assumed that at every version.

**Partial fix.** At an earlier version, a running witness counts as an answer only if it has stored one. If that leaves a shard uncovered, the run adds its generation and exits with 1,
and the restore has a loss report.

**Why it is open.** `backup` reads only the bucket. The witness may run an earlier release, which cannot be made to store the write. One of this release could, but before version 4
owners announce no durable points, so it would also store entries of accounts that have been erased since.

**Cost.** At those versions, a backup exits with 1 between the failure of an owner and a follower and their shard's recovery, even if no write is missing.

**Tests.** `TestBackupBeforeFinalizationFailsIfOnlyRunningWitnessMayHoldWrite`. `TestRunningWitnessStoresOverdueEntriesBeforeFinalization` is expected to fail.

It ended with the [cluster versions below 4](../decisions/rolling-upgrade.md#dropping-versions-2-and-3), which no node runs any more.
