# The earlier of two backups became the newest generation

An independent model tester of the backup tools found `earlier-backup-wins`. A run was paused after it had read the source's map. A later run completed. The
first then added a generation without the writes in between, and with `--keep 1` deleted the other.

**Cause.** A run took its start time and the map before it claimed the catalog, so the fence did not cover them. An old map omits the streams of restarted nodes.

**Fix.** Both are taken after the claim, which makes the catalog's order the true one without any clock. A run also yields if a generation began after its own invocation, so
that `--keep 1` does not delete it. A generation from the future does not count, or one wrong clock would block all backups until that time.

**Cost.** One more LIST and GET for each run.

**Tests.** `TestBackupReadsTheMapAfterItsClaim`, `TestEarlierBackupYieldsToOneThatHasFinishedMeanwhile`, `TestGenerationFromTheFutureBlocksNoBackup`.
