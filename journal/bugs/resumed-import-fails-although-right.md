# A resumed backfill failed although every record was right

Case `resumed-import-fails-although-right`, found by an independent model tester of the fix of [resumed-import-keeps-deleted-account](resumed-import-keeps-deleted-account.md).

**Symptom.** The input created each record and later edited it. After SIGKILL among the edits, every run from line 1 exited with 1 and named 67 to 113 accounts.
All 150,000 records were right.

**Cause.** The earlier line differed from the unanswered edit, which made the whole account doubtful. The later line, which equalled it, did not undo that.

**Fix.** `BackfillResult.DoubtfulRecords` names the records, and the importer lets the last line for each decide. An account deletion is a line for all records.

**Rejected.** Letting the account's last batch decide would hide a wrong record behind a line for another.

**Cost.** Memory for the names of the records that were in flight.

**Superseded** by the [markers](resumed-import-keeps-deleted-account.md), with which no record is in doubt.

**Test.** `TestResumedImportAppliesLinesBehindItsUnansweredWrites`.
