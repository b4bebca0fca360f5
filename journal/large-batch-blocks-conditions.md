# Batches of 1,000 cold conditions on a 96 MiB node

Case `large-batch-blocks-conditions`, found by an independent model tester of the fixes to storage. It is a regression from `bfcf4f5`.

**Symptom.** Other accounts' conditional writes get `unavailable`.

**Cause, from reading.** `Host.prefetch` has one limit for all accounts. Such a batch is [no longer refused](conditional-batch-refused-forever.md), and holds it for seconds.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestLargeConditionalWriteLeavesRoomForOtherAccounts` is expected to fail.
