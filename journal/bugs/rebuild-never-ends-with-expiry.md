# `rebuild` never ended while an account's records kept expiring

Found by an independent model tester, with 33 expiries a second in one changed account. The same tester saw one of two overlapping runs report "another writer".

**Cause.** Each write had the account's revision as its condition, and every expiry changes that. The check before the retry exported the whole account, so the revision was stale again.
That check also read a later state than that of the markers, and so took the other run's write for a foreign one.

**Fix.** Neither the check nor the retry depends on expiries.

- `Query.SelectsEdits` lists an account's changes after a log index, without expiries. One such query replaces the difference and the export.
- `IfUnchangedAfter` with `IfAccountExists` fails for any write of the account but an expiry. A run uses it after the condition on the revision has failed.
- After it has found an edit, a run loads the markers again, and starts the account anew if they have changed.

| Option | Why not |
|---|---|
| Read the revision after a faster check | A due record fails the condition too, so a higher rate still starves it |
| A condition on the written keys alone | Another writer's put of another key would then precede a marker, and pass for the run's own |

**Cost.** No format changes: both use existing fields, in ways that no earlier client does, and a destination always has cluster version 6. A write in such an account takes four more requests.
For the condition, the owner passes over the entries since the check, at most 65,536 for each memtable.

**Tests.** `TestOnlyEditsFailWritesWhileRecordsKeepExpiring` and `TestWriteOfOverlappingRunIsNotAnotherWriters`.
