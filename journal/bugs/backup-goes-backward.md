# A backup followed its source's loss

An independent model tester of the operator's tools found `backup-goes-backward`. After a good backup, the source lost its streams, or their last segments. `verify`
passed. The next backup exited with 0, and with `--keep 1` deleted the only copy of 40 writes.

**Cause.** A stream does not show that its end is missing, and neither command used the other evidence: the previous snapshot, and the map's durable epoch.

**Fix.** A shard counts as damaged, and so keeps its last copy, if its log ends before either. Positions are compared by epoch first, because a failover may discard flushed entries
that were never acknowledged. If all objects are intact, `verify` assembles each shard's log as a backup does, which also finds a lost stream in its middle.

Once the source has recovered without the lost entries, its log continues in a higher epoch, which [this check missed](backup-forgets-after-loss-report.md).

**Cost.** `verify` downloads the logs a second time, with the memory of a backup.

**Tests.** `TestShardWhoseLogEndsEarlierKeepsItsLastCopy`, `TestVerifyNamesAShardWhoseFlushedLogIsMissing`.
