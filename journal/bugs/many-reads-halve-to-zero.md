# Reads that waited for the bucket made reads from memory fail

Case `many-reads-halve-to-zero`, found by an independent model tester of the fix of [many-reads-halve-timeout](many-reads-halve-timeout.md).

**Symptom.** GETs failed, and one `POST /v1/reads` alternated 300 gets of 300 kB from memory with 300 that needed the bucket. About half of the former
got `unavailable`.

**Cause.** Their shard answered some reads, so it never counted as silent. Every batch timed out and halved the timeout, to under 5 ms after ten.

**Fix.** Halving stops at 500 ms. In two runs no get from memory failed. Probing all remaining reads at once was not chosen: it can fetch gigabytes
to drop them, and can itself time out.

**Cost.** Each further batch with an unanswered read adds 500 ms, so the case takes 19 s with a timeout of 5 s. After four such batches, a read
that needs over 500 ms still fails.

**Test.** `TestBatchesThatTimeOutLeaveTimeForReadsFromMemory`.
