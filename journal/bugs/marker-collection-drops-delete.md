# The change stream took a user's delete for a backfill's marker

Case `marker-collection-drops-delete`, found by an independent model tester of the clients. [Hiding the markers](resumed-import-keeps-deleted-account.md) caused it.

**Symptom.** A batch deleted a record of the collection `$qshard.import` and put another. The change had only the put.

**Cause.** `EncodeAsChange` dropped the first delete in that collection from any write.

**Fix.** It drops only keys of a marker's form, and a put of such a key there is refused.

**Failed attempt.** Commit 56b584bf also required a backfill's condition, and the last position. A tester of that fix saw every marker after a checkpoint (case
`checkpointed-changes-show-markers`), because tables keep neither. Another found that a time before 2001 had too few digits for the form (`early-backfill-shows-markers`), so it is padded.

**Cost.** Those keys are reserved.

**Tests.** `TestChangeOmitsMarkerOfBackfill`, whose marker now has a real one's key, `TestMarkerOfEarlyTimeIsOmittedFromChanges` and `TestOnlyPutOfMarkerNameIsRefused`.
