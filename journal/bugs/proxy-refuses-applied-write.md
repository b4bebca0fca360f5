# The proxy refused a write that had applied

Case `proxy-refuses-applied-write`, found by an independent model tester of the Go client and HTTP.

**Symptom.** A node died with writes that were replicated but unanswered, and its failover took over 5 s. Through the packaged nginx they got 503,
and were stored.

The cause, the fix and the cost are those of [the write that applied later](proxy-refused-write-applies-later.md).

**Test.** `TestPackagedProxyReportsRefusedRepeatAsUnknownOutcome`.
