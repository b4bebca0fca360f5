# Reads that waited for the bucket made their shard count as silent

Found by a model that read the fix of [many-reads-exceed-timeout](many-reads-exceed-timeout.md), and shown by a test of the gateway.
An independent model tester of the clients showed it on real processes, as [dropped-result-marks-shard-silent](dropped-result-marks-shard-silent.md).

**Symptom.** If all reads of a shard in one batch of `POST /v1/reads` waited for the bucket, its reads from memory in later batches got `unavailable` unsent.

**Cause.** A shard that had answered nothing counted as silent, whatever it had been asked.

**Fix.** Before the next batch, the gateway asks each such shard for an account's revision, which needs only cached metadata. Only one that fails this too is skipped.

**Cost.** Up to 500 ms more for each batch that meets a new silent shard, unless it is the last.

**Limit.** If the owner lacks that account's metadata too, as soon after a start with an empty disk, the shard is still skipped.

**Test.** `TestColdReadDoesNotFailLaterWarmReadOfItsShard`.
