# An erased account is written again beyond the cache, and its deletion has left the history

Case `erasure-check-scans-new-data`, found by an independent model tester of the fixes to storage. It is a regression from `bfcf4f5`.

**Symptom.** The erasure was no longer confirmed, and each check downloaded the account.

**Cause.** Since the [check for lost deletions](lost-deletion-reported-erased.md), `RowSearch.FindRow` read all of the account's rows with their values, one step at a time.

**Partial fix.** It reads no value block, and searches 16 to 128 tables at once. The case passed its one run.

**What remains.** Each check still reads the metadata and the account's keys in each of its tables, and outlives its caller. Remembering a confirmation was not tried.

**Test.** `TestErasureCheckDoesNotReadLaterValues` counts GETs, which still grow with the tables, from 6 to between 16 and 20. It is expected to fail.
