# A restored cluster took a lost shard for an empty one

Case `restored-shard-loss-is-silent`, found by an independent model tester of the operator's tools.

**Symptom.** Between a restore and the first start, the bucket lost the manifest and tables of a shard. `verify` and `backup` exited with 0, and its records gave 404.

**Cause.** The only evidence of a restored manifest was its checkpoint's epoch in the map, and epoch 1 also stands for no manifest.

**Fix.** The last segment of the restored stream has each checkpoint as a floor. A restore that resumes one of an earlier release keeps a last segment that is already stored.

**Cost.** About 14 bytes for each shard, in an existing field.

**Tests.** `TestLostShardOfRestoredClusterIsNotTakenForEmpty`, `TestRestoreResumesOneOfAnEarlierReleaseThatFinishedItsStream`.
