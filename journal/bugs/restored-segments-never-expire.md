# The segments of a restore never expired

Case `restored-segments-never-expire`, a suspicion from reading the code, reproduced with separate processes.

**Symptom.** One shard of a restored cluster had a damaged manifest. All 18 accounts that were then deleted from the other shards were still in the bucket after `--erasure-delay`. Without the damage, none was.

**Cause.** A stream is deleted only as a prefix, and expiry by age relocates the fragments of a shard that holds it up. `restore` stored its segments without a flush time, and those never expire.

**Fix.** They have the start time of the backup. Every run of one restore agrees on it, so each still stores the same bytes. The restored cluster now behaves like one that was stopped at that time.

**Rejected.** With a constant early time, the controller would relocate the whole log of a recent backup, whose checkpoints are not due yet.

**Cost.** Five bytes for each segment, and a relocated log for each shard whose checkpoint is late. The segments of an earlier release's restore still stay until every shard before them has a checkpoint.

**Tests.** `TestShardWithoutCheckpointDelaysNoErasureInPlannedStream` and `TestRestoredLogExpiresByAgeOfBackup`.
