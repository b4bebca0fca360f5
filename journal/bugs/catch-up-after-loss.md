# A catch-up failed on an idle shard after a loss

Case `catch-up-after-loss`, which an independent model tester found by reading the code.

**Symptom.** `CatchUpChanges` ended with `unavailable` although it had every change. A scripted node showed that; it was not run on real
processes.

**Cause.** Its end is a log index. A loss can shorten the log below it, and an idle shard then never gets there.

**Fix.** After a loss report, a catch-up that makes no progress lowers its end to the present of each shard that is below it. Every
surviving write precedes that.

**Cost.** One more request for each page without progress, after a loss report.

**Tests.** `TestCatchUpEndsOnIdleShardThatLostItsLastWrites`.
