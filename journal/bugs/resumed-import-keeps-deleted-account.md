# A resumed backfill silently kept deleted accounts

Case `resumed-import-keeps-deleted-account`, found by an independent model tester of the clients.

**Symptom.** `import --keep-changes-since --state-file` got SIGKILL among puts, and later lines deleted all 500 accounts. The second run
exited with 0, and 41 to 101 accounts remained.

**Cause.** A put was recorded only after its reply, so one in flight counted as a user's. The fix of [resumed-import-skips-account](resumed-import-skips-account.md)
had marked only account deletions as open.

**Fix.** Each write of operations also deletes an absent key, `TIME-RANDOM` in the collection `$qshard.import`. Before a backfill keeps a change, it lists the account's
changed keys with that prefix, whose revisions are exactly its own writes. The marker commits with the write, so this needs neither the reply nor the state file,
which a power cut can truncate. Nodes need no change.

| Tried or rejected | Objection |
|---|---|
| A fingerprint of each open write in the state, compared with the change stream (the first fix) | If the write never arrived, an equal one is a user's. So it could only fail and name the account. It also [failed needlessly](resumed-import-fails-although-right.md) and [timed out](resumed-import-times-out.md) |
| Repeat the write with its request ID | That is answered for only 60 s |
| One marker key for all writes | A query gives only its last revision, and scans all of its versions |

**Cost.** One more operation of about 50 bytes in each write. Consumers saw it at first, which failed the case `old-client-empty-changes`; nodes now omit it (`TestChangeOmitsMarkerOfBackfill`). A `Backfill.Write` of 1,000 operations takes two writes.
A batch with a kept line takes one more query for each 1,000 writes that the backfill has made to the account.
In three alternating runs on a busy machine, 100,000 accounts of one record took 3.3 to 3.4 s, against 2.5 to 3.7 s before.

**Tests.** `TestResumedImportAppliesLinesBehindItsUnansweredWrites`, `TestBackfillOverwritesMoreThanAPageOfUnrecordedWrites`.
