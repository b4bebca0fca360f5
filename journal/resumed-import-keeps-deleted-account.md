# A resumed backfill silently kept deleted accounts

Case `resumed-import-keeps-deleted-account`, found by an independent model tester of the clients. **It is no longer silent, but the lines are still skipped.**

**Symptom.** `import --keep-changes-since --state-file` got SIGKILL among puts, and later lines deleted all 500 accounts. The second run
exited with 0, and 41 to 101 accounts remained.

**Cause.** A put was recorded only after its reply, so one in flight counted as a user's. The fix of [resumed-import-skips-account](resumed-import-skips-account.md)
had marked only account deletions as open.

**Fix.** Every write is marked as open before it is sent, with a fingerprint of its operations. For an account with an open mark, the backfill reads each
write that it keeps from the change stream. If one has that fingerprint, and a skipped line would have changed it, the import fails at its end and names the account.
Merely repeated lines and other edits of users cause no error. This also covers several lines for one record, which the documents had excepted.

**Why the lines are not applied.** The history keeps no request ID. If the backfill's write never arrived and a user made an equal one, applying them would destroy the user's.
A marker operation in each write would tell them apart, but every consumer of the change stream would see it.

**Cost.** 48 instead of 16 bytes of state for each write, in three system calls. After a kill, one read of the change stream for each kept write of an account that was in flight.

**Test.** `TestResumedImportReportsLinesBehindItsUnansweredPut`.
