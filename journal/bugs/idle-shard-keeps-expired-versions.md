# An idle shard kept expired versions

A suspicion from reading the code, reproduced in the storage engine's tests.

**Symptom.** A shard's last checkpoint had 1,000 overwrites of one record. Two hours after their history expired, the tables still had 1 MB for 2 kB of records. Only further writes could have removed them.

**Cause.** `EstimateGarbage` sampled the newest run only if it was the only one, assuming that its versions are too young to have expired. On an idle shard they are not.

**Fix.** On a quiet shard it also samples the newest run once all of that has left the history.

**Cost.** Such an estimate reads that run's metadata too, or its rows if the shard is small. As before, a quiet shard may keep 12% of garbage.

**Test.** `TestIdleShardDropsExpiredVersionsOfNewestRun`.
