# An earlier release leaves the catalog's copy stale

One independent model tester suspected `old-backup-stale-catalog-copy` from reading, and one of the operator's tools reproduced it. `backup` of `423436e` does not update `backup-copy`. If it runs after
a later release, and the catalog is then damaged, `restore` silently took an old generation for the newest. Two backups failed on used run numbers, and the third dropped the newer generations.

**Fix.** `verify` reports a stale copy while the catalog is intact, and one run of this release repairs it. With a damaged catalog, the snapshots' keys show the runs that the copy lacks.
Their generations are rebuilt: a run used each shard's newest snapshot up to its number, and has expired if one is missing.

A first fix only warned that they were lost, since nothing else has their start times or says which runs had ended. Neither is needed to keep the data. A rebuilt generation gets the time of its
last write, so `--at` never gives a later state than was asked for. It marks all shards as skipped, which no run does, so it needs no new format, and every release restores it only with `--allow-skipped-shards`.

**Limits.** The original start times are gone. An interrupted run may be rebuilt too, and counts towards `--keep`. If no run that wrote the copy has ever ended, the copy has no generation and so no shard count.
`backup` first warned, and then deleted those generations. It now takes the count from the cluster's map, and rebuilds each run that has a snapshot of every shard.

A rebuilt time can lie 1 ms after the previous start, and a run that began in between took it for a later run and failed. `TestRebuiltGenerationSupersedesNoRun` covers that.

**Without a cluster.** `restore` failed until such a `backup`. No object stores the count, and the snapshots of an interrupted run can look like a whole smaller cluster. But each account is in the shard of its hash modulo
the count. `restore` and `verify` now read accounts until one count is left, and rebuild only if every shard of it has a snapshot.

We first expected that always to decide. It cannot exclude a divisor: the first half of the shards is a valid cluster of half the size. The sign is then that the larger count fits too, which happens by chance with probability 1/2
for each account. So 32 such accounts mean an unfinished run. With fewer, `restore` takes the count of the snapshots, which misplaces none of them, and warns.

**Tests.** `TestStaleCatalogCopyIsNotTakenForCurrent`, `TestGenerationsOfAnEarlierReleaseSurviveTheLossOfTheCatalog`, `TestRebuildOmitsExpiredGenerationsAndKeepsSharedSnapshots`.
`TestGenerationsAreRebuiltFromACopyWithoutAny` checks the rebuilds by `restore` and `backup`. See also `TestInterruptedRunIsNotRestoredAsASmallerCluster`, `TestAccountsInLogProveShardCount` and
`TestRestoreWarnsOfAnUnprovenShardCount`.
