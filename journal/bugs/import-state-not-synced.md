# A power cut made a backfill skip lines

Case `import-state-not-synced`, found by an independent model tester of the clients.

**Symptom.** The importing machine lost power, and with it the state file's content. The next run exited with 0, and 300 of 300 edited or deleted posts kept their first value.

**Cause.** The state was never synced, and a write that it lacked counted as a user's.

**Fix.** The [markers](resumed-import-keeps-deleted-account.md) identify puts and deletes without the state. An account deletion's mark is synced before the deletion is sent.
The file's directory is synced at the start, because a new file could otherwise vanish with its synced content.

**Cost.** One `fsync` for each account deletion, and one at the start.

**Tests.** `TestResumedImportAppliesLinesBehindItsUnansweredWrites`, `TestMarkOfAccountDeletionIsSyncedBeforeItIsSent` and `TestStateFileNeedsSyncOfItsTargetDirectory`.
