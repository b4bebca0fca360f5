# Table lists

**Problem.** Each commit stored the description of every table, and the successor downloaded and decoded it. With 500,000 tables on a node that is 7,350 for a shard, and 1.1 MB.
The event loop passed over them several times for each commit, and a read's binary search of a large run missed the processor's caches at each step.

**Decision.** From cluster version 5 on, the large runs of a shard are in one immutable object, which the manifest names. A listed run stays in the manifest as its first table, so
both objects are ordinary manifests in a further envelope. The list has a key and a number like a table. So orphans, garbage, expiring PUTs and the checks of an erasure cover it
without rules of their own. It is written again as soon as one of its tables goes, and so never keeps an erased key.

In memory a manifest is always complete. Its versions share the list, and each large run has its totals and an index of 8 bytes for each table.

| A checkpoint's commit with 7,350 tables (`-bench Commit`, short keys, a busy machine) | Inline | Listed |
|---|---|---|
| Bytes stored | 470,510 | 377 |
| Processor time, ms | 28 | 0.1 |

In single runs of the count benchmark the index cut the searches of runs from 2.7 to 1.6 s in 15 s.

| Option that was not built | Why not |
|---|---|
| Load a list when a read needs it, and evict it | Every read probes every run, and the fill needs every table. So no owner or successor would evict one, and a miss would add a round of GETs. A description has 0.5 KB, a quarter of the table's root, which the same read needs |
| One list for each run, or for each 64 tables | A start without a cache would take 7 to 115 GETs for a shard, of the 92 that a node has each second. An erasure changes every run anyway |
| Lists in backups | A snapshot is written once, so it gains nothing. A restored manifest is inline until its first commit |

What is loaded on demand is the object: a recovery reads only the manifest, and a successor or a new owner gets the list only if it has another.

**Costs.** A load without a known list takes two rounds of GETs. An erasure stores the list again. A lost list would lose a whole shard, and no backup has it, so its owner checks it with one GET after
commits and [every 5 minutes](../bugs/lost-table-list-corrupts-shard.md), and writes a damaged one again. If the PUT of a list fails, the commit stores the tables inline.

**A planned move lost the last copy.** An independent model review deleted the lists of an idle cluster and restarted its nodes in turn. A shard moved to a restarted node before its owner's next check, and
was corrupt for good. That node had seen the loss, but counted as warm, since owners report unreadable manifests. Now the owner checks the list when it opens the shard and whenever a node begins to follow it,
at one GET each, and a node that finds it damaged is not warm for 50 s (`TestPlannedMoveWaitsUntilLostTableListIsReplaced`).

**Tests.** Two thirds of the simulator's seeds list runs from 2 or 5 tables on, and the storage model from 2 or 16. On real processes, a shard of 1,687 tables was backed up, verified, restored and
compared, and an account that its list named was erased after a cold start.

## A successor that named a lost list

Seed 1061001991 at `8c00c726` rolled a manifest back to a version whose list had been deleted. The next owner had that list in its cache, and committed a manifest that named it. Its own check of the list waits
while a failover runs, so a second failover would have left the shard corrupt. The listing that precedes an owner's first commit now notices a missing list, and that commit stores a new one.
`TestSuccessorCommitsNoManifestThatNamesLostTableList` covers it.
