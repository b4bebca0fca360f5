# A restore of the third version is killed just after it wrote the map

Case `old-restore-repeat-fails`, found by an independent model tester of the fixes to the backup tools. It is a regression from `bfcf4f5`.

**Symptom.** A repeat with this release fails, although the cluster is complete.

**Cause.** In `claimDestination` a marker without a digest always caused a takeover, whose founder differs from the map's.

**Fix.** Such a marker is resumed if its founder has written the map, and every shard in the destination ends at the same revision as in the generation. The run number alone
is not enough: that was [restore-resumes-other-backup](restore-resumes-other-backup.md). Once nodes have checkpointed there, the repeat is refused like any restore over a cluster.

**Cost.** That repeat reads the restored logs and manifests once.

**Test.** `TestRestoreCompletesOneOfAnEarlierReleaseThatWroteItsMap`, which also checks that another backup with the same run number is refused.
