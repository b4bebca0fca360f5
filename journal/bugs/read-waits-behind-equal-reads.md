# A read waited for two equal reads of the bucket

Case `read-waits-behind-equal-reads`, found by an independent model tester of the faults that this journal had recorded.

**Symptom.** Two reads of a record waited for hung GETs. The record was overwritten, and a third read timed out although the owner had it in memory.

**Cause.** [Shared reads](../decisions/shared-reads.md) allowed two requests at once. A later read may not use their replies, but waited for one to end.

**Fix.** In both clients, reads that have waited 250 ms with no request that could answer them get an additional one. When it ends, the
number of requests falls back to two.

**Cost.** A popular read whose replies take longer than that makes up to four more requests a second. The third read is still delayed by 250 ms.

**Tests.** `TestReadPassesEqualReadsThatTheNodeHolds`, and "a read does not wait for two equal ones that the node holds" in `sharing.test.ts`.
