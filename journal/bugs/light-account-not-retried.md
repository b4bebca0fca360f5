# A light account's refusal was not retried in another's flood

`light-account-not-retried` was known from [the flood of GETs](../decisions/flow-control.md#a-flood-of-gets).

**Symptom.** While some accounts flooded a node with reads from the bucket, another account's one refused read became 429 over HTTP. Without the flood, it was retried.

**Cause.** A fail-fast client limits the calls that wait for a retry on one node, whatever their account. The flood used up that limit.

**Fix.** About four calls of each account are retried in any case, while fewer than 32 accounts wait.

**Cost.** More HTTP requests can wait. `qshard-check run bucket-flood --nodes 6` ran twice for each version, alternating, on four shared cores. No read of another
account failed in either, so only the test shows the bug. Both missed the bound on the p99 of local calls: over HTTP 78 and 13 ms before, and 20 and 15 ms now.

**Test.** `TestLightAccountIsRetriedDuringBucketFlood`.
