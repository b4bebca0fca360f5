# A former owner checkpoints an erased account

Bug `former-owner-checkpoints-erased-bytes`, found by a developer who reviewed [late tables](late-table-outlives-erasure.md). The simulator showed it after a partition, and the storage tests also after a pause.
Real processes that resumed from a pause did not show it in nine runs.

**Symptom.** An owner was cut off across a failover and an erasure. When it reached the bucket again, it stored a new table with the erased value. No PUT had to be late.

**Cause.** It repeated its checkpoint for as long as that failed, and learned of its successor only from the manifest's swap, after the table's PUT.

**Fix.** A job first reloads the manifest if the shard's last job of that kind has failed, or the process has been paused for over 5 s since the last such check. An erasure changes the manifest's epoch, which ends the ownership.

**Cost.** One GET before such a job, which fails while that GET does. A job that is already running has [a check of its own](cut-off-owner-retries-erased-table.md).

**Test.** `TestFormerOwnerStoresNoTableOfErasedAccount`.
