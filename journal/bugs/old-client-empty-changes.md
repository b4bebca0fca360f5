# A consumer of the second release got empty changes

Case `old-client-empty-changes`, found by an independent model tester of backups and upgrades.

**Symptom.** After `finalize-upgrade`, a consumer of `423436e` got each write of a rollback or a backfill with no account and no operation,
and moved past it.

**Cause.** Owners sent writes from memory as they were logged. The old client cannot decode the flag for `IfUnchangedAfter`, and ignores
that failure.

**Fix.** Replies omit that condition, for every client, since a change has no conditions anyway. The log keeps it.

**Cost.** One more copy of such a write for each consumer.

**Tests.** `TestChangeLacksFlagThatOlderConsumersCannotDecode`.
