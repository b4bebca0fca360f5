# One of many reads fails at half of its timeout

Case `many-reads-halve-timeout`, found by an independent model tester of the gateway's fixes. Open: no fix has been tried.

**Symptom.** With `timeout=10s` and 5 MB of results, a read in `POST /v1/reads` failed after 5 s, during a failover of 5.5 s.

**Cause.** Since the fix of `many-reads-exceed-timeout`, `sendReads` leaves half of the timeout to later batches, and never repeats
the reads that timed out.

**Test.** `TestUnansweredReadGetsWholeTimeout`, which is expected to fail.
