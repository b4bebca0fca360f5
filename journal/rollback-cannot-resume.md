# A large interrupted rollback could not be resumed

Case `rollback-cannot-resume`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** After 30,000 of 36,000 records, every further run timed out without a write.

**Cause.** The owner must compare the restored records again, and a page could end only at a difference, since its last row is the cursor.

**Fix.** A page may end with a row that is only a cursor: after 128 keys if it needed the bucket, and otherwise after 8,192. Clients ask for
that with `keys_only`, because older owners refuse a longer query, and older clients an empty page.

**Cost.** The comparison takes about as long as the first run's reads did. It needs a client and an owner of this release. An HTTP request
still has one timeout for the whole rollback.

**Tests.** `TestDifferenceReportsProgressThroughRestoredKeys`, `TestResumedRollbackComparesForLongerThanStepTimeout`, and `changes.test.ts`.
