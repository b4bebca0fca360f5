# A cut-off owner retries a table of an erased account

Case `cut-off-owner-retries-erased-table`, found by an independent model tester of the storage fixes.

**Symptom.** After a partition that outlasted a failover and an erasure, the erased values were back in the bucket for up to 10 s, in 4 of 5 runs.

**Cause.** The [earlier fix](former-owner-checkpoints-erased-bytes.md) checks the ownership only before a job. A checkpoint that starts in a partition keeps retrying its PUT behind the
circuit breaker, which sends it when the partition ends.

**Fix.** Once an upload or the node's latest one has failed, each PUT of a table follows a GET of the manifest. A later epoch fails the job. The GET is then what waits for the breaker.

**Cost.** One GET of the manifest for each such PUT, which fails while that GET does.

**Limit.** The check and the PUT are not atomic. A PUT that is already in flight or waits for the breaker, with no failed upload before it, can still be a [late table](late-table-outlives-erasure.md).

**Test.** `TestRunningCheckpointRetriesNoTableOfErasedAccount`.
