# A resumed backfill skips an account

Case `resumed-import-skips-account`, found by an independent model tester of the clients.

**Symptom.** `import --keep-changes-since --state-file` got SIGKILL while it deleted accounts that later lines write again. The
second run skipped all of those lines, 2,700 of 300,000, and exited with 0. With SIGINT none was missing.

**Cause.** A backfill recorded a write only after its reply. `hasForeignDeletion` then took the unrecorded deletion for a user's, which covers every line of the account.

**Fix.** The state gets a mark before each account deletion, and another once its outcome is there. Lines that are skipped for a deletion
of an account with an open mark fail the import at its end, which names the account. A later line that deletes the account makes them irrelevant.

**Why the lines are not written.** The open deletion cannot be told from a user's. The history keeps neither its request ID nor its
condition, and a repeat with the same ID is answered for only 60 s. To take the first deletion after the mark for the backfill's own would
nearly always be right, but would otherwise refill an account that its user has deleted.

**Built and not kept.** Owners gave a backfill's deletion an odd microsecond as its commit time, and any other an even one. A model test of killed imports then passed 3 of 3 runs.
But that gives every stored commit time a hidden meaning, takes a concurrent backfill's deletion for this one's, and makes an import depend on status. The present failure is rare, and names its remedy.

**Cost.** 32 more bytes of state for each account deletion, and an `fsync`, so that a power cut cannot lose the mark.

**Test.** `TestResumedImportReportsLinesBehindItsUnansweredAccountDeletion`. Its demand for the lines is expected to fail.

**Fixed** from cluster version 5 on, where [the deletion has a marker](../decisions/resumed-jobs.md). The tests are now `TestResumedImportAppliesLinesBehindItsUnansweredAccountDeletion` and, for version 4, `TestLongBackfillResumesAcrossUpgrade`.
