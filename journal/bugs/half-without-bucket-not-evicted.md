# half-without-bucket-not-evicted

**Found by** an independent model tester, with real processes.

**Symptom.** The three nodes of one of two feeds lost their path to the bucket. They stayed up, and their shards refused writes.

It is the third variant of [bucket-fault-without-eviction](bucket-fault-without-eviction.md), which has the cause, the fix and its cost.
With the fix, all accounts were writable 10 s after the fault, in one run.

**Test.** `TestScenarioHalfOfNodesWithoutBucketAreEvicted` in `internal/testing/sim`.
