# bucket-copy-epochs-go-back

**Found by** an independent model tester of the backup tools.

**Symptom.** A stopped cluster was copied, ran through rolling restarts and one more cold start, and was then started on the copy.
With right clocks, new revisions were below ones already issued, and a cursor of the discarded history silently skipped writes.

**Cause.** A [cold start](../decisions/cold-start-epochs.md) added two epochs for each elapsed second to the map's highest epoch. The epochs that
moves had used thus counted on top of the time, for good. The copy skipped only the time.

**Fix.** The epoch of a cold start is the clock's, twice the seconds since 2026, as for maps of version 2 and for `restore`. A cluster that
was ahead of the clock at its last cold start or its restore keeps exactly that lead. No format changes.

Counting from the last skip alone was considered and dropped: a map that was just finalized has no skip, and copies of
histories that the earlier release has run would still have been overtaken.

**Cost.** The first cold start of a young cluster jumps to an epoch of tens of millions. The clock reaches the last epoch in 2094.

**What remains.** Only time tells two starts on one copy apart. So this needs right clocks, and that a shard has used on average fewer than
two epochs a second since the discarded cold start.

**Test.** `TestColdStartOnEarlierCopyExceedsDiscardedEpochs` in `internal/control/controller`.
