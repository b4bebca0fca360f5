# A rolled-back catalog hides a backup's newer generations

Found by an independent model tester of the operator's tools.

**Symptom.** After four backups, the bucket put the first version of the object `backup` back. `verify` passed, and `restore` succeeded with one of four records. The next backups failed
as superseded, and the one that then succeeded dropped the three newer generations.

**Cause.** `backup-copy` was read only if the catalog was missing or failed its checksum.

**Fix.** The copy is read first. A run claims the catalog before it writes the copy, so a copy with a later run proves a rollback, which is then handled like damage. A run ends by storing the copy again
with its nonce inverted, which proves the run's last swap too.

**Cost.** One more GET for each read of the catalog, and a GET and a PUT for each run.

**Failed attempt.** The first version took a finished run from the copy without that proof. An interrupted run then added its generation, and its repeat expired an older one.
`TestGenerationsAreIncrementalAndSurviveInterruptions` found that.

**Limit.** A rollback of both objects, or past runs of a release that writes no copy, goes unnoticed.

**Test.** `TestRolledBackCatalogHidesNoGeneration`, with every version of the catalog.
