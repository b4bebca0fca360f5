# A held rejection delayed its shard

Case `rejection-blocks-shard`, found by an independent model tester of the fixes to the core.

**Symptom.** After a planned move with 2 s PUTs, one failed condition made another account's write take 2.1 s, against 2 ms in `bfcf4f5`.

**Cause.** A new owner [holds a rejection](rejected-write-returns-after-loss.md) until its first flush. It held it at the head of the shard's queue of replies. That cost was known, and wrongly judged small.

**Fix.** Committed rejections wait in a queue of their own.

**Test.** `TestScenarioRejectedWriteDoesNotReturnAfterLoss` requires that a read passes the held rejection.
