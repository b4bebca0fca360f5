# A resumed backfill timed out

Case `resumed-import-times-out`, from a lead of an independent model tester of the fixes to the import.

**Symptom.** A user had edited 128 records of one batch over 3.5 minutes, and GETs took 0.5 s. After a kill, the next run failed after 20.9 s, and the one after it took 29.5 s.

**Cause.** For an account with an unanswered write, the backfill read the change stream once for each kept write, all under one `--timeout`.

**Fix.** The [markers](resumed-import-keeps-deleted-account.md) need no change stream. The same runs take 0.9 and 1.2 s.

**Test.** `TestResumedImportKeepsEditWithoutChangeStream`.
