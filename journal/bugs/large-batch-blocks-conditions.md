# Batches of 1,000 cold conditions on a 96 MiB node

Case `large-batch-blocks-conditions`, found by an independent model tester of the fixes to storage. It is a regression from `bfcf4f5`.

**Symptom.** Other accounts' conditional writes got `unavailable`.

**Cause.** `Host.prefetch` had one limit for all accounts. Such a batch is [no longer refused](conditional-batch-refused-forever.md), and holds it for seconds.

**Fix.** Beyond that limit, `chargeLookup` has a reserve for each account that holds no more than is left of it. In one run the light account had 15 successes,
against 2 before and 60 without the batches.

**Cost.** Waiting writes can hold an eighth of `Limits.RequestBytes` more.

**Test.** `TestLargeConditionalWriteLeavesCapacityForOtherAccounts`.
