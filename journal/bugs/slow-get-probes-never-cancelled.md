# Probes of a slow GET were never cancelled

Case `slow-get-probes-never-cancelled`, found by an independent model tester of the fixes.

**Symptom.** On a full link to the bucket, each [probe](slow-connection-never-hedged.md) of a recovery's GET ran until the call ended, and shared the link with the first attempt.

**Cause.** `cancelDuplicates` spared a probe that was behind while it still had time, but removed it from its list all the same. So nothing cancelled it later.

**Fix.** An attempt leaves the list only when it is cancelled. There is no cost.

**Test.** `TestProbeThatStaysBehindIsCancelled`.
