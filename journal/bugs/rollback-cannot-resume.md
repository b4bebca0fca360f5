# A large interrupted rollback could not be resumed

Case `rollback-cannot-resume`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** After 30,000 of 36,000 records, every further run timed out without a write.

**Cause.** The owner must compare the restored records again, and a page could end only at a difference, since its last row is the cursor.

**Fix.** A page may end with a row that is only a cursor, after 8 rounds of GETs or 16 batches of up to 1,024 keys. Clients ask for that
with `keys_only`, because older owners refuse a longer query, and older clients an empty page.

The first attempt ended a page only after lookups in older runs, or after 8,192 keys. The case passed once, in its second further run, and
then failed. The scan's own GETs did not count, and it loaded all values; see [past-read-never-ends](past-read-never-ends.md). With both
changed, the first further run finished in 34 s.

**Cost.** It needs a client and an owner of this release. An HTTP request still has one timeout for the whole rollback.

**Tests.** `TestDifferenceReportsProgressThroughRestoredKeys`, `TestResumedRollbackComparesForLongerThanStepTimeout`, and `changes.test.ts`.
