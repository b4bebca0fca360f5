# An erased account is written again beyond the cache, and its deletion has left the history

Case `erasure-check-scans-new-data`, found by an independent model tester of the fixes to storage. It is a regression from `bfcf4f5`.

**Symptom.** The erasure is no longer confirmed, and each check downloads the account.

**Cause, from reading.** Since the [check for lost deletions](lost-deletion-reported-erased.md), `RowSearch.FindRow` reads all of the account's rows with their values, and outlives its caller.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestErasureCheckDoesNotReadLaterValues` is expected to fail.
