# A lost bound hides a rolled-back manifest

**Open.** Recorded by the project when it designed [floors](absent-objects.md).

**Symptom.** All nodes die after a checkpoint and a trim of the whole stream. The bucket then loses the stream's bound, and puts the shard's
previous manifest back. The next epoch starts without a flushed write. With the bound in place, the shard gives `data_corrupt`.

**Cause.** The bound was the last object with the shard's floor, and a stream without objects looks like one that was never written.
The older manifest's tables all exist, so the newer table passes for the orphan of a failed checkpoint.

**Why it stays.** It takes two faults of the bucket, which P1 assumes away. No fix was attempted. The map could record each process's first trim,
which changes its format. Or each recovery could compare unreferenced tables with the end of the log, as it does for format version 1.
That costs a LIST before every failover, and misses a table that is lost too.

**Test.** `TestRolledBackManifestIsNoticedWithoutBound` in the simulator, expected to fail.
