# An earlier release leaves the catalog's copy stale

One independent model tester suspected `old-backup-stale-catalog-copy` from reading, and one of the operator's tools reproduced it. `backup` of `423436e` does not update `backup-copy`. If it runs after
a later release, and the catalog is then damaged, `restore` silently took an old generation for the newest. Two backups failed on used run numbers, and the third dropped the newer generations.

**Fix.** `verify` reports a stale copy while the catalog is intact, and one run of this release repairs it. With a damaged catalog, the snapshots' keys show the runs that the copy lacks.
`restore` then needs `--at`, and `backup` skips their numbers and warns.

**Still open.** The generations that only the damaged catalog listed are lost. Nothing else has their start times, or says which runs had ended. Keeping the earlier release away with a
new format would also have kept it from restoring, which a downgrade needs.

**Tests.** `TestStaleCatalogCopyIsNotTakenForCurrent`. `TestGenerationsOfAnEarlierReleaseSurviveTheLossOfTheCatalog` is expected to fail.
