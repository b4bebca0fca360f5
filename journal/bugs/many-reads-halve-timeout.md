# One of many reads fails at half of its timeout

Case `many-reads-halve-timeout`, found by an independent model tester of the gateway's fixes.

**Symptom.** With `timeout=10s` and 5 MB of results, a read in `POST /v1/reads` failed after 5 s, during a failover of 5.5 s.

**Cause.** Since the fix of `many-reads-exceed-timeout`, `sendReads` leaves half of the timeout to later batches, and never repeats
the reads that timed out.

**Fix.** A batch gets the whole timeout. One that times out halves it for the later ones, which still skip the shards that were silent.

**Cost.** If later batches meet further stalled shards, the timeouts add up to almost twice the request's, and since
[many-reads-halve-to-zero](many-reads-halve-to-zero.md) to more.

**Test.** `TestUnansweredReadGetsWholeTimeout`.
