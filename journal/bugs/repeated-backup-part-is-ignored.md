# The repeat of a backup's part succeeded, but did not count

Case `repeated-backup-part-is-ignored`, found by an independent model tester of the operator's tools.

**Symptom.** A part skipped a damaged shard. After the repair its repeat exited with 0, but the generation still lacked the shard.

**Cause.** A part's first record counted, and the repeat reported its own result.

**Fix.** A repeat adds the repaired shards to the stored record, and reports that record. If the run has ended meanwhile without one of them, it fails.

Replacing the whole record was rejected. The last worker may have read the first one, and the garbage of one record can be what the generation of the other needs. The amended record keeps the first one's garbage.

**Cost.** The repaired shard's garbage stays until the next run.

**Test.** `TestRepeatedPartAddsRepairedShardOrFails`, in which the other parts end the run at each request of the repeat.
