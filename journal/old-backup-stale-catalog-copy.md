# An earlier release leaves the catalog's copy stale

One independent model tester suspected `old-backup-stale-catalog-copy` from reading, and one of the operator's tools reproduced it. `backup` of `423436e` does not update `backup-copy`. If it runs after
a later release, and the catalog is then damaged, `restore` silently took an old generation for the newest. Two backups failed on used run numbers, and the third dropped the newer generations.

**Fix.** `verify` reports a stale copy while the catalog is intact, and one run of this release repairs it. With a damaged catalog, the snapshots' keys show the runs that the copy lacks.
Their generations are rebuilt: a run used each shard's newest snapshot up to its number, and has expired if one is missing.

A first fix only warned that they were lost, since nothing else has their start times or says which runs had ended. Neither is needed to keep the data. A rebuilt generation gets the time of its
last write, so `--at` never gives a later state than was asked for. It marks all shards as skipped, which no run does, so it needs no new format, and every release restores it only with `--allow-skipped-shards`.

**Limits.** The original start times are gone. An interrupted run may be rebuilt too, and counts towards `--keep`. If no run that wrote the copy has ever ended, the copy has no generation and so no shard count.
Guessing it would misplace every account, so `backup` then still only warns.

**Tests.** `TestStaleCatalogCopyIsNotTakenForCurrent`, `TestGenerationsOfAnEarlierReleaseSurviveTheLossOfTheCatalog`, `TestRebuildOmitsExpiredGenerationsAndKeepsSharedSnapshots`.
`TestGenerationsAreRebuiltFromACopyWithoutAny` is expected to fail.
