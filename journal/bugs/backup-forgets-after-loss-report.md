# A recovery hid the source's loss from the backup

Case `backup-forgets-after-loss-report`, found by an independent model tester of the fixes to the backup tools.

**Symptom.** After a good backup the source lost its streams, and its nodes started and recorded loss reports. `backup --keep 1` exited with 0, and deleted the only copy of 40 flushed writes.

**Cause.** [The check of a log's end](backup-goes-backward.md) compares epochs first, so any recovery passed it.

**Fix.** A shard keeps its last copy, and the run fails, while a loss report that is not acknowledged names a revision before that copy's end. A power cut alone does not cause that, since a backup has only flushed
entries. The acknowledgement is the operator's decision to go on without those writes.

**Test.** `TestShardThatRecoveredWithoutCopiedWritesKeepsItsLastCopy`.
