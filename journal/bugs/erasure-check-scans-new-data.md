# An erased account is written again beyond the cache, and its deletion has left the history

Case `erasure-check-scans-new-data`, found by an independent model tester of the fixes to storage. It was a regression from `bfcf4f5`.

**Symptom.** The erasure was no longer confirmed, and each check downloaded the account.

**Cause.** Since the [check for lost deletions](lost-deletion-reported-erased.md), `RowSearch.FindRow` read all of the account's rows with their values, one step at a time.
Each check began its own search, whose result was lost if its caller had timed out.

**Fix.** The search reads no value block, takes 16 to 128 tables at once, and skips the checkpoints after the deletion. The tester's script passed with the first two changes, but a larger
account would have timed out again. So the checks of one erasure also share one search, and a shard retains the last eight that found nothing.

**Rejected.** Skipping a run if an older one reaches the deletion's index: an overflow run follows its main run, and has the same indexes.

**Cost.** Each new owner reads the account's keys once, if it is asked. A check can time out meanwhile, and a later one gets the result.

**Tests.** `TestErasureCheckDoesNotReadLaterValues` and `TestErasureChecksShareOneSearch`.
