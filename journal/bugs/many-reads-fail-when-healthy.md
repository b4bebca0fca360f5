# Many reads of a healthy shard time out

Case `many-reads-fail-when-healthy`, found by an independent model tester of the gateway's fixes.

**Symptom.** On idle nodes of 256 MiB, about 250 of 1,000 lists of 200 kB in one `POST /v1/reads` got `unavailable`.

**Cause.** Since the fix of `many-reads-exceed-timeout`, `takeResult` deducts successful batches from the one timeout too.

**Fix.** A batch that ends in time deducts nothing. With `timeout=1s` on real processes, 748 of 1,000 lists failed before, and none after.

**Cost.** A request that makes progress can take longer than its timeout in all.

**Test.** `TestReadsThatProgressDoNotTimeOut`.
