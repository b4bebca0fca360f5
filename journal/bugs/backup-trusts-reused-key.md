# A backup takes two histories under one key for the same

Case `backup-trusts-reused-key`, suspected by a developer from reading and confirmed by unit tests only. It needs a source that has [reused epochs](bucket-copy-with-wrong-clocks.md).

**Symptom.** A run succeeded with the log object that an interrupted run had copied from the discarded history. Or it "repaired" an intact table of an older generation with the new history's.

**Cause.** The source was compared only with the last generation's snapshot.

**Fix.** Each log object that an interrupted run has left is compared with the source's entries. Before a repair, the tables are compared with those of all kept generations. A difference fails the run.

**Cost.** One more GET for each such log object, and one for each kept generation of a damaged shard.

**Tests.** `TestBackupComparesTheLogOfAnInterruptedRun`, `TestBackupReplacesNoIntactTableOfAnOlderGeneration`.
