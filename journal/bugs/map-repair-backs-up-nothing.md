# The backup of a rolled-back map skipped shards that had checkpointed

Found by an independent model tester of the [cold start's map check](map-rolled-back-to-copy.md).

**Symptom.** `backup` called every shard damaged whose manifest had an epoch that the map lacked, so the runbook's repair failed.

**Cause.** It compared the manifest's epoch only with the map, although it knew the map to be old.

**Fix.** It accepts a manifest up to the shard's highest epoch in the streams. The controller keeps the registrations, which name those streams, while such a shard has not started.

**Cost.** None. The run still exits with 1.

**Tests.** `TestBackupWarnsOfAMapThatLacksAFlushedEpoch`.
