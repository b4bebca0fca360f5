# Old runs are sealed

**Problem.** The [policy](compaction-policy.md) merges runs of any size, so write amplification grows with the logarithm of a shard's age. Each merge of an old run also replaces tables that the owner's and the
successor's caches then load again. The plan was to stop merging old runs.

**Model.** One shard of the design load: a checkpoint of 5.9 to 11.7 MB every 10 minutes, 10,000 equally active accounts, tables of 64 MiB. 200 TB is 49 GB a shard. Each cell has the write amplification, the runs, and
the MB of runs that the erasure of one account rewrites, as means over a week. All but about one of the runs hold a given account. So that count is also the GETs of a cold export, or of a cold page with random keys,
in one round. A cold record takes one GET with any policy, as long as the filters are local.

| Sealed from | A month | 200 TB | A year | Three years | Rewrites of runs over 8 GB, for each byte of three years |
|---|---|---|---|---|---|
| Never | 5.9, 8, 390 | 5.7, 10, 490 | 7.5, 11, 580 | 8.2, 10, 510 | 2.6 |
| 1 GiB | 4.5, 21, 1,240 | 4.5, 26, 1,570 | 4.5, 214, 14,200 | 4.5, 635, 42,400 | 0 |
| **16 GiB**, or 8 | 5.9, 8, 390 | 5.7, 10, 490 | 6.1, 23, 1,430 | 6.2, 57, 3,670 | 0.5 |
| 32 GiB | 5.9, 8, 390 | 5.7, 10, 490 | 6.8, 13, 740 | 7.0, 23, 1,400 | 1.5 |
| 8 GiB or an eighth of the shard | 5.9, 8, 390 | 5.7, 10, 490 | 6.9, 13, 700 | 7.8, 12, 640 | 2.2 |
| 16 GiB, with a growth factor of 7 and 32 runs | 4.7, 13, 620 | 4.4, 14, 670 | 4.8, 26, 1,510 | 4.9, 55, 3,450 | 0 |

**Wrong guess.** We expected to seal at about a day's data. But sealing trades a logarithmic cost for a linear one, and erasures pay it: with 1 GiB, one deletion in each shard of a year would rewrite 960 GB on each node.

**Decision.** 16 GiB. Nothing changes up to 200 TB, the amplification stays near 6, and such a deletion takes 97 GB a node after a year. A relative size only delays the growth. A larger growth factor saves a fifth
of the writes, but every local read would probe half as many runs again. A node that is behind gets wide merges anyway.

**Cost.** Sealed runs have 16 to about 56 GiB, and their number grows without a bound. Deleting 0.01% of the accounts of a three-year-old cluster of this load, 5.7 PB, takes 250 GB of runs on each node. A merge for garbage still joins all runs.

**Tests.** `TestAmplificationDoesNotGrowWithAge`, `TestPolicyMergesRunsBetweenSealedOnes`.
